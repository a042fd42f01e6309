// All that is amiss with a running vehicle, short of a broken promise.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "can/units.hpp"

namespace kestrel::sim {

// The worst first.
enum class BusState : std::uint8_t {
  down,
  split,
  jammed,     // over half of its recent frames failed
  silent,     // it has carried no frame of late
  disturbed,  // some of its recent frames failed, it is noisy, or some node cannot use it
  working,
  absent,  // the vehicle has only the other one, or no cross-link
};
std::string_view name_of(BusState state);

inline constexpr const char* kStoppedByHand = "stopped until `kestrel continue`";

// One word, so that a fleet can read it from shared memory in one piece.
struct alignas(8) Health {
  std::array<BusState, kBusCount> buses{};
  std::uint8_t nodes_out = 0;  // not running, or not in the view
  std::uint8_t failing_disks = 0;
  std::uint8_t faulty_segments = 0;  // a fault is in force there, or a device is dead
  bool has_group = false;
  bool accepts : 1 = false;  // what is submitted
  bool log_is_whole : 1 = false;
  BusState cross_link : 3 = BusState::absent;
  bool stopped = false;  // by `kestrel step`, while the rest of its fleet runs

  // In words. Empty only if all has been seen to be well.
  [[nodiscard]] std::vector<std::string> troubles(Nanos last_accept) const;
};

}  // namespace kestrel::sim
