#include "protocol/core/policy/transmitter.hpp"

#include "can/fragility.hpp"
#include "protocol/core/codec/data_frames.hpp"

namespace kestrel::protocol::core {
namespace {

// Its own messages in flight, and room for the services' frames. A computer also relays and polls.
std::size_t most_wants(const Context& context) {
  std::size_t count = context.is_computer() ? 128 : 16;
  for (const ChannelPlan& channel : context.plan.channels) {
    if (channel.role == Role::stream && channel.node == context.self) count += channel.window;
  }
  return count;
}

// The last mailbox is for offers. If it is the only one, they borrow it.
std::size_t queue_mailboxes(const Plan& plan) { return std::max(plan.mailboxes - 1, 1); }

}  // namespace

Transmitter::Transmitter(Context& context, Lines& lines, Arena& arena)
    : context_(context),
      lines_(lines),
      wants_(arena, most_wants(context)),
      mailboxes_{arena.take<Mailbox>(queue_mailboxes(context.plan)),
                 arena.take<Mailbox>(queue_mailboxes(context.plan))},
      passed_(arena.take<std::optional<can::Frame>>(context.is_computer() ? 2 : 0)) {}

void Transmitter::want(Tag tag, const can::Frame& frame, Terms terms) {
  lines_.give_up_silent();
  cancel(tag);
  // Its own messages always fit. Dropping any other frame is like losing it on the wire.
  if (wants_.full()) {
    Want* last = wants_.end() - 1;
    while (last->tag.kind == Kind::data) --last;
    wants_.erase(last);
  }
  const std::uint32_t place = terms.place != 0 ? terms.place : frame.arbitration_key();
  wants_.insert(
      std::ranges::upper_bound(wants_, place, {}, &Want::place),
      {frame, terms.expires, place, next_number(), tag, terms.buses, false, terms.held, terms.fit_if_frail});
  dirty_ = true;
}

void Transmitter::cancel(Tag tag, BusSet buses) {
  Want* want = find(tag);
  if (want == wants_.end() || (want->buses & buses) == 0) return;
  want->buses &= ~buses;
  if (want->buses == 0) wants_.erase(want);
  dirty_ = true;
}

void Transmitter::cancel(Kind kind) {
  dirty_ |= wants_.erase_if([&](const Want& want) { return want.tag.kind == kind; });
}

void Transmitter::offer(BusId bus, const std::optional<can::Frame>& frame, bool patient) {
  Offer& offer = offers_[bus];
  if (scope_ != Scope::all) return;
  if (frame ? patient && offer.frame == frame : offer.until <= context_.now) return;
  can::Controllers& controllers = context_.ports.controllers;
  const int mailbox = context_.plan.mailboxes - 1;
  if (!frame || withholds(*frame, bus)) {
    controllers.abort(bus, mailbox);
    offer = {};
  } else if (patient) {
    controllers.load(bus, mailbox, *frame);
    offer = {frame, kNever};
  } else {
    controllers.offer(bus, mailbox, *frame, context_.timing.offer);
    offer = {std::nullopt, context_.now + context_.timing.offer};
  }
  if (mailbox > 0) return;
  mailboxes_[bus][0] = {};
  dirty_ = true;
}

void Transmitter::change_scope(Scope scope) {
  for (BusId bus = 0; bus < kBusCount; ++bus) offer(bus, std::nullopt, false);
  scope_ = scope;
  hushed_until_ = kLongAgo;
  dirty_ = true;
}

std::optional<Tag> Transmitter::tick_off(const can::Event& event) {
  Want* want = std::ranges::find_if(wants_, [&](const Want& candidate) {
    return candidate.frame.id == event.frame.id && candidate.frame == event.frame &&
           has_bus(candidate.buses, event.bus) &&
           (candidate.tag.kind != Kind::data || event.kind == can::EventKind::sent);
  });
  if (want == wants_.end()) return std::nullopt;
  const auto mailbox = std::ranges::find(mailboxes_[event.bus], want->number, &Mailbox::want);
  // If it was loaded after this attempt began, it is still in the mailbox, and refill() takes it out.
  const Nanos loaded_by = event.started - context_.timing.reaction + context_.timing.first_turn;
  const bool emptied = mailbox != mailboxes_[event.bus].end() && event.kind == can::EventKind::sent &&
                       mailbox->loaded <= loaded_by;
  if (emptied) mailbox->want = 0;
  dirty_ |= overflow_ || !emptied;
  const Tag tag = want->tag;
  want->sent = true;
  want->buses &= ~bus_bit(event.bus);
  if ((want->buses & usable_) == 0) {
    wants_.erase(want);
    moved_ &= !wants_.empty();
    note_expiry();
  }
  return tag;
}

void Transmitter::on_emptied(BusId bus) {
  for (Mailbox& mailbox : mailboxes_[bus]) mailbox.want = 0;
  withdrawn_ = context_.now;
  offers_[bus] = {};
  dirty_ = true;
}

void Transmitter::on_bus_off(BusId bus) {
  for (int mailbox = 0; mailbox < context_.plan.mailboxes; ++mailbox)
    context_.ports.controllers.abort(bus, mailbox);
  on_emptied(bus);
}

std::optional<Transmitter::Expired> Transmitter::take_expired() {
  dirty_ = true;
  Want* want = std::ranges::find_if(wants_, [&](const Want& w) { return w.expires <= context_.now; });
  if (want == wants_.end()) return std::nullopt;
  const Expired expired{want->tag, want->loaded};
  wants_.erase(want);
  return expired;
}

void Transmitter::on_frail() {
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (offers_[bus].frame && withholds(*offers_[bus].frame, bus)) offer(bus, std::nullopt, false);
  }
  dirty_ = true;
}

// A message's form is its maker's to choose. A control frame that is withheld is as good as lost on the wire.
bool Transmitter::withholds(const can::Frame& frame, BusId bus) {
  const bool frail = lines_.frail(bus);
  if (!passed_.empty() && passed_[frail ? 1 : 0] == frame) return false;
  const Kind kind = context_.plan.ids[frame.base_id()].kind;
  if (kind == Kind::data || kind == Kind::answer) return false;
  if (passes_for_a_message(context_.plan, frame, frail)) return true;
  if (!passed_.empty()) passed_[frail ? 1 : 0] = frame;
  return false;
}

// The test for a frail sender takes long, so it waits until the frame is to be loaded. A message that fails
// it expires, and is made again in another form.
bool Transmitter::may_load(Want& want, BusId bus) {
  const bool frail = lines_.frail(bus);
  if (frail ? want.fit_if_frail : want.fit) return true;
  const bool message = want.tag.kind == Kind::data || want.tag.kind == Kind::answer;
  const auto refuse = [&] {
    // An urgent one may be on the sound bus's wire, which would then carry both forms.
    const bool goes_on = !want.held && (want.buses & usable_ & ~lines_.frail_buses()) != 0;
    if (want.buses == bus_bit(bus) || (message && this->frail(want.buses) && !goes_on)) {
      want.expires = context_.now;
    } else {
      want.buses &= ~bus_bit(bus);
    }
    return false;
  };
  if (message && frail && can::fragile_if_passive(want.frame)) return refuse();
  for (int salts = want.frame.extended ? 1 << kSaltBits : 1; withholds(want.frame, bus);) {
    if (--salts == 0) return refuse();
    want.frame = resalted(want.frame);
    want.number = next_number();
    want.fit = want.fit_if_frail = false;
  }
  want.fit = true;
  want.fit_if_frail |= frail;
  return true;
}

bool Transmitter::greeting_barred(const can::Event& event) const {
  return std::ranges::any_of(wants_, [&](const Want& want) {
    const auto mailbox = std::ranges::find(mailboxes_[event.bus], want.number, &Mailbox::want);
    return is_greeting(want.frame) && want.place < event.frame.arbitration_key() &&
           mailbox != mailboxes_[event.bus].end() &&
           mailbox->loaded + context_.timing.reaction < event.started;
  });
}

bool Transmitter::holds_back() const {
  return std::ranges::any_of(
      wants_, [&](const Want& want) { return want.held && (want.buses & held_ & usable_) != 0; });
}

void Transmitter::note_expiry() {
  Nanos expiry = kNever;
  for (const Want& want : wants_) expiry = std::min(expiry, want.expires);
  context_.timers.set(Timer::expiry, expiry);
}

void Transmitter::refill() {
  usable_ = lines_.usable();
  // Second copies for a bus that does not work would only pile up.
  if (usable_ != kBothBuses && usable_ != 0)
    wants_.erase_if([&](const Want& want) { return want.sent && (want.buses & usable_) == 0; });
  dirty_ = overflow_ = false;
  moved_ &= context_.now - withdrawn_ < 2 * (context_.timing.frame + context_.timing.first_turn);
  // A frame that gets another salt for one bus may have been loaded for the other.
  const std::uint32_t numbered = numbered_;
  for (BusId bus = 0; bus < kBusCount; ++bus) refill(bus);
  dirty_ |= numbered != numbered_;
  note_expiry();
}

bool Transmitter::in_scope(const Want& want) const {
  if (want.tag.kind == Kind::hello) return scope_ == Scope::hellos;
  return is_greeting(want.frame) && context_.now >= hushed_until_;
}

void Transmitter::refill(BusId bus) {
  if (!has_bus(usable_, bus)) offer(bus, std::nullopt, false);
  const bool lent = context_.plan.mailboxes == 1 && offers_[bus].until > context_.now;
  if (lent) {
    dirty_ = overflow_ = true;
    return;
  }

  const std::span<Mailbox> mailboxes = mailboxes_[bus];
  std::array<Want*, can::kMaxMailboxes> to_load;
  std::size_t chosen = 0;
  std::size_t loads = 0;
  unsigned kept = 0;
  for (Want& want : wants_) {
    if (!has_bus(want.buses & usable_, bus) || (want.held && has_bus(held_, bus))) continue;
    if (scope_ != Scope::all ? !in_scope(want) : data_held_ && want.tag.kind == Kind::data) continue;
    if (chosen < mailboxes.size() && !may_load(want, bus)) continue;
    want.displaced |= chosen >= mailboxes.size();
    overflow_ |= want.displaced;
    if (chosen++ >= mailboxes.size()) continue;
    const auto in = std::ranges::find(mailboxes, want.number, &Mailbox::want);
    if (in == mailboxes.end()) {
      to_load[loads++] = &want;
    } else {
      kept |= 1U << (in - mailboxes.begin());
    }
  }
  // Empty mailboxes first: one whose frame is on the wire cannot be loaded until that attempt is over.
  std::size_t next = 0;
  for (const bool full : {false, true}) {
    for (std::size_t i = 0; i < mailboxes.size(); ++i) {
      if ((kept >> i & 1U) != 0 || (mailboxes[i].want != 0) != full) continue;
      if (full) withdrawn_ = context_.now;
      moved_ |= full && loads > 0;
      if (next < loads) {
        moved_ |= context_.now - withdrawn_ < context_.timing.frame + context_.timing.first_turn;
        mailboxes[i] = {context_.now, to_load[next]->number};
        kept |= 1U << i;
        to_load[next]->loaded = true;
        context_.ports.controllers.load(bus, static_cast<int>(i), to_load[next++]->frame);
      } else if (full) {
        mailboxes[i] = {};
        context_.ports.controllers.abort(bus, static_cast<int>(i));
      }
    }
  }
}

}  // namespace kestrel::protocol::core
