// A surge can use up a stream's room for jitter, which it wins back by only 1% of the time. So it is given
// back.
#pragma once

#include "protocol/core/plan.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

inline Nanos relief_of(const vehicle::Stream& stream) {
  const bool drains_in_time = stream.jitter <= protocol::core::kAfterSurge / 200;
  return drains_in_time ? Nanos{0} : stream.jitter;
}

}  // namespace kestrel::deploy
