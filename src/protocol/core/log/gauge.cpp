#include "protocol/core/log/gauge.hpp"

namespace kestrel::protocol::core {

void Gauge::on_window(Position from, bool filled) {
  sound_ &= filled && from > table_.from() && from <= count(true).reach;
  before_ = counted_;
}

void Gauge::on_call(std::optional<Position> end) {
  if (table_.from() == 0) {
    before_ = {};
    sound_ = end.has_value();
  }
  const Position safe = std::max(frontier_.safe(), frontier_.first());
  settled_ = safe_ == 0 ? safe : safe_;
  safe_ = safe;
  end_ = end.value_or(0);
}

Gauge::Finding Gauge::on_round(SeatSet answered, bool whole) {
  answered_ = answered;
  const Count found = count(true);
  const bool last = found.reach >= end_;
  sound_ &= whole;
  counted_ = found.may_lack ? at_least_one(found.shortfall) : found.shortfall;
  shown_ = last ? counted_
                : Shortfall{std::max(shown_.short_of_copies, counted_.short_of_copies),
                            std::max(shown_.to_refill, counted_.to_refill)};
  if (last) known_ = sound_;
  return {last, !found.unclosed && found.shortfall.to_refill == 0};
}

void Gauge::on_copied() {
  const Shortfall left = at_least_one(count(false).shortfall);
  shown_ = {std::min(shown_.short_of_copies, left.short_of_copies),
            std::min(shown_.to_refill, left.to_refill)};
}

// The newest entries are on their way to every disk, and were not accepted before f+1 had synced them.
Gauge::Count Gauge::count(bool by_syncs) const {
  const SeatSet seats = answered_;
  const int f = context_.plan.crashes;
  const bool all = std::popcount(seats) == context_.plan.seats();
  Count found{before_};
  Range hole{};  // since the last stretch that was held
  found.reach = table_.each(seats, end_, [&](const Stretch& stretch) {
    const Range range = stretch.range;
    if (stretch.holders == 0) {
      found.unclosed |= all && (stretch.forgotten || range.first < frontier_.first());
      if (all || range.first >= safe_) return;
      if (!stretch.forgotten && range.first == hole.end && range.end <= frontier_.first())
        hole.end = range.end;
      found.may_lack = true;
      if (stretch.forgotten) return;
      const Position first = std::max(range.first, frontier_.first());
      found.shortfall.short_of_copies += std::max(std::min(range.end, safe_), first) - first;
      return;
    }
    // An era has no gaps, so there were entries between any two of its own.
    if (hole.first > 0 && !spans_eras(hole)) found.shortfall.short_of_copies += hole.end - hole.first;
    hole = {range.end, range.end};
    const bool exposed = by_syncs && range.first < safe_ && std::popcount(stretch.synced) <= f;
    const SeatSet unsynced = by_syncs ? stretch.holders & ~stretch.synced : 0;
    const bool overdue = (exposed || range.first < settled_) && unsynced != 0;
    const bool scarce = exposed || copies_of(stretch) <= f;
    const bool lacked = stretch.holders != seats || overdue || (unsynced & stretch.failing) != 0;
    if (!scarce && !lacked) return;
    // Only a holder can count those, and `status` shows the highest figure.
    const Position size = stretch.forgotten ? 1
                          : spans_eras(range)
                              ? std::max<Position>(entries_in(*context_.ports.store, range), 1)
                              : range.end - range.first;
    found.shortfall.short_of_copies += scarce ? size : 0;
    found.shortfall.to_refill += lacked ? size : 0;
  });
  return found;
}

}  // namespace kestrel::protocol::core
