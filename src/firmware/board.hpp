// What a port supplies to run an Application on a microcontroller. docs/porting.md has the details.
#pragma once

#include "protocol/stack.hpp"

namespace kestrel::firmware {

// One thing that has happened. Times are on the board's own clock.
struct Input {
  enum class Kind : std::uint8_t { timer, event, synced, sync_failed, switch_off, segment };
  Nanos now{};
  can::Event event{};  // also for a segment, which is then its bus
  Kind kind = Kind::timer;
};

// What the board knows at power-on.
struct Boot {
  Nanos now{};
  std::uint64_t entropy = 0;  // different at every start
  std::optional<Nanos> battery_offset{};
  Nanos battery_set_at = kNever;
  protocol::Store* store = nullptr;        // on a computer
  const protocol::Pulse* pulse = nullptr;  // with time_source = "pulse"
  std::uint32_t life = 1;
  NodeId self = 0;
};

class Board {
 public:
  // The one controller behind the gates. Its bus is always 0.
  [[nodiscard]] virtual can::Controllers& controllers() = 0;
  // Sleeps until there is an input, of which the gates' status is one. If `until` comes before any other,
  // that is a timer.
  virtual Input wait(Nanos until) = 0;

 protected:
  ~Board() = default;
};

}  // namespace kestrel::firmware
