// A surge can use up a stream's room for jitter, which it wins back by only 1% of the time. So it is given
// back.
#pragma once

#include <algorithm>

#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

struct Relief {
  Nanos gain;   // by which the stream may then run ahead
  Nanos every;  // at the most
};

// It stays within what the stream's guardian passes.
inline Relief relief_of(const vehicle::Stream& stream) {
  // By then a stream that has kept to its rate is owed its deadlines again.
  constexpr Nanos kAfterSurge = std::chrono::milliseconds(500);
  const bool drains_in_time = stream.jitter <= kAfterSurge / 200;
  const Nanos gain =
      drains_in_time ? Nanos{0} : std::min(stream.jitter, 2 * stream.min_gap.value_or(stream.period));
  return {gain, std::max(kAfterSurge, 2 * gain)};
}

}  // namespace kestrel::deploy
