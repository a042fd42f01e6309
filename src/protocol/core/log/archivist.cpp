#include "protocol/core/log/archivist.hpp"

namespace kestrel::protocol::core {

Archivist::Archivist(Follower& node, Member& member, const Vote& vote, const Founder& founder, Arena& arena)
    : journal(node.context, node.frontier, node.transmitter),
      servers(node.context, node.transmitter, arena),
      mender(node.context, node.frontier, node.transmitter),
      scribe(node.context, node.chain, node.membership, node.frontier, journal, mender),
      refiller(node.context, node.frontier, node.transmitter, servers.refill(), arena),
      node_(node),
      member_(member),
      vote_(vote),
      founder_(founder),
      closer_(node.context, node.frontier, node.transmitter, journal.witness, arena),
      own_reader_(node.context, member.fetcher) {}

void Archivist::on_synced(bool ok) {
  journal.on_synced(ok, confirmed_end());
  refiller.on_synced(ok);
  if (node_.is_member()) journal.witness.begin_at(node_.machine.position());
}

void Archivist::note_kin(Decoded what, const can::Event& event) {
  const bool names_seat = what.kind == Kind::vouch || what.kind == Kind::beat || what.kind == Kind::carry;
  if ((names_seat && event.at == node_.veiled_at) || what.is(Format::hello)) {
    refiller.on_heard(seat_bit(what.owner));
    kin_.on_shown(context_.plan, context_.seat, what.owner, event.at);
  } else if (names_seat && event.at > node_.stall.moved_at() + context_.timing.stall) {
    refiller.on_heard(seat_bit(what.owner));
    // It cannot check that frame, but no group with another plan can have begun yet.
    if (event.at < copies_until()) kin_.on_shown(context_.plan, context_.seat, what.owner, event.at);
  } else if (what.is(Format::anchor) || what.is(Format::banner)) {
    if (kHead.fits(event.frame, context_.plan.fingerprint) && !member_.joiner.has_met_another_plan())
      kin_.on_group(event.at);
  } else if (is_ask(what.kind) && (event.at == node_.veiled_at || event.at < copies_until())) {  // likewise
    for_each_node(context_.plan.seats_in(only(what.owner)),
                  [&](Seat seat) { kin_.on_shown(context_.plan, context_.seat, seat, event.at); });
  }
}

void Archivist::note_founder(Decoded what) {
  const KindRow::Owner owner = look_up<&KindRow::owner>(what.kind);
  if (what.kind == Kind::data || what.is(Format::foreign)) return;
  if (owner == KindRow::Owner::each_seat) journal.witness.on_heard(seat_bit(what.owner));
  if (owner == KindRow::Owner::each_node) journal.witness.on_heard(context_.plan.seats_in(only(what.owner)));
}

// A holder sends nothing until it knows that a majority has its plan.
bool Archivist::is_banner_owed(const can::Event& event) const {
  if (event.frame.size() != 8 || Ask::read(event.frame).query != Query::report) return false;
  const SeatSet holders = refiller.holders() & ~seat_bit(context_.seat);
  if (event.at > context_.budget.last_part() + 3 * context_.timing.frame)
    return (holders & ~node_.disk_seats()) != 0;
  return holders != 0 && (refiller.holders() & node_.disk_seats()) == 0;
}

void Archivist::on_ask(Decoded what, const can::Event& event) {
  if (event.frame.size() != 8) return;
  const Ask ask = Ask::read(event.frame);
  // Its plan may be the wrong one, and its replies would pass for someone's data.
  if (ask.query != Query::refill && ask.query != Query::report && node_.machine.era() == 0 &&
      event.at >= copies_until())
    return;
  if (!refiller.on_ask(what, event.frame, group())) return;
  closer_.on_ask(ask);
  servers.on_ask(what, ask);
}

[[gnu::noinline]] void Archivist::on_page(Seat seat, ByteSpan bytes) {
  const Page page(context_.plan, bytes);
  if (page.query == Query::holdings) {
    Listing listing;
    Page(page).read(listing, {});
    journal.hear_of(listing.era);
    if (refiller.on_list(seat, page, group())) journal.flush();
    return;
  }
  if (node_.has_log() && closer_.on_page(seat, page)) {
    journal.flush();
    refiller.on_closing();
  }
  if (page.query == Query::mend) scribe.on_page(seat, page, refiller);
}

[[gnu::noinline]] void Archivist::on_frame(Decoded what, const can::Event& event) {
  refiller.on_frame(event.frame);
  note_kin(what, event);
  if (journal.witness.listens()) note_founder(what);
  switch (what.kind) {
    case Kind::hello:
      refiller.on_hello(what.owner);
      if (what.is(Format::founding)) refiller.on_rejoin();
      return;
    case Kind::carry:
      if (what.is(Format::carry)) served_since_carry_ = 0;
      return;
    case Kind::disk:
      if (what.is(Format::written)) return scribe.on_written(event.frame);
      return journal.on_announcement(what.owner, event, node_.disk_seats());
    case Kind::anchor:
      refiller.on_rejoin();
      return journal.on_anchor(node_.machine.position(), confirmed_end());
    case Kind::snapshot:
      served_since_carry_ |= seat_bit(what.owner);
      return;
    case Kind::plea:
      if (what.is(Format::banner) || what.is(Format::challenge)) return;
      if (!what.is(Format::knock)) scribe.on_plea(what.owner);
      if (const SeatSet pleader = context_.plan.seats_in(only(what.owner)))
        refiller.on_plea(pleader, event.frame);
      return;
    case Kind::pressing_ask:
    case Kind::ask:
      return on_ask(what, event);
    case Kind::pressing_reply:
    case Kind::reply:
      if (what.kind == Kind::pressing_reply) mender.on_part(what.owner, event.at);
      refiller.on_part(what, event.frame);
      if (event.kind == can::EventKind::sent) servers.on_sent(what.kind, event.frame, lister());
      return;
    case Kind::refill:
      if (node_.line.last_idle() >= event.at) servers.on_spare_time();
      if (const auto chunk = refiller.on_chunk_frame(what.owner, event))
        scribe.on_page(what.owner, *chunk, refiller);
      return;
    default:
      return;
  }
}

void Archivist::on_step(const Heard& heard) {
  const Decoded what = heard.what;
  if (heard.stewards != 0) on_disks(heard.stewards, node_.disk_seats());
  if (!heard.step.taken) return;
  if (what.kind == Kind::data) refiller.on_frame(heard.event.frame);
  if (scribe.awaits_signs() &&
      (what.kind == Kind::data || what.is(Format::pulse) || (what.kind == Kind::life && !testifies(what))))
    scribe.on_sign_of(what.kind == Kind::data ? node_.chain.sender_at(node_.chain.length()) : what.owner,
                      members(), heard.event.at);
  if (node_.machine.heirs() != 0) heirs_until_ = heard.event.at;
}

void Archivist::on_count(const Heard& heard) {
  const Seat seat = heard.what.owner;
  if (heard.makes_checkpoint) journal.on_checkpoint(node_.checkpoint.position);
  if (heard.matched && scribe.awaits_signs() && (candid() & seat_bit(seat)) != 0)
    scribe.on_sign_of(context_.plan.computers[seat], members(), heard.event.at, true);
}

// It shows no plan, since a datagram may be old. Only the buses tell whether this computer may speak there.
bool Archivist::on_told(Range safe, Position end, Nanos until) {
  if (node_.has_log() || safe.first < node_.frontier.first()) return false;
  if (!told_end()) journal.hurry();
  node_.frontier.learn(safe);
  told_end_ = end;
  told_until_ = until;
  return true;
}

void Archivist::on_log(const Heard& heard) {
  const Machine& machine = node_.machine;
  if (heard.what.is(Format::founding)) {
    journal.witness.on_founding(machine.era(), founder_.present(), founder_.follows(heard.event.frame));
  } else {
    journal.witness.on_snapshot(machine.era(), machine.position(), journal.last_entry_era());
  }
  told_until_ = kLongAgo;
  journal.begin();
  journal.keep_commission();
  journal.hear_of(node_.machine.era());
  refiller.start_over({node_.disk_seats(), node_.machine.position()});
  closer_.start_over();
  scribe.on_new_log();
  scribe.hold_from(node_.machine.position());
}

[[gnu::noinline]] NodeSet Archivist::members_in_round() const {
  NodeSet found = 0;
  for_each_node(node_.chain.vouchers_for(node_.chain.cleared()) & candid() & ~seat_bit(context_.seat),
                [&](Seat seat) { found |= only(context_.plan.computers[seat]); });
  return found & node_.machine.roster().staying();
}

bool Archivist::on_entries(Position first, std::span<const Entry> entries) {
  const bool has_view = std::ranges::any_of(entries, &Entry::is_view);
  if (has_view) scribe.on_views(first, entries, node_.view, members_in_round());
  scribe.on_entries(first, entries);
  if (vote_.votes() && Growth::wanted_at(first) > journal.era()) [[unlikely]]
    grow_era(first);
  if (!has_view) return false;
  journal.witness.on_view();
  for (const Entry& entry : entries) {
    if (!entry.is_view() || context_.plan.seats_in(entry.members()) == node_.view_seats) continue;
    journal.hurry();
    const SeatSet changed = context_.plan.seats_in(entry.members()) ^ node_.view_seats;
    if ((changed & ~node_.view_seats) != 0) last_admission_ = first + (&entry - entries.data());
    on_disks(changed, (changed ^ node_.view_seats) | node_.steward_seats);
  }
  return true;
}

[[gnu::noinline]] void Archivist::grow_era(Position at) {
  const int disks = std::popcount<SeatSet>(node_.view_seats & ~journal.failing_disks());
  journal.record_era(growth_.number_at(context_.plan, at, disks, last_admission_));
}

[[gnu::noinline]] void Archivist::on_disks(SeatSet changed, SeatSet seats) {
  refiller.on_view(changed, {seats, node_.chain.given()});
  closer_.start_over();
}

Nanos Archivist::copies_until() const {
  const Nanos moved_at = node_.machine.era() == 0 ? kLongAgo : node_.stall.moved_at();
  return node_.guard.hushed_from(std::max(moved_at, kin_.majority_at()), node_.line.passive());
}

Lister Archivist::lister() const {
  const Position live_from =
      scribe.withholds() ? std::max(node_.frontier.safe(), node_.frontier.first()) : node_.chain.given();
  return {{node_.trusted() ? node_.machine.era() : 0, journal.failing(), refiller.heritage()},
          refiller.lost(),
          node_.trusted() ? live_from : kNoPosition,
          refiller.fresh(),
          refiller.away_from(),
          refiller.keeps_failing(),
          node_.trusted()
              ? node_.machine.era()
              : std::min(journal.last_entry_era(), node_.has_log() ? node_.machine.era() : ~Era{0}),
          &journal.witness};
}

[[gnu::noinline]] void Archivist::write_withheld() {
  if (node_.trusted())
    scribe.write_withheld(vote_.is_overdue(context_.timing, context_.now), is_disk_needed(), members());
}

// Proofs count on the mailbox that is kept for urgent frames, but there are none with fewer than three.
bool Archivist::lends_mailbox() const {
  return context_.policy.refill_mailboxes >= context_.plan.mailboxes && servers.refills() &&
         (context_.plan.mailboxes < 3 || (!node_.is_member() && !vote_.is_held()));
}

void Archivist::want(Timers& timers, bool snapshot_passes) {
  const bool mends = node_.has_log() && !(refiller.lost() && refiller.sprints());
  if (mends) timers.add(mender.poll(other_disks(), scribe.end(), is_disk_needed()));
  if (tells_what_is_written() && is_whole() && !scribe.withholds() && scribe.end() > told_written_)
      [[unlikely]] {
    told_written_ = scribe.end();
    node_.transmitter.want({Kind::disk, kWritten.size}, scribe.tell_written());
  }
  // One that is not hushed has a group, which is the usual and the quickest answer.
  const bool hushed = context_.now >= node_.hushed_from();
  const bool copies = (!hushed && node_.machine.era() != 0) || context_.now < copies_until();
  node_.transmitter.let_copy(copies);
  node_.transmitter.let_announce(copies && told_end());
  node_.transmitter.keep_mailbox(!lends_mailbox());
  if (copies && hushed) timers.add(copies_until());
  timers.add(context_.now < refiller.idle_until() ? refiller.idle_until() : refiller.poll(group(), copies));
  if (member_.fetcher.fetching() && node_.trusted()) [[unlikely]]
    timers.add(own_reader_.poll([this] { return lister(); }));
  if (refiller.finds_other_closings()) closer_.compare(group().seats);
  if (closer_.has_work() || context_.now >= closer_.jury_due()) [[unlikely]]
    timers.add(closer_.poll(group().seats));
  timers.add(closer_.jury_due());
  if (!node_.has_log() && founder_.hears_majority() && journal.witness.on_group_heard()) journal.flush();
  // No announcement is due before an era's first view.
  if (journal.witness.listens() && !is_marked()) [[unlikely]]
    journal.sync_mark();
  if (servers.have_work()) {
    const bool eager =
        refiller.makes_good_a_loss() && !(context_.policy.refill_awaits_snapshot && snapshot_passes);
    const Nanos part_at = servers.poll(copies, eager, refiller.withheld());
    servers.wait_for_lull() ? timers.add_lazy(part_at) : timers.add(part_at);
  }
  scrubber_.poll();
  // What it has not announced when it is switched off counts for nothing.
  if (node_.membership.refuses() && node_.frontier.safe() < node_.chain.given()) journal.hurry();
  if (!mends || !mender.starting()) timers.add(journal.poll(confirmed_end()));
}

Shortfall Archivist::shortfall() const {
  // One that is back from a cut takes itself for a member until its log has failed to move on.
  const bool current = node_.is_member() && node_.stall.moved_at() >= node_.quorum.since();
  Shortfall told = current ? refiller.shortfall() : at_least_one({0, refiller.least_left()});
  if (context_.ports.store->may_hold_less() || refiller.heritage() == Heritage::coming)
    told = at_least_one(told);
  if (journal.some_disk_fails()) told.to_refill = at_least_one(told).to_refill;
  // No census can be taken without a majority.
  if (node_.quorum.lost(context_.now) && context_.plan.crashes > 0)
    told = at_least_one({entries_in(*context_.ports.store), 0});
  return told;
}

}  // namespace kestrel::protocol::core
