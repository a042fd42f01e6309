#include "protocol/core/log/copier.hpp"

#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {
namespace {

// Of bus time that it could have had, before another holder takes a server's place.
constexpr int kStoppedBits = 400;
// And likewise if nobody complains, since it may be this computer that is cut off.
constexpr int kUnmissedBits = 8'000;
// Or if it has nothing as scarce.
constexpr int kAwaitedBits = 1'200;
constexpr int kReportGapBits = 1'500;
// Two may be left over from the page before.
constexpr int kMostUnreadable = 2;
constexpr int kMostLeftOver = 3;
// Parts, before it complains of the same page again.
constexpr int kComplaintGap = 16;
constexpr int kMostVainReports = 3;
// They hold the page's position.
constexpr std::size_t kLeastKeptBytes = 10;
constexpr int kMostStockRuns = 32;

// An offer's scale says that it is Need::closed, or else gives the highest bit of its length.
constexpr int kClosedOffer = 0;
constexpr int offer_scale(Position size) { return std::min<int>(std::bit_width(size), kLargestScale); }
constexpr Position least_offered(int scale) { return Position{1} << std::max(scale - 1, 0); }

constexpr Tag kOfferTag{Kind::ask, static_cast<int>(Errand::offer)};
constexpr Tag kReportTag{Kind::ask, static_cast<int>(Errand::refill)};

}  // namespace

void Copier::plan(const Standing& standing) {
  standing_ = standing;
  if (!need_ && !standing.adrift) silence_ = {};
  const SeatSet holders = need_ ? need_->holders : 0;
  need_ = table_.next(standing.present, kAllSeats);
  own_need_ = need_ ? table_.next(standing.present, own()) : std::nullopt;
  if (need_ ? need_->holders != holders : !standing.adrift) vain_reports_ = 0;
  if (own_need_) return;
  transmitter_.cancel(kOfferTag);
  if (sends()) stop();
}

// The disks raise their retention limits at different times, and none lacks what it has dropped.
Stock Copier::want_from(Position from) const {
  const Position limit = store().retained_from();
  return from < limit ? Stock{true, limit} : stock_from(store(), from);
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
  if (!standing_.adrift) take_stock({store().retained_from(), kNoPosition});
  stream_.without |= seat_bit(seat);
  stream_.complainers |= seat_bit(seat);
  if (seat == stream_.server) stream_.flows = false;
}

void Copier::on_heard(SeatSet seats) {
  hopeful_ |= need_ && (need_->holders & seats & ~server()) != 0;
  has_company_ |= (seats & ~own()) != 0;
}

void Copier::on_plea(Seat seat) {
  const Timing& timing = context_.timing;
  // A server that pleads in place of its next part has restarted.
  if (seat == stream_.server && context_.now > std::max(context_.budget.last_part(), offered_at_) +
                                                   4 * timing.frame + 2 * timing.reaction)
    stream_.flows = false;
  if (!need_ || need_->holders != seat_bit(seat)) return;
  vain_reports_ = 0;
  prompt_ = true;
}

void Copier::on_offer(Seat seat, const Ask& offer) {
  transmitter_.cancel(kOfferTag);
  offered_at_ = context_.now;
  silence_ = {};
  hopeful_ = true;
  if (seat == context_.seat) {
    ++salt_;
    offered_alarm_ = offer.alarm;
  }
  if (offer.goes_on && seat == stream_.server) {
    stream_.insists = false;
    stream_.known = true;
    if (stream_.reached == kNoPosition) stream_.reached = offer.from;
    stream_.without = offer.without;
    return;
  }
  // One that has changed in its mailbox may go twice.
  const bool repeats =
      stream_.flows && stream_.server == seat && stream_.reached == offer.from && stream_.complainers == 0;
  // What has been kept is of no use with another server.
  if (stream_.server != seat && stream_.reached == offer.from) resumes_from_ = kNoPosition;
  if (seat != context_.seat) {
    if (sends()) supplanted_ = 0;
  } else if (stream_.flows && (stream_.complainers & ~own()) != 0) {
    supplanted_ |= server();
  }
  stream_ = {.reached = offer.from,
             .server = seat,
             .without = offer.without,
             .flows = true,
             .known = true,
             .closed = offer.scale == kClosedOffer};
  if (seat == context_.seat) {
    if (!own_need_ || own_need_->range.first != offer.from) return stop();
    if (!repeats) serve(*own_need_);
    return;
  }
  server_.stop();
  table_.on_lacked({offer.from, offer.from}, offer.without & ~own() & ~seat_bit(seat));
  note_coming({offer.from, offer.from + least_offered(offer.scale)}, seat);
  if ((offer.without & own()) != 0) return report_if_held(offer.from);
  stream_.misses_own = !want_from(offer.from).held;
}

// So that it asks for the rest if the pages stop, even with no lists.
void Copier::note_coming(Range range, Seat seat) {
  const Stock stock = want_from(range.first);
  if (stock.held || range.first >= standing_.live_from) return;
  table_.on_copied(range, seat_bit(seat));
  table_.on_lacked({range.first, std::min(range.end, stock.end)}, own());
}

void Copier::report_if_held(Position position) {
  if (const Stock stock = want_from(position); stock.held) report({.range = {position, stock.end}});
}

void Copier::on_report(Seat seat, const Report& report) {
  const SeatSet sender = seat_bit(seat);
  const Range range = report.range;
  const auto within = [&](Position position) { return position >= range.first && position < range.end; };
  if (!stream_.flows) silence_ = {};
  if (sender == own()) ++salt_;
  if (!report.complains && report.without == 0) {
    sent_.fill({kNoPosition});
    table_.on_copied(range, sender);
    if (within(stream_.reached)) stream_.without &= ~sender;
    return;
  }
  const SeatSet without = report.without | sender;
  table_.on_lacked(range, without & ~own());
  if (const Stock stock = want_from(range.first); !stock.held)
    table_.on_lacked({range.first, std::min(range.end, stock.end)}, without & own());
  is_led_ |= report.complains || without != sender;
  take_stock(range);
  // If this computer was cut off, they have missed its later pages too.
  const auto* missed = std::ranges::find(sent_, range.first, &Range::first);
  if (missed != sent_.end()) server_.be_wary();
  if (missed != sent_.end() && !report.complains && (stream_.without & standing_.present & ~without) == 0)
    server_.halve();
  if (missed != sent_.end() && (report.complains || without != sender)) {
    for (const Range& page : std::span(sent_.cbegin(), missed)) table_.on_lacked(page, without & ~own());
  }
  if (within(stream_.reached)) stream_.without |= without;
  if (report.complains) {
    stream_.complainers |= sender;
    if (range.first != resumes_from_ && report.kept == 0) return;
    if (std::exchange(resumes_from_, range.first) != range.first) resumes_after_ = 0;
    resumes_after_ = std::max(resumes_after_, report.kept);
    return;
  }
  // It has said all that this computer would, and takes that for scarcer than what is passing.
  if (sender != own() && (without & own()) != 0) {
    if (need_ && within(need_->range.first)) transmitter_.cancel(kReportTag);
    reported_at_ = context_.now;
    hopeful_ = prompt_ = false;
    report_if_held(range.first);
  }
  if (std::popcount(without) < 2) return;
  if ((without & server()) != 0) stream_.known = false;
  // It has missed the offer, and would say this again and again.
  stream_.insists |= sends() && scarcity_of(without) < scarcity_of(stream_.without);
}

void Copier::on_part(IdUse use, const can::Frame& frame, bool readable, ByteSpan kept) {
  // A computer that sends a list or a reply does not send a page at the same time.
  if (!stream_.flows || use.owner == stream_.server || use.kind == Kind::refill) silence_ = {};
  if (use.kind != Kind::refill) return;
  has_company_ = false;
  if (use.owner != stream_.server) {
    // A few frames may have been on their way before the last offer. If more come, it has missed an offer.
    if (use.owner == context_.seat || (stream_.flows && ++stream_.strays <= kMostLeftOver)) return;
    // That one comes and goes, and must offer anew if it has something scarcer.
    if (sends() && contains(supplanted_ | need_->without, use.owner) && (need_->holders & own()) != 0) {
      stream_.strays = 0;
      stream_.insists = true;
      return;
    }
    server_.stop();
    is_led_ = true;
    stream_ = {.server = use.owner, .without = stream_.without, .flows = true};
  }
  Stream& stream = stream_;
  stream.strays = 0;
  if (use.owner == context_.seat) return;
  const bool head = is_head(frame);
  // A head in mid-page may be the answer to a complaint. If a page was missed, the next one shows that.
  const bool broken = stream.reading && !readable;
  if (head && !readable) kept_ = {};
  kept_[use.owner] = kept;
  stream.reading = readable;
  if (head) stream.unreadable = stream.complaints = stream.complainers = 0;
  stream.unreadable += readable ? 0 : 1;
  stream.flows |= readable || stream.unreadable > kMostUnreadable;
  if (!broken && stream.unreadable <= kMostUnreadable) return;
  stream.unreadable = -kComplaintGap;
  const bool is_sure = stream.reached != kNoPosition && !want_from(stream.reached).held;
  const bool is_alone = is_sure && (stream.without & standing_.present) == own();
  if (++stream.complaints > (is_alone ? kMostVainReports : 1)) return;
  if (is_sure || lacks_need() || (table_.listed() & own()) == 0)
    report_gap(is_sure ? stream.reached : likeliest_gap(), true);
}

void Copier::on_page(Seat seat, const Page& page, bool needless) {
  const bool current = seat == stream_.server;
  // Its earlier sections have been counted, and a report may have corrected that since.
  const bool goes_on = current && stream_.reached > page.from && stream_.reached < page.next;
  const Range range{goes_on ? stream_.reached : page.from, page.next};
  if (seat == context_.seat) {
    std::shift_right(sent_.begin(), sent_.end(), 1);
    sent_[0] = range;
  }
  const SeatSet complainers = current ? stream_.complainers : 0;
  table_.on_copied(range, (standing_.present & ~complainers) | own());
  if (!needless) vain_reports_ = 0;
  if (!current) return;
  const Position expected = std::exchange(stream_.reached, page.last ? kNoPosition : page.next);
  if (!page.partial) {
    stream_.reading = false;
    stream_.complainers = 0;
  }
  stream_.served = true;
  stream_.unreadable = 0;
  resumes_from_ = kNoPosition;
  if (page.last) stream_.flows = false;
  if (seat == context_.seat) return;
  if (needless) {
    if ((stream_.without & own()) != 0 && !page.last) report_if_held(page.next);
    return;
  }
  if (!page.last) note_coming({page.next, page.next + 1}, seat);
  if (expected == kNoPosition) {
    const Position gap = store().held_below(page.from).value_or(Range{0, store().retained_from()}).end;
    if (gap < page.from) report_gap(gap, false);
  } else if (expected < page.from) {
    // Any other that has missed them says so too.
    table_.on_copied({expected, page.from}, standing_.present & ~own());
    report_gap(expected, false);
  }
}

// After a restart it can only guess which gap the pages were filling.
Position Copier::likeliest_gap() const {
  if (lacks_need()) return need_->range.first;
  const Store& disk = store();
  if (!stock_from(disk, disk.retained_from()).held) return disk.retained_from();
  Range longest{};
  for (auto held = disk.held_from(0); held; held = disk.held_from(held->end))
    longest = held->end - held->first > longest.end - longest.first ? *held : longest;
  return longest.end;
}

std::uint16_t Copier::kept_of(Position from) const {
  const auto fits = [&](ByteSpan kept) {
    return kept.size() >= kLeastKeptBytes && Page(context_.plan, kept).from == from;
  };
  const auto* kept =
      from == stream_.reached && server() != 0 ? &kept_[stream_.server] : std::ranges::find_if(kept_, fits);
  return kept != kept_.end() && fits(*kept) ? static_cast<std::uint16_t>(kept->size()) : 0;
}

void Copier::report(const Report& report) {
  if (standing_.failing) return;
  const Plan& plan = context_.plan;
  transmitter_.want(kReportTag, report.frame(plan, plan.id(Kind::ask, context_.self), salt_));
}

void Copier::report_gap(Position from, bool complains) {
  const Stock stock = want_from(from);
  if (stock.held || from >= standing_.live_from) return;
  report({{from, std::min(stock.end, standing_.live_from)}, own(), kept_of(from), complains});
}

void Copier::serve(const Need& need) {
  const bool resumes = std::exchange(resumes_from_, kNoPosition) == need.range.first;
  server_.begin(need.range, resumes ? resumes_after_ : 0);
  stream_.reached = need.range.first;
  stream_.complainers = 0;
}

void Copier::stop() {
  server_.stop();
  stream_.flows = false;
}

void Copier::offer(Alarm alarm, bool goes_on) {
  const Need& need = *own_need_;
  // Until a page has passed, a report may yet show that they are scarce.
  if (!goes_on && !(stream_.served && stream_.server == context_.seat))
    alarm = std::max(alarm, context_.budget.alarm(context_.now));
  const Ask ask{.query = Query::refill,
                .server = context_.seat,
                .from = goes_on ? stream_.reached : need.range.first,
                .scale = need.closed ? kClosedOffer : offer_scale(need.range.end - need.range.first),
                .alarm = alarm,
                .goes_on = goes_on,
                .without = goes_on ? stream_.without : need.without,
                .salt = salt_};
  const Kind kind = alarm > context_.budget.alarm(context_.now) ? Kind::pressing_ask : Kind::ask;
  transmitter_.want(kOfferTag, ask.frame(context_.plan, context_.plan.id(kind, context_.self)));
}

bool Copier::is_scarcer(const Need& need) const {
  const int passing = stream_.closed ? 0 : scarcity_of(stream_.without);
  const bool is_older = need.range.first < stream_.reached && stream_.reached != kNoPosition;
  return need.scarcity() > passing ||
         (need.scarcity() == passing && is_older && (need.without & server()) != 0);
}

// If the bus is idle until then.
Nanos Copier::turn(int place) const {
  const Line& line = transmitter_.line();
  if (line.last_error() > line.last_heard()) return kNever;
  const Timing& timing = context_.timing;
  const Nanos stopped = stream_.flows ? kStoppedBits * timing.bit + 3 * timing.reaction : Nanos{};
  return line.idle_at() + stopped + context_.plan.adapters.busy + place * timing.lull - silence_;
}

// They step in one by one. If pages have stopped, those that miss them speak first, and otherwise the
// holders.
int Copier::place() const {
  const SeatSet holders = need_ ? need_->holders : standing_.present & ~own();
  const SeatSet first = stream_.flows ? ~holders : holders;
  const SeatSet before = (first & own()) != 0 ? first & (own() - 1) : first | (own() - 1);
  return std::popcount<SeatSet>(before & standing_.present & ~(stream_.flows ? server() : 0));
}

// A disk that lacks something may be an old one, with entries whose place the others have closed.
bool Copier::is_first() const {
  SeatSet able = need_->holders;
  if ((able & own()) == 0) return false;
  for (const SeatSet better :
       {static_cast<SeatSet>(~table_.lackers(standing_.present)), server(), standing_.steady})
    able &= (able & better) != 0 ? better : able;
  return std::countr_zero(able) == context_.seat;
}

void Copier::poll_server(Alarm alarm) {
  const Need here = table_.need_at(stream_.reached, standing_.present);
  const bool is_vain = (here.lackers & ~stream_.complainers) == 0;
  if (is_vain && stream_.complainers != 0 && own_need_->without == stream_.without &&
      own_need_->range.first <= stream_.reached && !transmitter_.has(kOfferTag))
    return serve(*own_need_);
  // The newest entries may never have been accepted.
  const bool turns_back = server_.is_between_pages() && own_need_->range.end < stream_.reached;
  if (is_vain || turns_back || !server_.busy() || own_need_->scarcity() > here.scarcity()) {
    if (is_vain && stream_.complainers != 0 && resumes_from_ == kNoPosition) server_.shorten();
    stop();
    return offer(alarm, false);
  }
  if (stream_.complainers != 0) server_.be_wary();
  if (alarm > context_.budget.alarm(context_.now) || stream_.insists ||
      (alarm < offered_alarm_ && stream_.served))
    return offer(alarm, true);
  transmitter_.cancel(kOfferTag);
}

Nanos Copier::poll_offer(Alarm alarm, bool lists_come) {
  const bool outbids = (own_need_->without & server()) != 0 &&
                       (stream_.known ? is_scarcer(*own_need_) : (need_->holders & own()) != 0);
  const bool follows_on = is_first() || (stream_.server == context_.seat && (need_->holders & own()) != 0);
  const bool at_once =
      stream_.flows ? outbids : follows_on && (!lists_come || stream_.server == context_.seat);
  const Nanos pace = context_.plan.pace();
  Nanos due = turn(place());
  if (due != kNever && stream_.flows && !has_company_) {
    due += kUnmissedBits * pace;
  } else if (due != kNever && need_->scarcity() > own_need_->scarcity()) {
    due += kAwaitedBits * pace;
  } else if (stream_.flows) {
    due = turn(std::popcount<SeatSet>(own_need_->holders & ~server() & (own() - 1)));
  }
  if (!at_once && context_.now < due) {
    transmitter_.cancel(kOfferTag);
    return due;
  }
  offer(alarm, false);
  return kNever;
}

bool Copier::flows() const { return stream_.flows && context_.now < turn(kMostVainReports); }

Position Copier::least_left(Position safe) const {
  Range range = need_ && !need_->closed ? need_->range : Range{};
  if (standing_.adrift && safe != 0) {
    range.first = likeliest_gap();
    range.end = std::min(want_from(range.first).end, safe);
  }
  return range.first >= range.end || spans_eras(range) ? 0 : range.end - range.first;
}

bool Copier::is_unanswered() const {
  return lacks_need() && vain_reports_ >= kMostVainReports &&
         context_.now >= turn(place() + 3 * kMostVainReports);
}

Nanos Copier::poll_report() {
  const bool prompt = std::exchange(prompt_, false);
  if (!(lacks_need() || standing_.adrift) || standing_.failing || transmitter_.has(kReportTag)) return kNever;
  const Nanos stopped_at = turn(place() + 3 * vain_reports_);
  const bool stopped = context_.now >= stopped_at || (prompt && !stream_.flows);
  if (stopped && vain_reports_ >= kMostVainReports) return kNever;
  if (!stopped) {
    if (!lacks_need() || !stream_.flows || !is_scarcer(*need_)) return stopped_at;
    const Nanos gap = kReportGapBits * context_.plan.pace();
    Nanos due = reported_at_ + (hopeful_ ? gap : awaits_holder() ? 2 * gap : context_.timing.retry);
    due = std::max(due, offered_at_) + stagger(need_->lackers);
    if (context_.now < due && !prompt) return std::min(due, stopped_at);
  }
  vain_reports_ += stopped ? 1 : 0;
  reported_at_ = context_.now;
  hopeful_ = false;
  const Position from = likeliest_gap();
  if (stopped && (stream_.flows || kept_of(from) != 0 || (need_ && need_->without == own()))) {
    report_gap(from, true);
    report_if_held(from);
  } else {
    report_need(from, need_.value_or(Need{}));
  }
  return kNever;
}

// It speaks for the others too, unless all that it knows is from the last page.
void Copier::report_need(Position from, const Need& need) {
  if ((need.without & own()) != 0 && need.without != own() && need.range.end > from + 1) {
    report({{from, need.range.end}, need.without});
  } else {
    report_gap(from, false);
  }
  report_if_held(from);
}

Nanos Copier::poll_correction() {
  stream_.misses_own &= stream_.flows && (stream_.without & own()) == 0;
  if (!stream_.misses_own) return kNever;
  const Need here = table_.need_at(stream_.reached, standing_.present);
  const SeatSet before = here.lackers == 0 ? standing_.present : here.lackers;
  if (const Nanos due = offered_at_ + stagger(before & ~stream_.without); context_.now < due) return due;
  stream_.misses_own = false;
  report_need(stream_.reached, here);
  return kNever;
}

Nanos Copier::poll(Alarm alarm, bool part, bool lists_come) {
  // Part of a table cannot show that nothing is scarce.
  if (part || (own_need_ && !own_need_->closed && leaves_few(own_need_->without) &&
               own_need_->range.first < standing_.live_from))
    alarm = std::max(alarm, context_.budget.alarm(context_.now));
  Nanos next = kNever;
  if (sends()) {
    poll_server(alarm);
  } else if (own_need_) {
    next = poll_offer(alarm, lists_come);
  }
  return std::min({next, poll_correction(), poll_report()});
}

void Copier::fall_silent() { transmitter_.cancel(kOfferTag); }

}  // namespace kestrel::protocol::core
