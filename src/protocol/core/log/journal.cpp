#include "protocol/core/log/journal.hpp"

namespace kestrel::protocol::core {
namespace {

// Release 0.1.0 wrote numbers without this mark, and each of them stood for 2^40 positions.
constexpr std::uint32_t kSmallBlocks = 1U << 31;

constexpr Era era_in(std::uint32_t record) {
  if (record >= kSmallBlocks) return record - kSmallBlocks;
  return static_cast<Era>(std::min(Position{record} << (40 - kEraShift), Position{kLastEra}));
}

}  // namespace

void Journal::start() {
  synced_era_ = written_era_ = era_in(context_.ports.store->era());
  next_sync_ = context_.now;
  schedule();
}

void Journal::record_era(Era era) {
  if (era <= written_era_) return;
  written_era_ = era;
  context_.ports.store->write_era(kSmallBlocks + era);
  next_sync_ = context_.now;
  schedule();
}

// Each sync ends in announcements, which a slow bus has little room for.
void Journal::sync_soon() {
  next_sync_ = std::min(next_sync_, last_sync_ + 32 * context_.timing.frame);
  schedule();
}

void Journal::schedule() {
  context_.timers.set(
      Timer::sync, std::min(syncing_ ? kNever : std::max(next_sync_, context_.now), census_.next_overdue()));
}

void Journal::on_timer() {
  const bool was_hurried = hurried();
  // It outlasts the shortage, since a computer that has just come back lacks what is being waited for.
  if (std::popcount(census_.punctual()) <= context_.plan.crashes)
    hurried_until_ = context_.now + context_.timing.sync_period;
  if (hurried()) hurry();
  if (hurried() && !was_hurried) announce();
  if (!syncing_ && context_.now >= next_sync_) begin_sync();
  schedule();
}

// Any two syncs in a row then fit in one period, or nearly so if the first was not hurried.
void Journal::hurry() {
  const Nanos period = context_.timing.sync_period;
  next_sync_ = std::min({next_sync_, last_sync_ + period / 2, sync_before_last_ + period});
}

void Journal::begin_sync() {
  const Nanos period = context_.timing.sync_period;
  // The computers stop hurrying together, and then spread their announcements over the period.
  const bool spreads = !hurried() && last_sync_ < hurried_until_;
  next_sync_ = context_.now + (spreads ? period * (context_.seat + 1) / context_.plan.seats() : period);
  sync_before_last_ = std::exchange(last_sync_, context_.now);
  if (hurried()) hurry();
  syncing_ = true;
  syncing_era_ = written_era_;
  context_.ports.store->sync();
}

void Journal::on_synced(bool ok) {
  syncing_ = false;
  failing_ = !ok;
  if (ok) {
    synced_era_ = syncing_era_;
    announce();
  } else {
    next_sync_ = std::min(next_sync_, context_.now + context_.timing.retry);
  }
  schedule();
}

// Senders settle what an era left open by where the disks' logs of it end. That is said twice, and no more,
// since the bus is busy with rejoining.
void Journal::announce_ended_era(bool soon) {
  const Timing& timing = context_.timing;
  if (last_words_.era != tip_.id.era) last_words_ = {tip_.id.era, context_.now + inquest_time(timing)};
  if (context_.now > last_words_.until) return;
  const auto range = context_.ports.store->synced_below(era_base(tip_.id.era));
  if (!range) return;
  if (std::exchange(last_words_.end, range->end) != range->end) last_words_.times = 0;
  if (++last_words_.times > 2) return;
  transmitter_.want({Kind::disk, Announcement::kMostAtOnce},
                    Announcement{*range, soon}.frame(context_.plan, context_.seat, tip_),
                    {.expires = last_words_.until});
}

// Senders may still be waiting for entries below a recent hole, so those ranges are announced too.
void Journal::announce() {
  if (!tip_.known() || failing_) return;
  const Store& store = *context_.ports.store;
  const Position base = era_base(tip_.id.era);
  const Position reach = std::min<Position>(awaited_, Announcement::kReach / 2);
  const bool soon = next_sync_ - last_sync_ <= context_.timing.sync_period / 2;
  announce_ended_era(soon);
  Position limit = tip_.position;
  for (std::uint16_t index = 0; index < Announcement::kMostAtOnce; ++index) {
    auto range = store.synced_below(limit);
    if (!range || range->end <= base ||
        range->end + (index == 0 ? Announcement::kReach : reach) < tip_.position)
      return;
    limit = range->first;
    if (range->first <= std::max(base, store.retained_from())) range->first = base;
    transmitter_.want({Kind::disk, index},
                      Announcement{*range, soon, census_.mending()}.frame(context_.plan, context_.seat, tip_),
                      {.expires = context_.now + context_.timing.sync_period});
  }
}

}  // namespace kestrel::protocol::core
