#include "protocol/core/copies/reporter.hpp"

#include "protocol/core/group/plan_guard.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kMostUnread = 2;
constexpr int kMostVainReports = 3;
// Frames of lesser chunks, before it first reports a gap again.
constexpr int kLeastUnserved = 12;
// Its salts then outlast what a guardian remembers.
constexpr int kLeastRepeatBits = 500;
constexpr int kIdleBitsToRepeat = 100;
constexpr int kMostSurveyed = 256;
constexpr int kMostOverruled = 4;  // gaps, by one chunk

// Of a kind that goes, veiled, while its node is hushed.
constexpr Tag kReportTag{Kind::pledge, kMaxComputers};

}  // namespace

// A disk that is whole has no gap, and what an old one lacks only the lists can show.
void Reporter::start(bool blank) {
  shown_at_.fill(context_.now);
  listens_until_ = context_.now + 3 * context_.timing.frame + context_.timing.reaction;
  salt_ = static_cast<std::uint8_t>(context_.ports.entropy);
  const auto last = store().held_below(kNoPosition);
  if (blank || (last && !(stock(0).held && stock(0).end >= last->end))) rouse();
}

void Reporter::on_change(bool turns) {
  surveyed_ = false;
  if (turns) vain_ = 0;
  if (!need_ && !is_roused()) needy_ = 0;
}

// A disk shows that a hole is closed only once it has synced that.
Stock Reporter::stock(Position from) const {
  const Stock found = stock_from(store(), from);
  if (found.held || from < store().retained_from() || !store().owes_sync()) return found;
  const Holdings::Outlook outlook = table_.outlook(from, standing_.present);
  return (outlook.holders & own()) != 0 ? Stock{true, outlook.end} : found;
}

Position Reporter::gap_below(Position position) const {
  Position first = store().held_below(position).value_or(Range{}).end;
  for (auto covered = store().covered_from(first, false); covered && covered->first < position;
       covered = store().covered_from(first, false))
    first = covered->end;
  const Stock found = stock(first);
  return std::min(found.held ? found.end : first, position);
}

int Reporter::likely_scarcity(const Holdings::Outlook& outlook, SeatSet lackers) const {
  const SeatSet unsure = outlook.doubtful | (outlook.unknown & (needy_ | table_.losers()));
  const SeatSet likely = outlook.without | lackers | (unsure & ~own());
  return table_.scarcity_of(likely);
}

void Reporter::survey() {
  gap_ = untold_ = {};
  surveyed_ = true;
  // Of like guesses, it takes first the one that the others will come to next.
  const auto prefer = [&](Gap& best, const Gap& one) {
    const bool is_next = one.known < one.likely && best.range.end <= focus_ && one.range.end > focus_;
    if (one.rank() > best.rank() || (one.rank() == best.rank() && is_next)) best = one;
  };
  const SeatSet needy = needy_ | table_.losers() | (standing_.lost ? own() : 0);
  const Position last = std::min({standing_.live_from, table_.end(), kLastPosition});
  Position from = table_.from();
  for (int pieces = 0; pieces < kMostSurveyed && from < last; ++pieces) {
    const Stock found = stock(from);
    const Holdings::Outlook outlook = table_.outlook(from, standing_.present);
    const Range range{from, found.held ? found.end : std::min(found.end, outlook.end)};
    from = range.end;
    if (found.held || ((outlook.closers | outlook.relieved) & own()) != 0) continue;
    const SeatSet without = outlook.without | own();
    Gap gap{range, likely_scarcity(outlook, own()), table_.scarcity_of(without),
            static_cast<SeatSet>((outlook.holders | outlook.unknown) & ~own())};
    // Every disk lacks an era's open end, and a report of that would claim to lack the next era too. A
    // computer that returns to a group calls for lists.
    if (spans_eras(range) && standing_.grouped != 0) gap.holders &= standing_.present;
    // That is most likely the end of the log.
    if (range.end >= kLastPosition && outlook.holders == 0 && (without & ~needy) != 0)
      gap.likely = gap.known = table_.scarcity_of(own());
    if (gap.exists()) prefer(gap_, gap);
    if (gap.exists() && !outlook.told) prefer(untold_, gap);
  }
}

const Reporter::Gap& Reporter::gap() {
  if (!surveyed_) survey();
  return gap_;
}

void Reporter::retell() {
  table_.untell({0, kNoPosition});
  surveyed_ = false;
  if (gap_.exists()) rouse();
}

bool Reporter::is_served() const {
  return std::pair(flow_.scarcity, flow_.scarcity) >= gap_.rank() ||
         (flow_.from >= gap_.range.first && flow_.from < gap_.range.end);
}

void Reporter::on_plea(Seat seat) {
  if (need_ && contains(need_->holders, seat) && !flow_.flows) shown_at_.fill(kLongAgo);
  if (!contains(gap_.holders, seat) || (flow_.flows && !flow_.has_paused() && is_served())) return;
  vain_ = retold_ = 0;
  pleaded_at_ = context_.now;
  retell();
}

void Reporter::on_report(Seat seat, const Report& report) {
  shown_at_[seat] = any_reported_at_ = context_.now;
  if (seat != context_.seat) {
    if (!need_) rouse();
    if (report.holds) return;
    focus_ = report.from;
    // That disk may be waiting for this one, which cannot help. Once that is known, a holder can outbid it.
    const bool is_told = table_.outlook(report.from, kAllSeats).told &&
                         context_.now < reported_at_ + context_.timing.retry / 2;
    if (flow_.sends() && !stock(report.from).held && !is_told) owed_ = report.from;
    return;
  }
  report.each([&](Range run, bool held) {
    if (!held) table_.on_told(run);
    if (owed_ >= run.first && owed_ < run.end) owed_ = kNoPosition;
  });
  ++salt_;
  reported_at_ = context_.now;
  silence_then_ = flow_.silence();
  hopeful_ = false;
  told_in_silence_ |= flow_.flows && flow_.has_paused();
  if (!told_in_silence_) unserved_ = 0;
}

// So that it asks for the rest if the chunks stop, even with no lists.
void Reporter::note_coming(Range range, SeatSet without) {
  const Stock found = stock(range.first);
  if (found.held || range.first >= standing_.live_from) return;
  range.end = std::min(range.end, found.end);
  table_.on_copied(range, flow_.servers());
  table_.on_lacked(range, own() | (without & ~table_.listed() & ~flow_.servers()));
}

void Reporter::on_server(Range first) {
  rouse();
  told_in_silence_ = false;
  unread_ = 0;
  expected_ = first.first;
  // It has been shown enough to begin.
  for (Nanos& at : shown_at_) at = std::max(at, context_.now - time_to_hush(context_.plan) / 2);
  if (first.first == kNoPosition) return;
  note_coming(first, flow_.without);
  on_head({first.first, flow_.without});
  unread_ = 0;
}

void Reporter::on_frame(bool resumes) {
  rouse();
  if (flow_.is_known() && !is_served()) ++unserved_;
  // Its server was cut off, and has heard none of those reports.
  if (!std::exchange(told_in_silence_, false) || !resumes) return;
  if (expected_ != kNoPosition) focus_ = expected_;
  retell();
  owed_ = gap().range.first;
}

// The server has passed over a gap that it was told of, so the others may have got that while this computer
// was away. It must then raise no alarm for them. Any that does lack it says so again.
void Reporter::give_way(int served) {
  if (served == 0 || context_.now < reported_at_ + context_.timing.lull) return;
  for (int gaps = 0; gaps < kMostOverruled && gap().known > served; ++gaps) {
    const Holdings::Outlook outlook = table_.outlook(gap_.range.first, standing_.present);
    if (!outlook.told || (outlook.holders & flow_.servers()) == 0) return;
    table_.on_doubt(gap_.range, standing_.present & ~own());
    surveyed_ = false;
  }
}

void Reporter::on_head(const ChunkHead& head) {
  needy_ |= head.without;
  if (head.from == kNoPosition || flow_.server == context_.seat) return;
  focus_ = head.from;
  give_way(table_.scarcity_of(head.without));
  if (stock(head.from).held) {
    if ((head.without & own()) != 0) owed_ = head.from;
    return;
  }
  if (head.from >= standing_.live_from || head.without == 0) return;
  note_coming({head.from, head.from + 1}, head.without);
  flow_.scarcity =
      table_.scarcity_of(table_.outlook(head.from, standing_.present).without | head.without | own());
  // Nobody else can tell that the chunks are too long for it.
  if (++unread_ <= kMostUnread) return;
  unread_ = 0;
  on_miss({expected_ == kNoPosition ? gap_below(head.from) : expected_, head.from});
  expected_ = kNoPosition;
}

void Reporter::on_chunk(Range range, bool more, bool needless) {
  const bool has_skipped = std::exchange(unread_, 0) > 1 || !flow_.served;
  // Or else the next begins at a place that only its sender knows.
  const Position expected = std::exchange(expected_, more ? range.end : kNoPosition);
  if (needless) return;
  vain_ = retold_ = 0;
  if (more) note_coming({range.end, range.end + 1}, flow_.without);
  if (expected == kNoPosition) {
    // It has started in the middle of last copies, which another disk has most likely got.
    const bool can_wait = standing_.is_young && (flow_.without & needy_ & ~own()) != 0 &&
                          std::popcount(flow_.without) == context_.plan.seats() - 1;
    if (has_skipped && !can_wait) on_miss({gap_below(range.first), range.first});
  } else if (expected < range.first) {
    // Any other that has missed them says so too.
    table_.on_passed({expected, range.first}, standing_.present & ~own());
    on_miss({expected, range.first});
  }
}

// If the last that it missed has yet to be sent again, the others are getting what it does not. Each further
// gap would only take a frame, and room in their tables.
void Reporter::on_miss(Range missed) {
  if (missed.first >= missed.end || stock(missed.first).held) return;
  table_.untell(missed);
  if (flow_.without == own() || missed_ == kNoPosition || stock(missed_).held) missed_ = owed_ = missed.first;
}

void Reporter::report(Position from, std::size_t most) {
  Report report{.from = from, .holds = stock(from).held, .lost = standing_.lost};
  const Position last = std::min(standing_.live_from, kLastPosition);
  for (Position first = from; report.runs < most && first < last; report.ends[report.runs++] = first) {
    const bool held = stock(first).held;
    for (Stock run = stock(first); run.held == held && first < kLastPosition; run = stock(first))
      first = run.end;
    if (!held) first = std::min(first, last);
  }
  if (report.runs == 0) {
    owed_ = kNoPosition;
    return transmitter_.cancel(kReportTag);
  }
  const Plan& plan = context_.plan;
  transmitter_.want(kReportTag, report.frame(plan, plan.id(Kind::ask, context_.self), salt_));
}

bool Reporter::is_unanswered() const {
  return lacks_need() && vain_ >= kMostVainReports && !transmitter_.line().in_burst() &&
         context_.now >= flow_.stopped_at(4 * kMostVainReports * context_.timing.lull);
}

// A holder outside a group sends only for as long as a majority has lately shown its plan: see Kin.
Nanos Reporter::renews_at() const {
  const SeatSet holders = flow_.flows ? flow_.servers() : need_ ? need_->holders & ~own() : 0;
  if ((holders & ~standing_.grouped) == 0 || flow_.sends() ||
      context_.now > flow_.heard_at() + context_.timing.retry)
    return kNever;
  const auto holder = static_cast<Seat>(std::countr_zero(holders));
  std::array<Nanos, kMaxComputers> times = shown_at_;
  times[holder] = kNever;
  std::sort(times.begin(), times.begin() + context_.plan.seats(), std::greater{});
  const Nanos oldest = times[context_.plan.majority() - 1];
  if (shown_at_[context_.seat] > oldest) return kNever;
  // They step in one by one.
  const int place = std::min(std::popcount<SeatSet>(standing_.present & ~holders & (own() - 1)), 3);
  return oldest + time_to_hush(context_.plan) - (6 - place) * context_.timing.lull;
}

// Of the scarcest gap, once that has been told. Returns when to call again.
Nanos Reporter::poll_repeat(bool stopped) {
  const bool awaits = lacks_need() || standing_.adrift;
  if (gap_.rank() <= untold_.rank()) return kNever;
  if ((awaits || hopeful_) &&
      unserved_ >= kLeastUnserved << (hopeful_ ? std::min(retold_, 4) : std::min(retold_ + 2, 8))) {
    ++retold_;
    unserved_ = 0;
  } else {
    // After a few, it first tells of its other gaps.
    if (!stopped || !awaits || (untold_.exists() && vain_ >= kMostVainReports)) return kNever;
    const Timing& timing = context_.timing;
    const Nanos least = std::max(timing.lull, kLeastRepeatBits * timing.bit);
    Nanos again = reported_at_ +
                  std::clamp<Nanos>((reported_at_ - flow_.heard_at()) / 8, least, 5 * context_.policy.rejoin);
    // On a busy bus the answer may only be waiting.
    if (flow_.silence() >= silence_then_)
      again = std::max(again, std::min(flow_.silent_at(silence_then_ + kIdleBitsToRepeat * timing.bit),
                                       reported_at_ + timing.patience));
    if (context_.now < again) return again;
    ++vain_;
  }
  retell();
  survey();
  return kNever;
}

Nanos Reporter::misses_chunks_at(bool outside) const {
  // If nobody has acknowledged its last frame, the buses may be dead, and the server goes on by itself.
  // It first rests after those errors.
  const Line& line = transmitter_.line();
  const Nanos rest = line.last_error_but_one() > flow_.heard_at() ? context_.timing.lull : Nanos{};
  if (flow_.flows) return line.last_error() > line.last_heard() ? kNever : flow_.stopped_at(rest);
  // Its report would outrank the first chunks for another disk.
  if (need_ && !lacks_need() && !standing_.adrift) return flow_.stopped_at(2 * context_.timing.lull);
  // In a group at work, the holders have its lists or its notice, and their offer may only be waiting.
  return outside || standing_.grouped != 0 ? flow_.stopped_at(context_.timing.lull) : listens_until_;
}

// One report then tells all of a gap that the table has in pieces.
Position Reporter::first_untold() const {
  const Range below{gap_below(untold_.range.first), untold_.range.first};
  return spans_eras(below) || table_.outlook(below.first, kAllSeats).told ? below.end : below.first;
}

Nanos Reporter::poll(bool outside) {
  const Nanos now = context_.now;
  if (standing_.failing || !(need_ || is_roused())) {
    transmitter_.cancel(kReportTag);
    return kNever;
  }
  const Nanos stops_at = gap().exists() && !flow_.sends() ? misses_chunks_at(outside) : kNever;
  const bool stopped = now >= stops_at;
  const Nanos next = std::min(stopped ? kNever : stops_at, poll_repeat(stopped));
  // A holder may answer the last. If it has not, the others' reports must leave it time to.
  const bool is_first = reported_at_ <= std::max(flow_.heard_at(), pleaded_at_);
  const bool is_news = untold_.exists() &&
                       (stopped || (flow_.is_known() && untold_.likely > table_.scarcity_of(flow_.without)));
  const Nanos tells_at =
      is_news ? (is_first ? reported_at_ : any_reported_at_) + context_.timing.lull : kNever;
  const Nanos shows_at =
      outside || (!context_.policy.reports_show_plan && standing_.grouped == 0) ? kNever : renews_at();
  if (flow_.is_oversteered() && !stopped && now < shows_at) {
    transmitter_.cancel(kReportTag);
    return std::min(next, shows_at);
  }
  if (owed_ != kNoPosition || now >= tells_at) {
    report(owed_ != kNoPosition ? owed_ : first_untold(), Report::kMostRuns);
  } else if (now >= shows_at) {
    // A gap where the chunks are passing may have been filled by the time that this is heard.
    const bool is_bystander = flow_.is_known() && (flow_.without & own()) == 0 && !lacks_need();
    report(store().held_from(0).value_or(Range{}).first, is_bystander ? Report::kMostRuns : 1);
  } else {
    transmitter_.cancel(kReportTag);
    return std::min({next, tells_at, shows_at});
  }
  return next;
}

}  // namespace kestrel::protocol::core
