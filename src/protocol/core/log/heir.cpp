#include "protocol/core/log/heir.hpp"

#include "protocol/core/log/closer.hpp"

namespace kestrel::protocol::core {

// A blank disk does not wait to hear of the others' limits, since lists wait for the refill.
void Heir::start() {
  server_ = context_.seat;
  passes_ = store().passes();
  if (store().retained_from() != 0 || (journal_.blank() && store().has_limit())) begin();
}

void Heir::begin() {
  passes_ = store().passes();
  unasked_ = (seat_bit(context_.plan.seats()) - 1) & ~seat_bit(context_.seat);
  skimmed_ = 0;
}

// A walk is never begun again before its end, or a limit that keeps moving would starve it.
void Heir::look() {
  if (has_written_) has_written_ = store().owes_sync();
  if (active() || store().passes() == passes_) return;
  passes_ = store().passes();
  if (store().retained_from() != 0) begin();
}

Heritage Heir::heritage(SeatSet present) const {
  if (store().retained_from() == 0) return Heritage::whole;
  if ((unasked_ & present) != 0 || store().passes() != passes_) return Heritage::coming;
  return unasked_ == 0 ? Heritage::whole : Heritage::partial;
}

// Others' pages too.
void Heir::keep(Page& page) {
  Position position = 0;
  for (Entry entry; page.read(position, entry);) {
    if (position >= store().retained_from() || position <= store().latest(entry.stream)) continue;
    journal_.keep_commission();
    store().write(position, {&entry, 1});
    journal_.flush();
    has_written_ = true;
  }
}

void Heir::on_page(Seat seat, Page page) {
  const bool is_servers = active() && seat == server_;
  if (is_servers) on_passed_over(1);
  if (page.query != Query::last) return look();
  const bool is_answer = is_servers && page.asker == context_.self &&
                         (probes_ ? page.from >= range_.first : page.from == range_.first);
  if (is_answer && probes_) {
    take_over_limit(store(), page.from);
    // This answer stands, since it is for all below the new limit.
    if (store().passes() != passes_ && store().retained_from() <= page.from) begin();
  }
  keep(page);
  if (!is_answer) return look();
  is_vouched_ = page.vouches && page.from != 0 && (probes_ || is_vouched_);
  const LastMessages own = last_messages_below(context_.plan, store(), page.next);
  const bool skims = (skimmed_ & seat_bit(seat)) == 0;
  if (own.digest != page.digest) return go_to(probes_ && skims ? own.oldest : page.next);
  if (probes_ || !skims) {
    unasked_ &= is_vouched_ ? 0 : ~seat_bit(seat);
  } else {
    skimmed_ |= is_vouched_ ? unasked_ : seat_bit(seat);
  }
  end_walk();
}

// Without a position it probes.
void Heir::go_to(std::optional<Position> below) {
  withdraw();
  probes_ = !below;
  range_ = {below.value_or(store().retained_from()), kNoPosition};
}

void Heir::end_walk() {
  withdraw();
  range_ = {};
  look();
}

Nanos Heir::poll(SeatSet present, bool refilled) {
  const bool is_silent = asked_ && context_.now >= silent_at();
  if (active() && (is_silent || (present & seat_bit(server_)) == 0)) {
    ++server_;
    end_walk();
  }
  if (!active()) {
    SeatSet hopeful = unasked_ & present & ~skimmed_;
    if (hopeful == 0 && refilled) hopeful = unasked_ & present;
    if (hopeful == 0) return kNever;
    while ((hopeful & seat_bit(server_ %= context_.plan.seats())) == 0) ++server_;
    go_to({});
  }
  if (!asked_) ask(next_ask());
  return silent_at();
}

}  // namespace kestrel::protocol::core
