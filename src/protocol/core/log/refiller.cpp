#include "protocol/core/log/refiller.hpp"

namespace kestrel::protocol::core {

// A disk may find at any time that it has lost a block.
constexpr Nanos kSurveyPeriod = std::chrono::seconds(1);

// The others announce after an anchor, as soon as the sync under way and another are over.
void Refiller::begin() {
  const Timing& timing = context_.timing;
  press_at_ = context_.now + 2 * timing.disk_sync + timing.confirm;
  walk_.stop();
  start_over();
}

bool Refiller::on_page(Seat seat, Page page) {
  if (page.query != Query::refill) return false;
  Store& store = *context_.ports.store;
  Position position = 0;
  const bool beyond_hole = has_hole_below(page.from);
  for (Entry entry; page.read(position, entry);) {
    if (!beyond_hole) store.write(position, {&entry, 1});
  }
  if (!page.lacks) context_.marks.hit(Mark::refill);
  const bool awaited = !page.lacks && page.next > frontier_.safe();
  if (!walk_.awaits(page)) return awaited;
  walk_.on_page(seat, page);
  // Another computer may have asked for what comes next.
  const auto held = store.held_from(walk_.range().first);
  if (held && held->first == walk_.range().first) walk_.skip_to(held->end);
  return awaited;
}

// The first from there on. It is empty if there is none.
Range Refiller::hole_from(Position from, Position end) const {
  const Store& store = *context_.ports.store;
  auto held = store.held_from(from);
  if (held && held->first == from) held = store.held_from(from = held->end);
  return {from, held ? std::min(held->first, end) : end};
}

void Refiller::choose_next_hole() {
  const Store& store = *context_.ports.store;
  while (below_ > store.retained_from() && !walk_.active()) {
    const Range held = store.held_below(below_).value_or(Range{store.retained_from(), store.retained_from()});
    walk_.begin(Query::refill, {held.end, below_}, false);
    below_ = held.first;
  }
}

Nanos Refiller::poll(SeatSet others, Position end) {
  const Timing& timing = context_.timing;
  if (const auto next = walk_.active() ? walk_.hole_end(others) : std::nullopt) walk_.skip_to(*next);
  if (walk_.pressing() && walk_.range().first < frontier_.safe()) walk_.skip_to(frontier_.safe());
  const bool presses = walk_.active() && walk_.pressing();
  if (!presses && context_.now >= press_at_) {
    const Range hole = hole_from(frontier_.safe(), end);
    press_at_ = hole.first < hole.end ? context_.now + timing.retry : kNever;
    if (press_at_ != kNever) {
      walk_.begin(Query::refill, hole, true);
      start_over();
    }
  }
  if (!walk_.active() && context_.now >= survey_at_) {
    below_ = end;
    survey_at_ = context_.now + kSurveyPeriod;
  }
  choose_next_hole();
  const Nanos due = walk_.active() ? walk_.poll(others) : survey_at_;
  return press_at_ > context_.now ? std::min(due, press_at_) : due;
}

}  // namespace kestrel::protocol::core
