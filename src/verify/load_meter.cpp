#include "verify/load_meter.hpp"

#include <algorithm>

namespace kestrel::verify {
namespace {

constexpr Nanos kSnapshotEvery = std::chrono::milliseconds(5);
constexpr std::size_t kSnapshots = 400;

}  // namespace

void LoadMeter::add(std::span<const record::Attempt> attempts) {
  for (const record::Attempt& attempt : attempts) {
    if (attempt.start >= recent_.back().at + kSnapshotEvery) {
      recent_.push_back(
          {attempt.start - attempt.start % kSnapshotEvery, std::ranges::max(free_from_), busy_});
      if (recent_.size() > kSnapshots) recent_.pop_front();
    }
    // The segments of a cut cable carry frames at once; that time counts once.
    Nanos& free_from = free_from_[attempt.bus];
    if (attempt.end <= free_from) continue;
    const Nanos start = std::max(attempt.start, free_from);
    busy_[attempt.bus][use_of(attempt)] += attempt.end - start;
    free_from = attempt.end;
  }
}

Load LoadMeter::until(Nanos end) const {
  const auto after = std::ranges::lower_bound(recent_, end, {}, &Snapshot::at);
  const Snapshot taken = after != recent_.end() ? *after : Snapshot{end, std::ranges::max(free_from_), busy_};
  const Nanos length = std::max(taken.at, taken.busy_until);
  Load load{};
  if (length <= Nanos{0}) return load;
  for (std::size_t bus = 0; bus < kBusCount; ++bus) {
    for (std::size_t use = 0; use < kUseCount; ++use) {
      load[bus][use] = Seconds(taken.busy[bus][use]) / length;
    }
  }
  return load;
}

}  // namespace kestrel::verify
