#include "protocol/core/log/refiller.hpp"

namespace kestrel::protocol::core {

// A disk may find at any time that it has lost a block.
constexpr Nanos kCensusPeriod = std::chrono::seconds(4);
// So that a computer which can read no page leaves the others time for theirs.
constexpr int kObjectionGapBits = 100'000;

Position entries_in(const Store& store) {
  Position count = 0;
  for (auto held = store.held_from(0); held; held = store.held_from(held->end))
    count += held->end - held->first;
  return count;
}

void Refiller::start_over() {
  walk_.stop();
  census_.stop();
  census_at_ = kLongAgo;
  outdated_ = true;
}

void Refiller::begin_census(Position end) {
  walk_.stop();
  census_.begin({0, end});
  needs_.clear();
  counted_ = {};
}

void Refiller::on_ask(Kind kind, const Ask& ask, Nanos at, Position end) {
  if (kind == Kind::ask && ask.query == Query::refill) asked_for_ = ask.from;
  if (ask.query == Query::inventory && ask.from == 0 && !(asks_ && census_.active())) begin_census(end);
  census_.on_ask(ask, at);
}

void Refiller::on_part(Seat seat, Nanos at) {
  walk_.on_part(seat, at);
  census_.on_part(at);
}

void Refiller::on_page(Seat seat, const Page& page) {
  census_.on_page(seat, page);
  if (walk_.awaits(page)) walk_.on_page(seat, page);
  if (page.query != Query::refill || page.lacks || census_.active()) return;
  if (page.from == asked_for_) asked_for_ = kNoPosition;
  needs_.erase_if([&](Need& need) {
    if (need.range.first < page.from || need.range.first >= page.next) return false;
    const Position done = std::min(page.next, need.range.end) - need.range.first;
    need.range.first += done;
    shortfall_.to_refill -= done;
    shortfall_.short_of_copies -= need.rescues ? done : 0;
    copied_ = true;
    return need.range.first == need.range.end;
  });
}

// Of two with as many copies the newer goes first, since outcomes and replays may be waiting for it.
void Refiller::count(const Stretch& stretch, SeatSet seats) {
  if (stretch.holders == 0 || stretch.forgotten) return;
  const auto copies = [&](SeatSet holders) {
    return std::popcount<SeatSet>(stretch.synced | (holders & ~stretch.failing));
  };
  const int now = copies(stretch.holders);
  const int f = context_.plan.crashes;
  const Position size = stretch.range.end - stretch.range.first;
  counted_.short_of_copies += now <= f ? size : 0;
  if ((seats & ~stretch.holders) == 0) return;
  counted_.to_refill += size;
  Need* place = std::ranges::find_if(needs_, [&](const Need& other) { return other.copies >= now; });
  if (needs_.full() && place == needs_.end()) return;
  if (needs_.full()) needs_.erase(needs_.end() - 1);
  needs_.insert(place, {stretch.range, stretch.holders, now, now <= f && copies(seats) > f});
}

// The asker knows only that it has read a page itself, perhaps as it sent it.
void Refiller::object_if_behind(Position end) {
  const Position asked = std::exchange(asked_for_, kNoPosition);
  if (asked == kNoPosition || context_.now < objected_at_ + kObjectionGapBits * context_.timing.bit) return;
  if (!census_.active() && !outdated_ && (needs_.empty() || needs_.begin()->range.first == asked)) return;
  objected_at_ = context_.now;
  begin_census(end);
  census_.poll();
}

Nanos Refiller::poll(SeatSet seats, Position era_first, Position end) {
  if (seats == 0) return kNever;
  asks_ = std::countr_zero(seats) == context_.seat;
  // Some disk may have missed a page, and some needs had no room.
  if (needs_.empty() && copied_) census_at_ = std::min(census_at_, counted_at_ + context_.timing.announce);
  if (asks_ && !census_.active() && context_.now >= census_at_) begin_census(end);
  while (const auto stretch = census_.next(seats, era_first)) {
    count(*stretch, seats);
    if (census_.active()) continue;
    shortfall_ = counted_;
    outdated_ = copied_ = false;
    counted_at_ = context_.now;
    census_at_ = context_.now + kCensusPeriod;
  }
  if (!asks_) {
    object_if_behind(end);
    return kNever;
  }
  asked_for_ = kNoPosition;
  if (census_.active()) return census_.poll();
  if (needs_.empty()) {
    walk_.stop();
    return census_at_;
  }
  const Need& need = *needs_.begin();
  if (walk_.range().first != need.range.first || !walk_.active()) walk_.begin(Query::refill, need.range);
  if (walk_.hole_end(need.holders & seats)) {
    needs_.erase(needs_.begin());
    copied_ = true;
    return context_.now;
  }
  return std::min(walk_.poll(need.holders & seats), census_at_);
}

Shortfall Refiller::shortfall() const {
  return {std::max<Position>(shortfall_.short_of_copies, outdated_ ? 1 : 0),
          std::max<Position>(shortfall_.to_refill, outdated_ || copied_ ? 1 : 0)};
}

}  // namespace kestrel::protocol::core
