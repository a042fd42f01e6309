#include "protocol/core/copies/copier.hpp"

#include "protocol/core/log/closer.hpp"

namespace kestrel::protocol::core {
namespace {

// Of silence, before a holder takes a server's place unasked, since it may be this computer that is cut off.
constexpr int kUnmissedBits = 8'000;
// Or before it begins although another has something scarcer.
constexpr int kAwaitedBits = 1'200;
// Frames that may have been in the mailboxes when their sender heard an offer.
constexpr int kMostLeftOver = 3;
// For which a computer that is back may go on with chunks, not knowing that it has been supplanted.
constexpr int kUnawareLulls = 12;
constexpr int kMostStockRuns = 32;

// An offer's scale says that it is Need::closed, or else gives the highest bit of its length.
constexpr int kClosedOffer = 0;
constexpr int offer_scale(Position size) { return std::min<int>(std::bit_width(size), kLargestScale); }
constexpr Position least_offered(int scale) { return Position{1} << std::max(scale - 1, 0); }

constexpr Tag kOfferTag{Kind::ask, static_cast<int>(Errand::offer)};

}  // namespace

void Copier::start(bool blank) {
  flow_.on_heard();
  salt_ = static_cast<std::uint8_t>(context_.ports.entropy);
  reporter_.start(blank);
  if (blank && !store().held_from(0)) flow_.on_blank(context_.seat);
}

void Copier::plan(const Standing& standing) {
  standing_ = standing;
  if (!need_ && !is_roused()) flow_.forget_silence();
  const SeatSet holders = need_ ? need_->holders : 0;
  need_ = table_.next(standing.present, kAllSeats);
  own_need_ = need_ ? table_.next(standing.present, own()) : std::nullopt;
  reporter_.on_change(need_ ? need_->holders != holders : !standing.adrift);
  if (own_need_) return;
  transmitter_.cancel(kOfferTag);
  if (sends()) stop();
  if (!need_ && context_.now > flow_.heard_at() + 2 * context_.timing.lull) flow_.flows = false;
}

// Its last list may be old, or of an earlier life.
void Copier::take_stock(Range range) {
  range.end = std::min({range.end, standing_.live_from, kLastPosition});
  for (int runs = 0; runs < kMostStockRuns && range.first < range.end; ++runs) {
    const Stock stock = stock_from(store(), range.first);
    if (stock.held) table_.on_copied({range.first, std::min(stock.end, range.end)}, own());
    range.first = stock.end;
  }
}

void Copier::on_blank(Seat seat) {
  if (!standing_.adrift) take_stock({0, kNoPosition});
  if (seat == flow_.server) flow_.flows = false;
  flow_.on_blank(seat);
  if (flow_.is_known()) note_lackers(flow_.without);
  lengths_.on_blank(seat);
  reporter_.on_blank();
}

// Of the chunk under way. If it took that for less scarce than a blank disk has just made it, it would
// report.
void Copier::note_lackers(SeatSet without) {
  flow_.without = without == 0 ? 0 : without | flow_.fresh_blanks();
  flow_.scarcity = table_.scarcity_of(flow_.without);
}

void Copier::on_heard(SeatSet seats) {
  reporter_.on_heard(seats);
  has_company_ |= (seats & ~own()) != 0 && (!flow_.flows || flow_.has_paused());
  if ((seats & supplanted_) != 0)
    insists_until_ = std::min(insists_until_, context_.now + kUnawareLulls * context_.timing.lull);
}

void Copier::on_plea(Seat seat) {
  // A server that pleads in place of its next frame has restarted.
  if (seat == flow_.server &&
      context_.now > flow_.heard_at() + 4 * context_.timing.frame + 2 * context_.timing.reaction)
    flow_.flows = false;
  reporter_.on_plea(seat);
}

// A computer that sends a page does not send a chunk at the same time. But applications may fetch without
// end, so their pages only interrupt the wait for chunks.
void Copier::on_reply(IdUse use, const can::Frame& frame) {
  if (flow_.flows && use.owner != flow_.server) return;
  if (use.kind == Kind::reply && context_.budget.is_fetching()) return flow_.on_other_page(is_head(frame));
  flow_.forget_silence();
}

void Copier::begin(Seat seat, Range offered, SeatSet without) {
  if (seat != context_.seat) sender_.cancel();
  supplanted_ = seat == context_.seat && has_company_ && flow_.flows ? flow_.servers() & ~own() : 0;
  if (supplanted_ != 0) lengths_.on_takeover();
  insists_until_ = kNever;
  insists_ = false;
  more_ = true;
  strays_ = 0;
  flow_.begin(seat);
  if (offered.first != kNoPosition) {
    flow_.from = offered.first;
    note_lackers(without);
  }
  reporter_.on_server(offered);
}

void Copier::on_offer(Seat seat, const Ask& offer) {
  transmitter_.cancel(kOfferTag);
  offered_at_ = context_.now;
  flow_.on_steering();
  flow_.on_heard();
  strays_ = 0;
  insists_ = false;
  if (seat == context_.seat) {
    ++salt_;
    offered_alarm_ = offer.alarm;
    if (!sends() && own_need_) begin(seat);
  } else if (seat != flow_.server || !flow_.flows || !offer.goes_on) {
    table_.on_lacked({offer.from, offer.from}, offer.without & ~own() & ~seat_bit(seat));
    begin(seat, {offer.from, offer.from + least_offered(offer.scale)},
          offer.scale == kClosedOffer ? 0 : offer.without);
  }
}

void Copier::on_report(Seat seat, const Report& report) {
  const SeatSet sender = seat_bit(seat);
  flow_.on_steering();
  // Its sender has seen a silence that the frames alone may not show yet.
  has_company_ |= !report.holds && sender != own() &&
                  context_.now > flow_.heard_at() + 2 * context_.timing.frame + context_.timing.reaction;
  // Its list is then of an earlier life, and what it lacks it has not missed.
  const bool is_news = report.lost && !table_.listing(seat).lost;
  if (is_news && sender != own()) table_.forget(seat);
  if (is_news) standing_.is_young ? lengths_.on_blank(seat) : lengths_.on_old(seat);
  if (report.lost) table_.on_lost(seat);
  // Its sender could no longer take it back when the last chunk ended.
  const bool is_late = context_.now < passed_at_ + context_.timing.reaction + context_.timing.frame;
  if (!report.holds && !is_news && !(is_late && report.from == passed_.first) &&
      (table_.outlook(report.from, kAllSeats).holders & sender) != 0)
    lengths_.on_miss(seat);
  report.each([&](Range run, bool held) {
    if (!held) table_.on_denied(run, seat);
    held ? table_.on_copied(run, sender) : table_.on_lacked(run, sender);
    if (!held) take_stock(run);
    // Or else what it once said of the log's end would make each new entry a need.
    if (held && run.end >= standing_.live_from) table_.on_return(sender, run.end);
  });
  if (is_late) table_.on_passed(passed_, sender & ~own());
  is_led_ |= report.lost && sender != own();
  reporter_.on_report(seat, report);
}

// A few frames may have been on their way before the last offer. If more come, somebody has missed an offer.
void Copier::on_stray(Seat seat, bool had_stopped) {
  if (seat == context_.seat || (flow_.flows && !had_stopped && ++strays_ <= kMostLeftOver)) return;
  // That one comes and goes, and must offer anew if it has something scarcer.
  const SeatSet rivals = context_.now < insists_until_ ? supplanted_ : 0;
  if (sends() && contains(rivals | need_->without, seat) && (need_->holders & own()) != 0) {
    insists_ = true;
    return;
  }
  is_led_ = true;
  begin(seat);
}

void Copier::on_head(ChunkHead head) {
  flow_.from = head.from;
  note_lackers(head.without);
  // It may since have got those.
  const bool holds = head.from == kNoPosition || reporter_.stock(head.from).held;
  head.without |= flow_.without & ~(holds ? own() : 0);
  reporter_.on_head(head);
}

Copier::Heard Copier::on_frame(Seat seat, const can::Event& event) {
  const bool had_stopped = !sends() && flow_.has_paused();
  const std::optional<ChunkHead> head = readers_.peek(event.frame, event.payload);
  lengths_.on_frame(transmitter_.line().last_error() > flow_.heard_at());
  reporter_.on_frame(had_stopped && !head && !readers_.follows_on(seat, event.frame, event.payload));
  flow_.on_heard();
  flow_.on_chunk_frame();
  has_company_ = false;
  if (seat == context_.seat) sender_.on_sent();
  if (seat != flow_.server) on_stray(seat, had_stopped);
  const bool is_servers = seat == flow_.server;
  flow_.flows |= is_servers && seat != context_.seat;
  if (is_servers && head) on_head(*head);
  const auto chunk = readers_.on_frame(seat, event.frame, event.payload);
  if (!chunk) return {std::nullopt, is_servers && head};
  if (is_servers) more_ = chunk->head.more;
  if (is_servers && flow_.from == kNoPosition) on_head(chunk->head);
  return {chunk->page};
}

void Copier::on_chunk(Seat seat, Range range, bool needless) {
  table_.on_copied(range, own() | seat_bit(seat));
  table_.on_passed(range, standing_.present);
  passed_ = range;
  passed_at_ = context_.now;
  if (seat != flow_.server) return;
  reporter_.on_chunk(range, more_, needless);
  flow_.served = true;
}

void Copier::stop() {
  sender_.cancel();
  flow_.flows = false;
}

void Copier::offer(Alarm alarm, bool goes_on) {
  // One that has changed in its mailbox may go twice.
  if (transmitter_.has(kOfferTag)) return;
  const Need& need = *own_need_;
  // Until a chunk has passed, a report may yet show that they are scarce.
  if (!goes_on && !(flow_.served && flow_.server == context_.seat))
    alarm = std::max(alarm, context_.budget.alarm(context_.now));
  const Ask ask{.query = Query::refill,
                .server = context_.seat,
                .from = need.range.first,
                .scale = need.closed ? kClosedOffer : offer_scale(need.range.end - need.range.first),
                .alarm = alarm,
                .goes_on = goes_on,
                .without = need.without,
                .salt = salt_};
  const Kind kind = alarm > context_.budget.alarm(context_.now) ? Kind::pressing_ask : Kind::ask;
  transmitter_.want(kOfferTag, ask.frame(context_.plan, context_.plan.id(kind, context_.self)));
}

void Copier::poll_server(Alarm alarm) {
  if (sender_.sends_only_the_last()) {
    const Need here = table_.need_at(made_.first, standing_.present);
    if (here.lackers == 0 || own_need_->scarcity > here.scarcity) sender_.cancel();
  }
  for (sender_.offer_frames(); sender_.hungry(); sender_.offer_frames()) {
    table_.on_limit(context_.seat, store());
    const auto need = table_.next(standing_.present, own(), sender_.busy() ? made_ : Range{});
    if (!need) break;
    // A disk with a higher limit can take only last messages there.
    if (const Position limit = table_.limit(standing_.present); need->range.first < limit)
      raise_limit(store(), limit);
    const bool grouped = standing_.grouped != 0;
    made_ = sender_.fill(need->range, need->closed ? 0 : need->without, lengths_.bits_for(*need, grouped),
                         lengths_.most_bits(*need, grouped));
    if (made_.first < made_.end) continue;
    // The read has found damage, which calls for lists.
    table_.forget(context_.seat);
    return stop();
  }
  if (!sender_.busy()) return stop();
  const bool raises = alarm > context_.budget.alarm(context_.now) && !standing_.is_young;
  if (raises || insists_ || (alarm < offered_alarm_ && flow_.served)) return offer(alarm, true);
  transmitter_.cancel(kOfferTag);
}

// A disk that lacks something may be an old one, with entries whose place the others have closed.
bool Copier::is_first() const {
  SeatSet able = need_->holders;
  if ((able & own()) == 0) return false;
  for (const SeatSet better :
       {static_cast<SeatSet>(~table_.lackers(standing_.present)), flow_.servers(), standing_.steady})
    able &= (able & better) != 0 ? better : able;
  return std::countr_zero(able) == context_.seat;
}

// A server that holds it too has heard the same reports, and turns to it by itself.
bool Copier::outbids() const {
  const Need& need = *own_need_;
  if ((need.without & flow_.servers()) == 0 || flow_.is_oversteered()) return false;
  if (!flow_.is_known()) return (need_->holders & own()) != 0;
  const int likely =
      need.closed ? 0 : reporter_.likely_scarcity(table_.outlook(need.range.first, standing_.present), 0);
  const bool is_older = need.range.first < flow_.from && flow_.from != kNoPosition;
  return likely > flow_.scarcity || (need.scarcity == flow_.scarcity && is_older);
}

Nanos Copier::poll_offer(Alarm alarm, bool lists_come) {
  const bool was_server = flow_.server == context_.seat;
  // Every disk lacks the hole between two eras, so a lost disk's refill does not wait to hear who has that.
  // But what a lost disk itself lacks up to the log's end is no hole.
  const Reporter::Gap& gap = reporter_.gap();
  const int scarcest = spans_eras(gap.range) && table_.losers() != 0 && !standing_.lost ? 0 : gap.known;
  const bool awaits = std::max(need_->scarcity, scarcest) > own_need_->scarcity;
  if (flow_.flows ? !outbids() : awaits || !(was_server || (is_first() && !lists_come))) {
    // They step in one by one. A server that has only come to the end of what it knew of goes first.
    const SeatSet before = own_need_->holders & ~(flow_.flows ? flow_.servers() : 0) & (own() - 1);
    const int place = std::popcount(before) + (!flow_.flows ? 1 : more_ ? 0 : 2);
    const int wait = (flow_.flows && !has_company_ ? kUnmissedBits : 0) + (awaits ? kAwaitedBits : 0);
    // Senders rest after errors.
    const Nanos due = transmitter_.line().in_burst()
                          ? kNever
                          : flow_.stopped_at(place * context_.timing.lull + wait * context_.plan.pace());
    if (context_.now < due) {
      transmitter_.cancel(kOfferTag);
      return due;
    }
  }
  // It needs no offer if no other holder would begin, and no data need know.
  if (standing_.is_young && own_need_->holders == own() && !flows() && has_company_ &&
      !transmitter_.has(kOfferTag)) {
    begin(context_.seat);
    poll_server(alarm);
  } else {
    offer(alarm, false);
  }
  return kNever;
}

Nanos Copier::poll(Alarm alarm, bool part, bool lists_come) {
  // Part of a table cannot show that nothing is scarce.
  if (part || (own_need_ && !own_need_->closed && leaves_few(own_need_->without) &&
               own_need_->range.first < standing_.live_from))
    alarm = std::max(alarm, context_.budget.alarm(context_.now));
  if (!sends()) return own_need_ ? poll_offer(alarm, lists_come) : kNever;
  poll_server(alarm);
  if (!sends()) plan(standing_);
  return kNever;
}

void Copier::fall_silent() { transmitter_.cancel(kOfferTag); }

bool Copier::flows() const {
  return flow_.flows && context_.now < flow_.stopped_at(3 * context_.timing.lull);
}

// This table may be wrong about the others, by chunks that only this computer has missed.
bool Copier::is_overruled() const {
  return need_ && !sends() && flow_.flows && !may_pass_scarce() && (need_->without & flow_.servers()) == 0 &&
         context_.now < flow_.heard_at() + context_.timing.patience;
}

bool Copier::is_at_work() const {
  return context_.now < std::max(flow_.heard_at(), reporter_.reported_at()) + context_.timing.retry &&
         (need_ || flow_.flows || reporter_.last_gap() != kNoPosition);
}

Position Copier::least_left(Position safe) const {
  Range range = need_ && !need_->closed ? need_->range : Range{};
  if (const Position gap = reporter_.last_gap(); standing_.adrift && safe != 0 && gap != kNoPosition) {
    const Stock stock = reporter_.stock(gap);
    range = {gap, stock.held ? gap : std::min(stock.end, safe)};
  }
  range.first = std::max({range.first, table_.limit(standing_.present), store().retained_from()});
  return range.first >= range.end || spans_eras(range) ? 0 : range.end - range.first;
}

}  // namespace kestrel::protocol::core
