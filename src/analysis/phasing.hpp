// The ways in which flows with known offsets can line up at the start of a busy period.
#pragma once

#include <span>
#include <vector>

#include "analysis/busy_period.hpp"

namespace kestrel::analysis {

// The vehicle times at which a worst busy period can start: when some flow is released as late as its jitter
// allows. Offsets that would need more than `limit` of them are dropped from `flows`, which is always safe.
std::vector<Nanos> critical_instants(std::span<Flow> flows, std::size_t limit);

// The first release, before jitter and relative to `start`, that can fall at or after `start`.
Nanos first_release(const Flow& flow, Nanos start);

// How many releases come in the first `length` after the start, if the first is at `first`.
inline std::int64_t releases(const Flow& flow, Nanos first, Nanos length) {
  if (length <= first) return 0;
  // Most flows come once in a busy period, and dividing is slow.
  return length - first <= flow.period ? 1 : (length - first - Nanos{1}) / flow.period + 1;
}

}  // namespace kestrel::analysis
