#include "protocol/core/log/journal.hpp"

namespace kestrel::protocol::core {

// The disk format's mark for eras of 2^30 positions.
constexpr std::uint32_t kEraMark = 1U << 31;
// A number without it stands for 2^40.
constexpr int kUnmarkedShift = 40 - kEraShift;
constexpr Era kMostUnmarked = Era{1} << (kEraBits - 1 - kUnmarkedShift);

void Journal::start() {
  const Store& store = *context_.ports.store;
  const std::uint32_t record = store.era();
  era_ = synced_era_ =
      record >= kEraMark ? record - kEraMark : std::min(record, kMostUnmarked) << kUnmarkedShift;
  blank_ = store.blank();
  next_sync_ = next_announced_ = context_.now;
}

void Journal::record_era(Era era) {
  if (era <= era_) return;
  era_ = era;
  context_.ports.store->write_era(kEraMark + era);
}

// While a disk fails the others announce every sync, since a crash could leave too few.
void Journal::on_announcement(const can::Event& event) {
  if (Frontier::tells_of_failure(event.frame)) {
    hurried_ |= context_.now >= brisk_until_;
    brisk_until_ = event.at + 2 * context_.timing.announce;
  }
  if (frontier_.safe() >= announced_ && !failing_) transmitter_.cancel(Kind::disk);
}

Nanos Journal::poll(std::optional<Position> end) {
  if (end >= awaited_) {
    awaited_ = kNoPosition;
    hurried_ = true;
  }
  if (syncing_) return kNever;
  const bool owed = failing_ || era_ > synced_era_;
  if (!owed && !hurried_ && context_.now < next_sync_) return next_sync_;
  const Timing& timing = context_.timing;
  next_sync_ = context_.now + timing.sync;
  announces_ = std::exchange(hurried_, false) || failing_ || context_.now >= next_announced_ ||
               context_.now < brisk_until_;
  if (announces_) next_announced_ = context_.now + timing.announce - timing.sync / 2;
  next_sync_ = std::min(next_sync_, next_announced_ + timing.sync / 2);  // a quiet one may have begun late
  syncing_era_ = era_;
  // A refill writes below the highest entry, which a quiet sync does not look at.
  Store& store = *context_.ports.store;
  syncing_ = owed || (announces_ && end);
  if (syncing_) {
    store.sync();
  } else {
    syncing_ = store.sync_quietly();
  }
  return syncing_ ? kNever : next_sync_;
}

void Journal::on_synced(bool ok, std::optional<Position> end) {
  syncing_ = false;
  const bool news = !std::exchange(failing_, !ok) || context_.now >= brisk_until_ - context_.timing.announce;
  if (ok) synced_era_ = syncing_era_;
  if (end && (ok ? announces_ : news)) announce(*end);
}

void Journal::announce(Position end) {
  const Store& store = *context_.ports.store;
  const Position safe = std::max(frontier_.safe(), store.retained_from());
  auto range = store.synced_below(end);
  while (range && range->first > safe) range = store.synced_below(range->first);
  const Position held = std::max(frontier_.safe(), range.value_or(Range{}).end);
  // Only one that would add something is taken back, so that the last is repeated for whoever missed it.
  announced_ = held > frontier_.safe() ? held : kNoPosition;
  transmitter_.want(Kind::disk, frontier_.announcement(context_.seat, held, failing_));
}

}  // namespace kestrel::protocol::core
