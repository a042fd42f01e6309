// A surge can use up a stream's room for jitter, which it wins back by only 1% of the time. So it is given
// back.
#pragma once

#include "protocol/core/plan.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

// By then a stream that has kept to its rate is owed its deadlines again.
inline constexpr Nanos kAfterSurge = std::chrono::milliseconds(500);

inline Nanos relief_of(const vehicle::Stream& stream) {
  const bool drains_in_time = stream.jitter <= kAfterSurge / 200;
  return drains_in_time ? Nanos{0} : stream.jitter;
}

}  // namespace kestrel::deploy
