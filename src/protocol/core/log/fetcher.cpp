#include "protocol/core/log/fetcher.hpp"

namespace kestrel::protocol::core {
namespace {

// A computer that has restarted may hold what the others lack, so they are all asked several times.
constexpr int kMostLaps = 8;

std::uint8_t page_of(Range range) {
  return static_cast<std::uint8_t>(
      std::min<Position>(range.end - std::min(range.first, range.end), Page::kMostEntries));
}

}  // namespace

bool Fetcher::begin(Query query, Range range) {
  if (wanted_) return false;
  wanted_ = range;
  wanted_query_ = query;
  hunt_of(Job::application) = {};
  survey_.reset();
  if (query == Query::entries && range.first < range.end) {
    survey_.emplace(context_.plan, tip_, range.first);
    if (range.end > tip_.position) on_verdict(Survey::Verdict::give_up);
  }
  review();
  return true;
}

std::optional<Fetcher::Need> Fetcher::need_of(Job job) const {
  Need need{{.client = context_.self}};
  if (job == Job::gap) {
    const auto gap = delivery_.gap();
    if (!gap) return std::nullopt;
    need.request.from = gap->first;
    need.request.count = page_of(*gap);
  } else if (job == Job::application) {
    if (!wanted_) return std::nullopt;
    need.request = {wanted_->first, wanted_query_, context_.self, 0, page_of(*wanted_)};
    if (surveying_) need.request = {survey_->final_to(), Query::entries, context_.self};
  } else if (job == Job::orphans) {
    const auto from = receipts_.search_from();
    if (!from || *from >= tip_.position) return std::nullopt;
    need.request = {*from, Query::outcomes, context_.self};
    if (!receipts_.has_orphans()) need.request.count = Request::kPlacesOnly;
  } else {
    const auto doubt = receipts_.doubt();
    if (!doubt) return std::nullopt;
    return Need{{doubt->position, Query::outcomes, context_.self, 0, Request::kPlacesOnly}, doubt->seats};
  }
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) {
    const bool reachable = !tip_.known() || contains(tip_.view, context_.plan.computers[seat]);
    if (reachable || seat == context_.seat) need.servers |= seat_bit(seat);
  }
  return need;
}

Nanos Fetcher::due(Job job) const {
  const Nanos rests_until = hunts_[static_cast<std::size_t>(job)].rests_until;
  if (job != Job::doubt) return need_of(job) ? rests_until : kNever;
  // Announcements raise doubts without waking the node, so it looks whenever a receipt has waited this long.
  if (receipts_.empty()) return kNever;
  // Old doubts do not each wait anew, or a few would outlast the time before a stop.
  const auto doubt = receipts_.doubt();
  const Nanos since = std::min(receipts_.waiting_since(), doubt ? doubt->placed : kNever);
  return std::max(rests_until, since + 4 * context_.timing.sync_period);
}

// For the next frame of an answer. Outside a gap it waits behind all data.
Nanos Fetcher::patience(Job job) const {
  return job == Job::gap ? std::max(context_.timing.retry, 24 * context_.timing.frame)
                         : context_.timing.exclusion;
}

void Fetcher::review() {
  if (asked_ && (!need_of(asked_->job) || (asked_->job != Job::gap && due(Job::gap) <= context_.now)))
    drop_request();
  Nanos at = asked_ ? asked_->until : kNever;
  for (const Job job : {Job::gap, Job::orphans, Job::doubt, Job::application}) {
    if (!asked_ || (job == Job::gap && asked_->job != job)) at = std::min(at, due(job));
  }
  context_.timers.set(Timer::fetch, std::max(at, context_.now));
}

void Fetcher::wind_down() {
  winding_down_ = true;
  if (asked_ && asked_->request.query == Query::outcomes) drop_request();
  review();
}

void Fetcher::on_timer() {
  if (asked_ && asked_->until <= context_.now) {
    // Silence says nothing of what that disk holds, but the next computer may be easier to reach.
    server_ = static_cast<Seat>((asked_->request.server + 1) % context_.plan.seats());
    silent_ |= seat_bit(asked_->request.server);
    // The rest may be beyond a cut, and those that lacked it may have been refilled meanwhile.
    Hunt& hunt = hunt_of(asked_->job);
    const auto need = need_of(asked_->job);
    if (need && (need->servers & ~hunt.lacking & ~silent_) == 0) hunt.lacking = 0;
    if (asked_->job == Job::doubt) hunt_of(Job::doubt).rests_until = context_.now + context_.timing.exclusion;
    // Its own disk takes every page that it overhears.
    if (asked_->job == Job::gap && own_disk_ != nullptr)
      hunt_of(Job::gap).lacking &= ~seat_bit(context_.seat);
    drop_request();
  }
  for (const Job job : {Job::gap, Job::orphans, Job::doubt, Job::application}) {
    if (asked_ || due(job) > context_.now) continue;
    if (const auto need = need_of(job)) {
      ask(job, *need);
      break;
    }
    hunt_of(job).rests_until = context_.now + 4 * context_.timing.sync_period;
  }
  review();
}

void Fetcher::ask(Job job, Need need) {
  Hunt& hunt = hunt_of(job);
  Request& request = need.request;
  if (hunt.from != request.from) hunt = {.from = request.from};
  const auto untried = static_cast<SeatSet>(need.servers & ~hunt.lacking);
  if (job == Job::application && !surveying_ && request.count == 0) return move_application_to(kEndOfLog);
  if (untried == 0) return on_nobody_has_it(job);
  if (own_disk_ != nullptr && (untried & seat_bit(context_.seat)) != 0) {
    request.server = context_.seat;
    // A long replay from its own disk must leave time for the bus.
    if (job == Job::application) hunt.rests_until = context_.now + context_.timing.frame;
    return read_own_disk(job, request);
  }
  // Members that share a gap ask the same computer, and share its answer.
  if (server_ == kNoSeat) server_ = tip_.leader;
  const auto likely = static_cast<SeatSet>((untried & ~silent_) != 0 ? untried & ~silent_ : untried);
  while ((likely & seat_bit(server_)) == 0)
    server_ = static_cast<Seat>((server_ + 1) % context_.plan.seats());
  request.server = server_;
  const bool prompt = job == Job::gap || (request.query == Query::outcomes && winding_down_);
  asked_ = {request, context_.now + patience(job), job, prompt};
  if (job != Job::gap) {
    for (ParcelReceiver& receiver : receivers_) receiver.reset();
  }
  transmitter_.want({Kind::fetch}, request.frame(context_.plan, prompt ? Kind::catch_up : Kind::fetch), {});
  if (job == Job::orphans) context_.marks.hit(Mark::outcome_query);
}

// Not inlined, or a sensor too would keep room for the page on its call stack.
[[gnu::noinline]] void Fetcher::read_own_disk(Job job, const Request& request) {
  on_page(job, request, own_disk_->answer(request));
}

void Fetcher::drop_request() {
  transmitter_.cancel(Tag{Kind::fetch});
  if (asked_ && asked_->job == Job::gap && !delivery_.gap()) server_ = kNoSeat;
  asked_.reset();
}

// Requests outrank answers, so members that all kept asking would leave no room for one.
void Fetcher::on_other_request(const Request& other, BusId bus) {
  Request& own = asked_->request;
  const bool may_have_it =
      other.server < context_.plan.seats() && (hunt_of(Job::gap).lacking & seat_bit(other.server)) == 0;
  if (other.query == own.query && other.from == own.from && may_have_it) {
    transmitter_.cancel(Tag{Kind::fetch}, bus_bit(bus));
    server_ = own.server = other.server;
  }
  asked_->until = context_.now + patience(Job::gap);
  review();
}

// Any computer's page may fill a gap: one that answers late, or answers another member. The lower seat's wins
// the bus.
bool Fetcher::follows(const Header& header, const can::Event& event) {
  Seat& followed = followed_[event.bus];
  const bool overhears =
      asked_->job == Job::gap && (!receivers_[event.bus].busy() || header.owner < followed);
  if ((header.owner == asked_->request.server || overhears) &&
      begins_parcel(context_.plan, header, event.frame))
    followed = header.owner;
  return header.owner == followed;
}

void Fetcher::on_frame(const Header& header, const can::Event& event) {
  if (asked_ && event.kind == can::EventKind::sent && !is_parcel_kind(header.kind)) {
    asked_->until = context_.now + patience(asked_->job);
    return review();
  }
  if (asked_ && asked_->job == Job::gap && header.kind == Kind::catch_up)
    return on_other_request(Request::read(header, event.frame), event.bus);
  if (!asked_ || header.kind != (asked_->prompt ? Kind::recent : Kind::fetched)) return;
  const Asked asked = *asked_;
  ParcelReceiver& receiver = receivers_[event.bus];
  const bool fitted = follows(header, event) && receiver.add(context_.plan, header, event.frame);
  const bool from_server = header.owner == asked.request.server;
  // Its answer may be waiting behind another's, and asking a second computer would only lengthen that queue.
  if ((fitted && from_server) || (asked.job == Job::gap && header.owner < asked.request.server))
    asked_->until = context_.now + patience(asked.job);
  if (!fitted) return review();
  const auto parcel = receiver.take(context_.plan, header.owner);
  if (const auto page = parcel ? Page::read(context_.plan, *parcel) : std::nullopt) {
    if (asked.job == Job::gap && page->query == Query::entries)
      delivery_.take(page->from, page->held(), true);
    const bool answers = from_server && page->answers(asked.request);
    const auto gap = delivery_.gap();
    if (answers || (asked.job == Job::gap && (!gap || gap->first != asked.request.from))) drop_request();
    if (answers) on_page(asked.job, asked.request, *page);
  }
  review();
}

void Fetcher::on_page(Job job, const Request& request, const Page& page) {
  // If the page helps, the next request is for another position and begins a new hunt.
  Hunt& hunt = hunt_of(job);
  hunt.lacking |= seat_bit(request.server);
  on_heard(request.server);
  if (page.count == 0) hunt.nearest = std::min(hunt.nearest, page.next);
  if (job == Job::gap) {
    delivery_.take(page.from, page.held(), true);
  } else if (job == Job::orphans) {
    receipts_.on_outcomes(request.server, page);
  } else if (job == Job::doubt) {
    receipts_.on_synced(request.server, page.synced);
  } else if (surveying_) {
    if (const auto verdict = survey_->on_answer(request.server, page, wanted_->first)) on_verdict(*verdict);
  } else {
    hand_over(page);
  }
}

void Fetcher::hand_over(const Page& page) {
  const bool dense = page.query == Query::entries;
  if (!wanted_ || (dense && page.count == 0)) return;
  const std::size_t count = dense ? std::min<std::size_t>(page.count, page_of(*wanted_)) : page.count;
  for (std::size_t i = 0; i < count; ++i)
    context_.ports.listener.on_fetched(dense ? page.from + i : page.positions[i], page.entries[i]);
  move_application_to(page.next);
}

void Fetcher::move_application_to(Position position) {
  if (!wanted_) return;
  wanted_->first = std::min(position, wanted_->end);
  if (position < wanted_->end) return;
  surveying_ = survey_ && survey_->final_to() < wanted_->end;
  if (surveying_) return;
  wanted_.reset();
  context_.ports.listener.on_fetch_done();
}

void Fetcher::on_verdict(Survey::Verdict verdict) {
  using enum Survey::Verdict;
  const Position final_to = survey_->final_to();
  Hunt& hunt = hunt_of(Job::application);
  hunt = {.from = final_to};
  if (verdict == wait) hunt.rests_until = context_.now + context_.timing.sync_period / 2;
  surveying_ = verdict == go_on || verdict == wait;
  if (verdict == give_up) {
    survey_.reset();
    context_.ports.listener.on_provisional(final_to);
  }
  move_application_to(std::max(wanted_->first, final_to));
}

void Fetcher::on_nobody_has_it(Job job) {
  Hunt& hunt = hunt_of(job);
  const int lacking = std::popcount(std::exchange(hunt.lacking, 0));
  const int laps = std::min(++hunt.laps, kMostLaps);
  if (job == Job::application && survey_)
    return on_verdict(surveying_ ? survey_->end_lap(wanted_->first) : Survey::Verdict::go_on);
  if (job == Job::application && wanted_query_ == Query::entries) return move_application_to(hunt.nearest);
  const Nanos pause = job == Job::gap ? context_.timing.round : context_.timing.retry * laps;
  // An orphan waits for the disks, and questions about it must leave the bus to their refill.
  const Nanos least = job == Job::orphans ? 2 * context_.timing.sync_period : Nanos{};
  hunt.rests_until = context_.now + std::max(pause * laps, least);
  if (hunt.laps < kMostLaps) return;
  // In the present era a computer that is out of reach may hold it, and the others will then be refilled.
  const bool patient = hunt.from >= era_base(tip_.id.era) && hunt.laps < kMostLaps * kMostLaps;
  if (job == Job::orphans && lacking >= (patient ? context_.plan.seats() : context_.plan.majority()))
    receipts_.give_up_orphans();
  if (job == Job::doubt) receipts_.give_up_doubt();
  if (job == Job::application) move_application_to(kEndOfLog);
}

}  // namespace kestrel::protocol::core
