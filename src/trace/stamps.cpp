#include "trace/stamps.hpp"

#include <algorithm>

#include "can/any_bits.hpp"

namespace kestrel::trace {
namespace {

// Anything less is a delay on the way to the host.
constexpr Nanos kLeastStep = std::chrono::milliseconds(3);
// About the error of a node's own clock.
constexpr int kSlackBits = 30;

}  // namespace

Stamps::Mended Stamps::mend(const Captured& seen, std::optional<Nanos> next) {
  const Nanos at = seen.at + shift_;
  const Nanos after = next ? *next + shift_ : at;
  const Nanos soonest =
      last_ ? *last_ + can::shape_of(seen.frame).bit_times(data_ratio_) * bit_time_ : std::min(at, after);
  const auto is_set_back = [&](Nanos time) { return last_ && time < *last_ - kLeastStep; };
  Mended mended{std::max(at, last_.value_or(at))};
  if (is_set_back(at) && is_set_back(after)) {
    shift_ += soonest - at;
    mended = {soonest, seen.other_clock ? Flaw::other_clock : Flaw::set_back};
  } else if (is_set_back(at) || (after < at - kLeastStep && !is_set_back(after))) {
    mended = {soonest, Flaw::stray};
  } else if (at < soonest - kSlackBits * bit_time_) {
    mended.flaw = Flaw::crowded;
  }
  last_ = mended.at;
  return mended;
}

}  // namespace kestrel::trace
