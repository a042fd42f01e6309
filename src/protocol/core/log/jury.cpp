#include "protocol/core/log/jury.hpp"

namespace kestrel::protocol::core {

constexpr int kMostSummonses = 7;  // for one view

void Jury::start_over() {
  changed_at_ = due_ = context_.now;
  floor_ = 0;
  summonses_ = 0;
  sits_ = false;
}

// In which the bars of the last survey are synced. The lowest seat asks first.
Nanos Jury::gap() const {
  const Timing& timing = context_.timing;
  return (2 * timing.disk_sync + timing.retry) * (1 << summonses_) + context_.seat * timing.retry / 4;
}

void Jury::on_summons() {
  sits_ = true;
  if (due_ != kNever) due_ = context_.now + gap();
}

bool Jury::judge(Stretch& stretch, SeatSet answered) {
  const Range range = stretch.range;
  if (stretch.closed) return false;
  if (std::popcount(stretch.barrers) >= context_.plan.seats() - context_.plan.crashes)
    return stretch.closed = true;
  const Evidence own = witness_.evidence();
  SeatSet jurors = own.heard;
  for_each_node(own.heard & answered, [&](Seat seat) { jurors |= evidence_[seat].heard; });
  if (!sits_ || jurors == 0 || (jurors & ~answered) != 0) return false;
  floor_ = own.from;
  for_each_node(jurors, [&](Seat seat) { floor_ = std::max(floor_, evidence_[seat].from); });
  Store& store = *context_.ports.store;
  // An era has no gaps, so one that lies within an era has had entries.
  const bool is_void = stretch.holders == 0 && !stretch.forgotten && spans_eras(range) &&
                       (jurors & ~stretch.followers) == 0 && entries_in(store, range) == 0;
  if (!is_void || range.first < floor_ || contains(stretch.barrers, context_.seat)) return false;
  store.close(range);
  store.close({kBarred + range.first, kBarred + range.end});
  return true;
}

Position Jury::unfinished_bar() const {
  const Store& store = *context_.ports.store;
  for (Range bar = bar_from(store, store.retained_from()); bar.first < kLastPosition;
       bar = bar_from(store, bar.end)) {
    const Range closed = store.closed_from(kClosedByAll + bar.first).value_or(Range{});
    if (closed.first != kClosedByAll + bar.first) return bar.first;
    if (closed.end < kClosedByAll + bar.end) return closed.end - kClosedByAll;
  }
  return kNoPosition;
}

// The first from there on that this disk lacks of an era that has ended. It is empty if there is none.
Range Jury::open_end(Position from) const {
  const Store& store = *context_.ports.store;
  for (from = std::max(from, store.retained_from()); from < frontier_.first();) {
    const Stock stock = stock_from(store, from);
    const Range range{std::exchange(from, stock.end), std::min(stock.end, frontier_.first())};
    if (!stock.held && spans_eras(range)) return range;
  }
  return {kNoPosition, kNoPosition};
}

// A computer that is soon back ends the era better: its last entries can still be accepted.
Jury::Case Jury::first_case(SeatSet seats) const {
  const Position bar = unfinished_bar();
  const Evidence own = witness_.evidence();
  if (own.from == kNoPosition || (own.heard & ~seats) != 0 || std::popcount(seats) == context_.plan.seats())
    return {bar};
  const Range open = open_end(std::max(own.from, floor_));
  const bool is_last = open_end(open.end).first == kNoPosition;
  return {std::min(bar, open.first), bar == kNoPosition && is_last && !witness_.is_fleeting() && !sits_};
}

std::optional<Position> Jury::poll(SeatSet seats) {
  const Case found = summonses_ < kMostSummonses && seats != 0 ? first_case(seats) : Case{};
  if (found.from >= frontier_.first()) {
    due_ = kNever;
    return std::nullopt;
  }
  if (const Nanos until = changed_at_ + context_.policy.rejoin; found.can_wait && context_.now < until) {
    due_ = until;
    return std::nullopt;
  }
  due_ = context_.now + gap();
  ++summonses_;
  return found.from;
}

}  // namespace kestrel::protocol::core
