// Before a node asks to join, it sends so many empty frames that no babbler in it could still repeat a frame
// of an earlier membership.
//
// Joiners send the same frames, in falling priority, so those that are behind catch up and all then share
// one on the wire. Somebody must be left to acknowledge it, so every majority of the computers spans two
// sets.
#pragma once

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/codec/data.hpp"

namespace kestrel::protocol::core {

inline constexpr int kRinseSets = 3;

class Rinse {
 public:
  static constexpr int set_of(Seat seat) { return seat == kNoSeat ? kRinseSets - 1 : seat % kRinseSets; }

  Rinse(const Context& context, Transmitter& transmitter)
      : transmitter_(transmitter),
        first_id_(context.plan.id(Kind::rinse, set_of(context.seat) * kBabbleFrames)) {}

  void begin() { owed_ = kAll; }
  void on_sent(const can::Frame& frame) { owed_ &= ~(1U << (frame.id - first_id_)); }
  // Two at a time, so that no slower frame comes between.
  void poll() {
    for (std::uint32_t owed = owed_, offered = 0; owed != 0 && offered < 2; owed &= owed - 1, ++offered)
      transmitter_.want({Kind::rinse, std::countr_zero(owed)}, {.id = first_id_ + std::countr_zero(owed)});
  }
  [[nodiscard]] bool done() const { return owed_ == 0; }

 private:
  static constexpr std::uint32_t kAll = low_bits(~0U, kBabbleFrames);

  Transmitter& transmitter_;
  std::uint32_t first_id_;
  std::uint32_t owed_ = kAll;
};

}  // namespace kestrel::protocol::core
