#include "protocol/core/log/tally.hpp"

namespace kestrel::protocol::core {

void Tally::begin(Position end) {
  counted_ = {};
  end_ = end;
  hole_ = {};
  held_end_ = kNoPosition;
  const Position safe = std::max(frontier_.safe(), frontier_.first());
  settled_ = safe_ == 0 ? safe : safe_;
  safe_ = safe;
  lacking_ = losing_ = 0;
  first_ = true;
  awaits_sync_ = may_lack_ = false;
}

// The newest entries are on their way to every disk, and were not accepted before f+1 had synced them.
SeatSet Tally::add(const Stretch& stretch, SeatSet seats) {
  const Range range = stretch.range;
  const Position size = range.end - range.first;
  const int f = context_.plan.crashes;
  const bool exposed = range.first < safe_ && std::popcount(stretch.synced) <= f;
  if (exposed || copies_of(stretch, stretch.holders) <= f) counted_.short_of_copies += size;

  // An era has no gaps, so there were entries between any two of its own.
  const Range hole = std::exchange(hole_, {});
  if (hole.end == range.first && era_at(hole.first) == era_at(range.first))
    counted_.short_of_copies += hole.end - hole.first;
  held_end_ = range.end;

  const SeatSet without = lacking(stretch, seats);
  const SeatSet unsynced = seats & stretch.holders & ~stretch.synced;
  const bool overdue = (exposed || range.first < settled_) && (unsynced & ~stretch.failing) != 0;
  if (without != 0 || overdue || (unsynced & stretch.failing) != 0) counted_.to_refill += size;
  awaits_sync_ |= overdue;

  lacking_ |= without;
  const bool first = std::exchange(first_, false);
  if (first) with_first_ = seats & ~without;
  const SeatSet lost_before = std::exchange(losing_, 0);
  for_each_node(without, [&](Seat seat) {
    // One that left before its first sync never held the first stretch.
    if (const Position left_at = std::min(left_at_[seat], end_); first && left_at > unsure())
      kept_[seat] = std::max(kept_[seat], left_at);
    if (range.first + size / 2 >= kept_[seat] && ((lost_before | stretch.replaced) & seat_bit(seat)) == 0)
      return;
    // Durability counts the disk as lost until it has all that it came back without.
    losing_ |= seat_bit(seat);
    kept_[seat] = std::max(kept_[seat], range.end);
  });
  return losing_;
}

// A computer that cannot be heard may have the only copy.
void Tally::skip(const Stretch& stretch, SeatSet seats) {
  // Only a further census can show that all have closed it.
  awaits_sync_ |= stretch.gone && !stretch.forgotten && (seats & ~stretch.closers & ~stretch.failing) != 0;
  if (stretch.closed || stretch.forgotten || std::popcount(seats) == context_.plan.seats()) return;
  const Range range = stretch.range;
  const Position first = std::max(range.first, frontier_.first());
  counted_.short_of_copies += std::max(std::min(range.end, safe_), first) - first;
  // Nobody can tell where an earlier era ended until its hole is closed.
  may_lack_ |= range.first < std::max(frontier_.first(), safe_);
  if (range.end > frontier_.first()) return;
  if (range.first == held_end_) hole_ = range;
  if (range.first == hole_.end && hole_.first < hole_.end) hole_.end = range.end;
}

void Tally::finish(SeatSet seats) {
  shown_ = may_lack_ ? at_least_one(counted_) : counted_;
  whole_ = seats & ~lacking_;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) {
    if ((seats & seat_bit(seat)) == 0) left_at_[seat] = std::min(left_at_[seat], end_);
    if ((with_first_ & seat_bit(seat)) != 0) left_at_[seat] = kNoPosition;
  }
}

void Tally::on_copied(Position entries, bool rescued) {
  const auto lower = [&](std::uint64_t& figure) {
    figure -= figure == 0 ? 0 : std::min(entries, figure - 1);
  };
  lower(shown_.to_refill);
  if (rescued) lower(shown_.short_of_copies);
}

// A computer that leaves has synced all but the entries of its last syncs and of the time to remove it.
Position Tally::unsure() const {
  const Timing& timing = context_.timing;
  return static_cast<Position>((2 * timing.sync + timing.lonely / 2) / timing.plain_entry);
}

void Tally::on_view(SeatSet changed) {
  const Position kept = std::max(frontier_.safe(), frontier_.first() + unsure()) - unsure();
  for_each_node(whole_ & changed, [&](Seat seat) { kept_[seat] = kept; });
  whole_ &= ~changed;
}

}  // namespace kestrel::protocol::core
