#include "protocol/core/services/detector.hpp"

#include "protocol/core/codec/group_frames.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr Tag tag_of(Kind kind, NodeId node, BusId bus) {
  return {kind, static_cast<std::uint16_t>(2 * node + bus)};
}

}  // namespace

Detector::Detector(Context& context, const Tip& tip, const Lines& lines, const VehicleClock& clock,
                   Transmitter& transmitter, Arena& arena)
    : context_(context),
      tip_(tip),
      lines_(lines),
      clock_(clock),
      transmitter_(transmitter),
      members_(arena.take<Member>(context.plan.nodes)) {}

void Detector::on_message(NodeId node, Nanos at, BusSet first_hand, Nanos alive) {
  Member& member = members_[node];
  member.spoke = at;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (has_bus(first_hand, bus)) member.heard_on[bus] = std::max(member.heard_on[bus], alive);
  }
  on_heard(node, alive);
}

// One in the same form as the last is a repeat, unless the one between may have gone unheard on this bus.
void Detector::on_life_sign(NodeId node, const can::Event& event, bool one_bus) {
  auto& seen = signs_[event.bus];
  if (contains(seen[event.frame.remote], node)) return;
  seen[event.frame.remote] |= only(node);
  seen[!event.frame.remote] &= ~only(node);
  for (NodeSet& nodes : signs_[other_bus(event.bus)]) nodes &= one_bus ? ~only(node) : ~NodeSet{0};
  on_message(node, event.at, one_bus ? kBothBuses : bus_bit(event.bus), event.at);
}

// A leader that has lost the lead has probably failed. Polling it early costs two frames, and leaves time for
// whatever else goes wrong.
Nanos Detector::expiry(const Member& member, Nanos heard) const {
  const Timing& timing = context_.timing;
  const bool suspect = heard < member.deposed + timing.round_period;
  return std::min(heard + timing.life_sign, suspect ? member.deposed + timing.life_sign * 3 / 5 : kNever);
}

void Detector::on_voter(Seat seat, const can::Event& event) {
  const NodeId node = context_.plan.computers[seat];
  members_[node].heard_on[event.bus] = event.at;
  on_heard(node, event.at);
}

void Detector::start() {
  for (Member& member : members_) member.heard = context_.now;
}

void Detector::on_heard(NodeId node, Nanos at) {
  Member& member = members_[node];
  member.heard = std::max(member.heard, at);
  if (contains(polled_, node) && context_.now < expiry(member, member.heard)) acquit(node);
}

void Detector::acquit(NodeId node) {
  members_[node].begin_anew();
  unproved_ &= ~only(node);
  polled_ &= ~only(node);
  condemned_ &= ~only(node);
  for (BusId bus = 0; bus < kBusCount; ++bus) transmitter_.cancel(tag_of(Kind::poll, node, bus));
  context_.timers.set_by(Timer::poll, std::max(poll_at(node), context_.now));
}

// It stands while the polls that would renew it are under way, so that no batch goes without it meanwhile.
void Detector::review_verdict(NodeId node) {
  Member& member = members_[node];
  if (context_.now - member.condemned > 3 * context_.timing.round_period) return acquit(node);
  if (member.polled == member.condemned) member.begin_anew();
}

// A newcomer may have failed since its request.
void Detector::on_view(NodeSet newcomers, int lead) {
  const Plan& plan = context_.plan;
  for_each_node(polled_ & ~tip_.view, [&](NodeId node) { acquit(node); });
  for_each_node(newcomers, [&](NodeId node) {
    for (auto& seen : signs_) seen = {seen[0] & ~only(node), seen[1] & ~only(node)};
    Member& member = members_[node];
    const Nanos heard = std::max(member.requested, context_.now - plan.timing.life_sign);
    member = {.heard = heard, .spoke = member.spoke, .heard_on = {heard, heard}};
  });
  for (int back = 1; back <= std::min(lead, plan.seats() - 1); ++back)
    members_[plan.computers[(tip_.leader + plan.seats() - back) % plan.seats()]].deposed = context_.now;
  context_.timers.set(Timer::poll, context_.now);
}

int Detector::place() const {
  return context_.seat - tip_.leader + (context_.seat < tip_.leader ? context_.plan.seats() : 0);
}

// The leader polls first. Each of the others waits a little longer, in case the leader has failed too.
Nanos Detector::wait() const {
  return place() == 0 ? Nanos{0} : context_.timing.overdue / 2 + place() * context_.timing.frame;
}

Nanos Detector::poll_at(NodeId node) const {
  const Timing& timing = context_.timing;
  const Member& member = members_[node];
  const bool follows = context_.seat != tip_.leader;
  // What a follower hears only through bridges, it leaves to the leader.
  const Nanos first_hand = std::max(member.heard_on[0], member.heard_on[1]);
  if (follows && member.heard - first_hand > timing.life_sign) return kNever;
  if (follows && context_.now - member.heard > 2 * timing.life_sign) return kNever;
  // A verdict must be renewed, since the node may have been beyond a cut that has healed.
  if (contains(condemned_, node)) return member.condemned + 2 * timing.round_period;
  return std::max(expiry(member, member.heard) + timing.overdue, member.polled + timing.hold) + wait();
}

Nanos Detector::soonest_poll() const {
  Nanos first = kNever;
  for_each_node(tip_.view & ~only(context_.self),
                [&](NodeId node) { first = std::min(first, expiry(members_[node], members_[node].heard)); });
  return std::max(context_.timers.at(Timer::poll),
                  std::min(first + context_.timing.overdue + wait(), kNever));
}

Nanos Detector::heard_a_member() const {
  Nanos latest = kLongAgo;
  for_each_node(tip_.view, [&](NodeId node) {
    const Member& member = members_[node];
    if (member.spoke > member.requested) latest = std::max(latest, member.spoke);
  });
  return latest;
}

bool Detector::hears_the_group() const {
  const Timing& timing = context_.timing;
  int overdue = 0;
  for_each_node(tip_.view & ~only(context_.self), [&](NodeId node) {
    overdue += context_.now - members_[node].heard >= timing.life_sign + timing.overdue;
  });
  return overdue <= std::max(context_.plan.crashes, context_.plan.majority());
}

// In a stalled round every voter speaks this often.
bool Detector::hears_a_majority() const { return majority_spoke(context_.now - 4 * context_.timing.hold); }

bool Detector::majority_spoke(Nanos since) const {
  int active = 0;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat)
    active += seat == context_.seat || active_[seat] > since;
  return active >= context_.plan.majority();
}

void Detector::on_timer(Nanos not_before, Nanos held_until) {
  not_before = std::max(not_before, listens_until_);
  if (not_before > context_.now) return context_.timers.set(Timer::poll, not_before);
  Nanos next = context_.now + context_.timing.life_sign;
  for_each_node(tip_.view & ~only(context_.self), [&](NodeId node) {
    Nanos at = poll_at(node);
    // A life-sign that was held back gets its chance, but round after round must not put the poll off.
    if (at != kNever) at = std::clamp(held_until, at, at + context_.timing.overdue);
    if (at <= context_.now) {
      if (contains(condemned_, node)) review_verdict(node);
      polled_ |= only(node);
      for (BusId bus = 0; bus < kBusCount; ++bus) poll(node, bus);
      at = poll_at(node);
    }
    next = std::min(next, at > context_.now ? at : context_.now + context_.timing.overdue);
  });
  context_.timers.set(Timer::poll, next);
}

// A poll that every living node sends at once is acknowledged by none, so the followers stand back in turn.
void Detector::on_send_failed(const can::Event& event) {
  if (place() == 0 || context_.plan.ids[event.frame.base_id()].kind != Kind::poll) return;
  transmitter_.cancel(Kind::poll);
  listens_until_ = context_.now + place() * context_.timing.frame;
  context_.timers.set(Timer::poll, listens_until_);
}

void Detector::poll(NodeId node, BusId bus) {
  const Tag tag = tag_of(Kind::poll, node, bus);
  if (lines_.down(bus) || transmitter_.pending(tag)) return;
  // While it waits for a bus that seems to work, further polls here show whether that one does.
  if (members_[node].polls[bus] >= polls_needed(bus) && !lines_.keeps_up(other_bus(bus)) &&
      has_bus(buses_to_poll(members_[node]), other_bus(bus)))
    return;
  transmitter_.want(tag, make_frame(context_.plan, {Kind::poll, node}),
                    {.expires = context_.now + context_.timing.round_period, .buses = bus_bit(bus)});
}

// Among many errors a healthy node may be backing off, or error-passive and passed by less urgent frames.
int Detector::polls_needed(BusId bus) const {
  return (context_.plan.omissions + 2) + (lines_.noisy(bus) ? 2 : 0);
}

bool Detector::heard_only_on(const Member& member, BusId bus) const {
  return member.heard_on[bus] - member.heard_on[other_bus(bus)] > context_.timing.life_sign / 4;
}

// A node that was last heard on one bus alone may have no other, so a burst there is waited out. If others
// too depend on that bus, the burst was an outage, which leaves time to wait for its backlog as well.
BusSet Detector::buses_to_poll(const Member& member) const {
  const BusId last = member.heard_on[1] > member.heard_on[0] ? 1 : 0;
  const bool only_there = heard_only_on(member, last);
  int dependants = 0;
  if (only_there && lines_.recovering(last))
    for_each_node(tip_.view, [&](NodeId node) { dependants += heard_only_on(members_[node], last) ? 1 : 0; });
  const bool waits = only_there && (lines_.bursting(last) || dependants > 1) &&
                     context_.now - member.heard < 2 * context_.timing.life_sign;
  return lines_.trusted() |
         (waits || (only_there && !lines_.down(last) && lines_.keeps_up(last)) ? bus_bit(last) : 0);
}

void Detector::on_poll(NodeId node, const can::Event& event) {
  const Timing& timing = context_.timing;
  Member& member = members_[node];
  if (node == context_.self || !contains(tip_.view, node) || context_.stale()) return;
  if (event.at < expiry(member, member.heard)) {
    // The poller has missed a frame of it. If the node is alive and has this bus, its reply goes first.
    const Nanos heard = std::ranges::max(member.heard_on);
    if (event.at >= expiry(member, heard) || !clock_.sound()) return;
    const Vouch vouch{static_cast<std::uint32_t>(clock_.at(heard) / Vouch::step(timing)), node};
    context_.marks.hit(Mark::vouch);
    return transmitter_.want(
        tag_of(Kind::vouch, node, event.bus),
        make_frame(context_.plan, {Kind::vouch, 0, static_cast<std::uint32_t>(encode(vouch)), true}),
        {.expires = context_.now + timing.round_period, .buses = bus_bit(event.bus), .held = false});
  }
  if (event.at - std::exchange(member.polled, event.at) > 2 * timing.round_period) member.begin_anew();
  polled_ |= only(node);
  member.accused = std::min(member.accused, event.at);
  transmitter_.cancel(tag_of(Kind::poll, node, event.bus));
  // After a stall it may be on the small side of a cut again, and a removal that it proposed there could bind
  // the others. So the last two polls count only once it has heard a majority since the first.
  const bool waits = context_.now < wary_until_ && member.polls[event.bus] + 2 >= polls_needed(event.bus) &&
                     decided_ < member.accused && !majority_spoke(member.accused);
  unproved_ = waits ? unproved_ | only(node) : unproved_ & ~only(node);
  if (waits) return;
  member.polls[event.bus] = static_cast<std::uint8_t>(std::min(member.polls[event.bus] + 1, 0xFF));
  const BusSet buses = buses_to_poll(member);
  bool enough = true;
  for (BusId bus = 0; bus < kBusCount; ++bus)
    enough &= !has_bus(buses, bus) || member.polls[bus] >= std::min(polls_needed(bus), 0xFF);
  if (enough) {
    condemned_ |= only(node);
    member.condemned = event.at;
    for (BusId bus = 0; bus < kBusCount; ++bus) transmitter_.cancel(tag_of(Kind::poll, node, bus));
  } else if (event.kind == can::EventKind::sent) {
    poll(node, event.bus);
  }
}

void Detector::on_vouch(const Header& header, const can::Event& event) {
  const auto vouch = decode<Vouch>(header.fields);
  if (vouch.node >= context_.plan.nodes) return;
  transmitter_.cancel(tag_of(Kind::vouch, vouch.node, event.bus));
  const Nanos step = Vouch::step(context_.timing);
  const Nanos now = clock_.at(event.at);
  const Nanos heard =
      latest_with((now + context_.timing.clock_error) / step, vouch.stamp, Vouch::kStampBits) * step;
  on_heard(vouch.node, event.at - std::max(now - heard, Nanos{0}));
}

NodeSet Detector::alive(NodeSet nodes) const {
  NodeSet found = 0;
  for_each_node(nodes, [&](NodeId node) {
    const Member& member = members_[node];
    const Nanos heard = std::max(member.heard_on[0], member.heard_on[1]);
    if (context_.now < expiry(member, heard)) found |= only(node);
  });
  return found;
}

}  // namespace kestrel::protocol::core
