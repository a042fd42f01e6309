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
    if (count_ < times_.size()) times_[count_++] = at;
  }
  void clear() { count_ = recalls_ = 0; }
  // The recall may be another computer's. If it `insists`, it has as many as the sender could have missed.
  void on_recall(const Context& context, const VehicleClock& clock, const can::Frame& recall, bool insists) {
    const auto named = [&](Nanos at) { return Recall::names(context.timing, recall, clock.at(at)); };
    auto* const end = times_.begin() + count_;
    if (std::none_of(times_.begin(), end, named) ||
        (insists && ++recalls_ + count_ <= context.plan.omissions))
      return;
    count_ = static_cast<std::uint8_t>(std::remove_if(times_.begin(), end, named) - times_.begin());
    recalls_ = 0;
  }

  [[nodiscard]] bool any() const { return count_ > 0; }
  [[nodiscard]] bool recalled() const { return recalls_ > 0; }
  [[nodiscard]] can::Frame recall(const Context& context, const VehicleClock& clock) const {
    Word times = 0;
    for (int i = 0; i < count_; ++i)
      times |= Word{Recall::stamp(context.timing, clock.at(times_[i]))} << 16 * i;
    return make_frame(context.plan, {Kind::recall, context.seat}, times, 2 * count_);
  }

 private:
  std::array<Nanos, Recall::kMostTimes> times_{};
  std::uint8_t count_ = 0;
  std::uint8_t recalls_ = 0;
};

}  // namespace kestrel::protocol::core
