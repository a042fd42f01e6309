#include "protocol/core/log/journal.hpp"

namespace kestrel::protocol::core {
namespace {

// Release 0.1.0 wrote numbers without this mark, and each of them stood for 2^40 positions.
constexpr std::uint32_t kSmallBlocks = 1U << 31;

constexpr Era era_in(std::uint32_t record) {
  if (record >= kSmallBlocks) return record - kSmallBlocks;
  return static_cast<Era>(std::min(Position{record} << (40 - kEraShift), Position{kLastEra}));
}

// A failing disk says what it had synced, and says it again in case that is missed.
constexpr int kFailuresTold = 2;

}  // namespace

void Journal::start() {
  synced_era_ = written_era_ = era_in(context_.ports.store->era());
  next_announced_ = context_.now;
  schedule();
}

void Journal::record_era(Era era) {
  if (era <= written_era_) return;
  written_era_ = era;
  context_.ports.store->write_era(kSmallBlocks + era);
  sync_now();
}

void Journal::sync_now() {
  next_announced_ = context_.now;
  schedule();
}

// A slow bus has little room for announcements. All computers do this together, as when they hurry.
void Journal::sync_soon() {
  hurried_until_ = std::max(hurried_until_, context_.now);
  next_announced_ = std::min(next_announced_, last_announced_ + 32 * context_.timing.frame);
  schedule();
}

// With no announcement to spare, there must be time for the next if one is missed. And where crashes could
// leave too few working disks, a computer must tell of an entry within three syncs, before it is gone.
Nanos Journal::pace() const {
  const Plan& plan = context_.plan;
  const Nanos half = context_.timing.sync_period / 2;
  if (plan.seats() - std::popcount(census_.failing()) <= 2 * plan.crashes)
    return std::min(half,
                    std::max(context_.timing.disk_sync * 8 / 5, 8 * plan.seats() * context_.timing.frame));
  return hurried() ? half : context_.timing.sync_period;
}

// Those that are not announced divide the time evenly, so none is in the way of the one that is.
Nanos Journal::next_sync() const {
  if (next_announced_ <= context_.now) return context_.now;
  const Nanos left = next_announced_ - last_sync_;
  const Nanos longest = std::max(2 * context_.timing.disk_sync, context_.timing.retry / 2);
  return last_sync_ + left / (left / longest + 1);
}

void Journal::schedule() {
  context_.timers.set(
      Timer::sync, std::min(syncing_ ? kNever : std::max(next_sync(), context_.now), census_.next_overdue()));
}

void Journal::on_timer() {
  const bool was_hurried = hurried();
  // It outlasts the shortage, since a computer that has just come back lacks what is being waited for.
  if (census_.needed()) hurried_until_ = context_.now + context_.timing.sync_period;
  next_announced_ = std::min(next_announced_, last_announced_ + pace());
  if (hurried() && !was_hurried) announce();
  if (!syncing_ && context_.now >= next_sync()) begin_sync();
  schedule();
}

void Journal::begin_sync() {
  Store& store = *context_.ports.store;
  last_sync_ = context_.now;
  if (context_.now >= next_announced_) {
    // The computers stop hurrying together, and then spread their announcements over the period.
    const bool spreads = !hurried() && last_announced_ < hurried_until_;
    next_announced_ =
        context_.now + (spreads ? pace() * (context_.seat + 1) / context_.plan.seats() : pace());
    last_announced_ = context_.now;
    store.sync();
  } else if (!store.sync_quietly()) {
    return;  // an idle disk is free for whatever ends the lull, such as a new era
  }
  syncing_ = true;
  syncing_era_ = written_era_;
}

void Journal::on_synced(bool ok) {
  syncing_ = false;
  failures_ = ok ? 0 : std::min(failures_ + 1, kFailuresTold + 1);
  if (ok) synced_era_ = syncing_era_;
  // An announcement that still waits for the bus is brought up to date.
  if (!ok || last_announced_ == last_sync_ || transmitter_.pending({Kind::disk, 0})) announce();
  if (!ok) next_announced_ = std::min(next_announced_, last_sync_ + context_.timing.retry);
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
  if (!tip_.known() || failures_ > kFailuresTold) return;
  const Store& store = *context_.ports.store;
  const Position base = era_base(tip_.id.era);
  const Position reach = std::min<Position>(awaited_, Announcement::kReach / 2);
  const bool soon = next_announced_ - last_announced_ <= context_.timing.sync_period / 2;
  announce_ended_era(soon);
  // On a slow bus these can take more than a backlog's messages, so a thrift gives them the buses in turn.
  if (!transmitter_.pending({Kind::disk, 0})) last_bus_ = other_bus(last_bus_);
  const BusSet buses = thrift_.on() && !soon && !failing() ? bus_bit(last_bus_) : kBothBuses;
  const auto newest = store.synced_below(tip_.position);
  const bool mending = census_.mending() || (newest && census_.follows_a_hole(newest->first));
  Position limit = tip_.position;
  for (std::uint16_t index = 0; index < Announcement::kMostAtOnce; ++index) {
    auto range = store.synced_below(limit);
    if (!range || range->end <= base ||
        range->end + (index == 0 ? Announcement::kReach : reach) < tip_.position)
      return;
    limit = range->first;
    if (range->first <= std::max(base, store.retained_from())) range->first = base;
    const Announcement said{*range, soon, mending, failing()};
    transmitter_.want({Kind::disk, index}, said.frame(context_.plan, context_.seat, tip_),
                      {.expires = context_.now + context_.timing.sync_period, .buses = buses});
  }
}

}  // namespace kestrel::protocol::core
