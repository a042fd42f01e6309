// Errors that may have hidden a frame from this computer and not from its sender, until a recall names them.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/services/vehicle_clock.hpp"

namespace kestrel::protocol::core {

class Doubts {
 public:
  void add(Nanos at) {
    if (std::exchange(recalled_, false)) count_ = 0;
    if (count_ < times_.size()) times_[count_++] = at;
  }
  void clear() { count_ = 0; }
  // The recall may be another computer's.
  void on_recall(const Context& context, const VehicleClock& clock, const can::Frame& recall) {
    recalled_ |= std::ranges::all_of(times_.begin(), times_.begin() + count_, [&](Nanos at) {
      return Recall::names(context.timing, recall, clock.at(at));
    });
  }
  // Some node has missed that recall, and it may be the sender.
  void on_recall_rejected() { recalled_ = false; }

  [[nodiscard]] bool any() const { return count_ > 0 && !recalled_; }
  [[nodiscard]] can::Frame recall(const Context& context, const VehicleClock& clock,
                                  Recall::Streams lacked) const {
    Word word = lacked;
    for (int i = 0; i < count_; ++i)
      word |= Word{Recall::stamp(context.timing, clock.at(times_[i]))} << (8 + 16 * i);
    return make_frame(context.plan, {Kind::recall, context.seat}, word, 1 + 2 * count_);
  }

 private:
  std::array<Nanos, Recall::kMostTimes> times_{};
  std::uint8_t count_ = 0;
  bool recalled_ = false;
};

}  // namespace kestrel::protocol::core
