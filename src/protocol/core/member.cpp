#include "protocol/core/member.hpp"

#include "protocol/core/group/founder.hpp"

namespace kestrel::protocol::core {

Member::Member(Follower& node, Arena& arena)
    : pages(node.context, arena),
      joiner(node.context, node.line, node.transmitter, arena,
             node.context.seat == kNoSeat ? pages.buffers_at() : arena.used()),
      rinse(node.context, node.line, node.transmitter),
      fetcher(node.context, node.frontier, node.transmitter, node.receipts, arena),
      life_signs(node.context, node.transmitter),
      node_(node) {}

void Member::on_event(const can::Event& event) {
  if (babble_watch_.shows_babble(context_, node_.line, node_.transmitter, event)) rinse.begin();
  if (event.kind == can::EventKind::flushed) life_signs.on_resumed();
  if (event.kind != can::EventKind::overrun) return;
  joiner.on_overrun();
  rinse.begin();  // a babbled frame may be among those that it lost
}

[[gnu::noinline]] ByteSpan Member::on_page_part(Decoded what, const can::Event& event) {
  if (is_ask(what.kind)) context_.asked_at = event.at;
  watch_refill(context_, what.kind, event);
  if ((fetcher.idle() || !node_.has_log()) && context_.seat == kNoSeat) return {};
  if (is_ask(what.kind)) {
    fetcher.on_ask(event);
    return {};
  }
  fetcher.on_part(what, event.at);
  const auto bytes = pages.on_frame(what, event.frame, event.payload);
  if (!bytes) return {};
  fetcher.on_page(what.owner, Page(context_.plan, *bytes));
  return *bytes;
}

// A founding of an era that it has outlived, or in the middle of a snapshot, is a babbler's.
Member::Founding Member::on_founding(const can::Event& event) {
  const Era era = founded_by(context_.plan, event.frame).value_or(0);
  if (era == 0) {
    node_.guard.on_supplanted();
    if (!node_.guard.expects_other_founding(context_.timing, event.at)) return {};
    joiner.on_other_founding(event.at);
    return {Ruling::lose};
  }
  const Era own = node_.machine.era();
  if (era == own || (node_.trusted() && era < own) || joiner.collecting()) return {};
  if (node_.quorum.has_founders()) node_.guard.on_proved();  // its own seal has only 16 bits
  return {Ruling::lose, era};
}

void Member::on_step(const Heard& heard) {
  if (heard.step.taken) read_index_.on_taken(node_.chain, heard.event.at);
  if (heard.what.kind == Kind::disk) fetcher.accept_safe();
  if (heard.carries && heard.what.is(Format::carry)) life_signs.on_carry();
  if (heard.stewards != 0) fetcher.start_over(heard.stewards);
  if (heard.ends_beat) life_signs.on_beat();
}

void Member::on_log(Position safe) {
  joiner.reset();
  node_.frontier.learn({node_.machine.first_position(), safe});
  fetcher.start_over(kAllSeats);
  read_index_.on_log();
  draw_nonce();
}

void Member::on_log_lost() {
  if (node_.is_member()) give_up_membership();
  node_.membership.on_log_lost();
  node_.transmitter.cancel_data();
  for (const Kind kind : {Kind::life, Kind::member}) node_.transmitter.cancel(kind);
}

Position Member::deliver(Position first, std::span<const Entry> entries) {
  Position admission = kNoPosition;
  std::size_t from = 0;
  const auto pass_on = [&](std::size_t end) {
    if (node_.is_member() && end > from)
      context_.ports.listener.on_deliver(first + from, entries.subspan(from, end - from));
  };
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    if (!entry.is_view()) {
      if (node_.is_member() && context_.plan.streams[entry.stream].sender == context_.self)
        node_.receipts.on_ordered(Receipts::kLive, first + i, entry);
      continue;
    }
    if (const SeatSet changed = context_.plan.seats_in(node_.view ^ entry.members()))
      fetcher.start_over(changed);
    if (!node_.is_member()) elders_ = node_.view;
    node_.set_view(entry.members());
    const Membership::Change change =
        node_.membership.on_view(first + i, contains(node_.view, context_.self), is_listed());
    if (change == Membership::Change::removed) {
      pass_on(i);
      context_.marks.hit(Mark::removal);
      node_.receipts.on_removed(Receipts::kLive);
      end_membership();
    } else if (change == Membership::Change::admitted) {
      from = i;
      node_.testimony.forget();
      context_.marks.hit(Mark::rejoin);
      admission = first + i;
    }
  }
  pass_on(entries.size());
  return admission;
}

// Nothing that it has offered may be sent once it is back, so every mailbox is emptied.
void Member::end_membership(bool removed) {
  node_.membership.step_down(removed);
  draw_nonce();
  node_.outbox.clear(Refusal::excluded, true);
  node_.transmitter.cancel_data();
  rinse.begin();
}

void Member::give_up_membership() {
  node_.receipts.move_search(Receipts::kLive, node_.chain.given());
  end_membership(false);
}

void Member::withdraw_request() {
  node_.membership.withdraw();
  draw_nonce();
}

bool Member::is_lost_in_jam() const {
  const Nanos astray = node_.astray_since();
  return astray != kNever && node_.is_member() &&
         node_.line.last_jam(context_.now) >= astray + context_.timing.stall;
}

void Member::wind_up(bool is_spared) {
  if (node_.is_member() && !owes_outcomes() && is_spared) end_membership();
  if (!node_.membership.owes_excluded() || node_.has_log() || !node_.quorum.era_is_over()) return;
  // The next era may take longer than the application may hold a view with a failed node. Until then, only
  // computers show that they are alive.
  const NodeSet others = node_.view & ~only(context_.self);
  if (node_.quorum.waits_for_one_of(node_.view_seats) ||
      std::popcount(others) > std::popcount(context_.plan.seats_in(others)))
    node_.receipts.give_up();
}

// A node that is leaving reports that it is out only after its last outcome, and then says goodbye.
void Member::tell_excluded() {
  Membership& membership = node_.membership;
  if (!membership.owes_excluded() || (membership.leaves() && !has_wound_up())) return;
  membership.on_told();
  context_.ports.listener.on_excluded();
}

// Of a leaver. Returns when to call again.
Nanos Member::tell_left(bool is_spared) {
  Membership& membership = node_.membership;
  if (!has_wound_up()) return membership.winds_up_at();
  const bool out = !node_.has_log() || (!membership.belongs() && !contains(node_.view, context_.self));
  if (out && !membership.owes_excluded() && is_spared && membership.intent() != Membership::Intent::left) {
    membership.intend(Membership::Intent::left);
    context_.ports.listener.on_left();
  }
  return kNever;
}

// Somebody must be left to acknowledge it. For a carry's heir, a computer that is still a member is.
bool Member::may_share_rinse(bool has_vote) const {
  if (!has_vote) return node_.trusted() || joiner.collecting();
  return !node_.is_member() && node_.stall.moved_at() > node_.line.last_cut_off() &&
         context_.plan.seats_in(node_.view & node_.machine.roster().staying() & ~only(context_.self)) != 0;
}

void Member::poll_life_sign() {
  const Outbox& outbox = node_.outbox;
  const bool called = node_.membership.belongs() && node_.is_called() &&
                      (!outbox.riding() || node_.holds_data() || context_.now >= node_.hushed_from());
  const bool warns = node_.is_member() && outbox.warning() &&
                     !node_.age.follows_standstill(node_.stall.moved_at(), context_.now);
  life_signs.poll(called, warns ? &*outbox.warning() : nullptr, node_.machine.term(),
                  node_.chain.confirmed());
}

void Member::speak_for_itself(Consent consent) {
  using enum Membership::Word;
  Transmitter& transmitter = node_.transmitter;
  const NodeId self = context_.self;
  const std::uint32_t id = context_.plan.id(Kind::member, self);
  const Membership::Word word =
      node_.membership.belongs()
          ? nothing
          : node_.membership.word(is_listed(), contains(node_.machine.roster().staying(), self));
  if (word == outsider && consent.steward)
    return transmitter.want(Kind::member, kSteward.frame(id, node_.machine.term()));
  if (word == goodbye) return transmitter.want(Kind::member, kGoodbye.frame(id, nonce_));
  if (word == join && is_in_step() && rinse.done() && node_.clock.ready() && consent.join)
    return transmitter.want(Kind::member, node_.machine.request_to_join(self, nonce_));
  if (const auto time = node_.is_member() ? node_.pulses.poll() : std::nullopt)
    return transmitter.want(Kind::member, kPulse.frame(id, *time));
  transmitter.cancel(Kind::member);
}

Nanos Member::want(Consent consent) {
  const Membership& membership = node_.membership;
  // Under another plan its frames might be data.
  if (!rinse.done() && consent.rinse && (node_.guard.is_proved() || joiner.shares_plan()) &&
      (node_.is_member() || (!membership.leaves() && !rinse.gives_way(node_.has_log()))))
    rinse.poll(may_share_rinse(consent.has_vote), context_.now >= node_.hushed_from());
  if (life_signs.mustered()) life_signs.answer(membership.belongs() && !node_.chain.hopeless());
  Nanos next = kNever;
  if (node_.has_log()) {
    poll_life_sign();
    speak_for_itself(consent);
    if (node_.pulses.due_at() > context_.now) next = node_.pulses.due_at();
  } else {
    next = joiner.poll();
  }
  if (node_.trusted() && !fetcher.idle())
    next = std::min(next, fetcher.poll(node_.disk_seats(), node_.chain.given(), membership.seen_removed(),
                                       read_index_.is_given(node_.chain)));
  tell_excluded();
  return membership.leaves() ? std::min(next, tell_left(consent.leave)) : next;
}

void Member::submit(Nanos since, StreamId stream, Serial serial, ByteSpan data) {
  VehicleTime then = node_.clock.read(context_.now);
  then.now -= context_.now - since;
  node_.outbox.submit(stream, serial, data, since, then);
}

bool Member::fetch(Query query, Range range) {
  if (!fetcher.fetch(query, range)) return false;
  read_index_.begin(context_.now);
  return true;
}

void Member::stop() {
  const Membership& membership = node_.membership;
  node_.outbox.clear(Refusal::not_member, true);
  // In a group that stands still it has kept its place only in case the others came back.
  const bool out =
      membership.owes_excluded() || (node_.is_member() && !node_.receipts.empty() &&
                                     context_.now > node_.stall.moved_at() + context_.timing.lonely);
  if (out && !membership.leaves()) context_.ports.listener.on_excluded();
  node_.receipts.give_up();
  if (out && membership.leaves()) context_.ports.listener.on_excluded();
}

Status Member::status() const {
  const bool member = node_.is_member();
  return {.member = member,
          .settled = !owes_outcomes() && !fetcher.fetching(),
          .view = member ? node_.view : 0,
          .term = member ? node_.machine.era() : 0};
}

}  // namespace kestrel::protocol::core
