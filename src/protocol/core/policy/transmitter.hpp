// A node's few mailboxes. A frame gets there in one of two ways:
//
//   want()   It waits in priority order until it has gone on each bus. Most kinds are held back in a round.
//   offer()  It contends for one bus now, in a mailbox kept for that, and is forgotten. A round's own frames
//            go like this: whoever offers one works out afresh, after every event, what to offer next.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/codec/header.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/memory.hpp"
#include "protocol/core/policy/lines.hpp"

namespace kestrel::protocol::core {

// Names a wanted frame, so that it can be replaced or withdrawn.
struct Tag {
  Kind kind = Kind::unused;
  std::uint16_t index = 0;
  bool operator==(const Tag&) const = default;
};

struct Terms {
  Nanos expires = kNever;
  BusSet buses = kBothBuses;
  bool held = true;           // back in a round. False for what a round, a poll or a standstill waits for.
  std::uint32_t place = 0;    // in the queue, as an arbitration key. By default the frame's own.
  bool fit_if_frail = false;  // it has passed the test for an error-passive sender
};

// What a node may send. Each includes the one before it.
enum class Scope : std::uint8_t { greetings, hellos, all };

class Transmitter {
 public:
  Transmitter(Context& context, Lines& lines, Arena& arena);

  // Replaces any frame with that tag. Frames with the same place go first come, first served.
  void want(Tag tag, const can::Frame& frame, Terms terms);
  void cancel(Tag tag, BusSet buses = kBothBuses);
  void cancel(Kind kind);
  // A `patient` offer stays until it is sent or another call replaces it. No frame withdraws the last.
  void offer(BusId bus, const std::optional<can::Frame>& frame, bool patient);
  // Frames beyond the scope wait.
  void confine(Scope scope) {
    if (scope != scope_) change_scope(scope);
  }
  [[nodiscard]] Scope scope() const { return scope_; }
  [[nodiscard]] bool greets() const { return std::ranges::any_of(wants_, is_greeting, &Want::frame); }
  // A greeting was in a mailbox when that frame began, and outranks it. So a guardian has stopped it.
  [[nodiscard]] bool greeting_barred(const can::Event& event) const;
  // Greetings wait too. Nothing marks that time, so they go with the first call after it.
  void hush_until(Nanos until) { hushed_until_ = until; }
  // The node's own messages wait.
  void hold_data(bool held) { dirty_ |= std::exchange(data_held_, held) != held; }
  void hold(BusSet buses) { dirty_ |= std::exchange(held_, buses) != buses && !wants_.empty(); }

  // Call for every frame, whoever sent it: an identical one is as good as ours. Returns its tag if it was
  // wanted.
  std::optional<Tag> on_frame(const can::Event& event) {
    const Offer& offer = offers_[event.bus];
    const bool waits = offer.until == kNever && offer.frame != event.frame;
    contended_ = waits ? contended_ | bus_bit(event.bus) : contended_ & ~bus_bit(event.bus);
    // Even its own frame may have left from an earlier offer, with this one still in the mailbox.
    if (offer.frame == event.frame) this->offer(event.bus, std::nullopt, false);
    return wants_.empty() ? std::nullopt : tick_off(event);
  }
  void on_emptied(BusId bus);
  // Some controllers empty their mailboxes at bus-off and some do not, so it empties them itself.
  void on_bus_off(BusId bus);
  // Takes out a frame whose time is up. Call until there is none.
  struct Expired {
    Tag tag;
    bool loaded = false;
  };
  std::optional<Expired> take_expired();
  // It has become frail, so the mailboxes may hold frames that only an error-active node may send.
  void on_frail();
  // A message for those buses needs a form that an error-passive node may send. A bus that has been given up
  // counts only if it is the only one, and otherwise goes without the few that fail.
  [[nodiscard]] bool frail(BusSet buses) const {
    const BusSet frail = lines_.frail_buses() & buses;
    return frail != 0 && ((frail & lines_.alive()) != 0 || frail == buses);
  }
  // Brings the mailboxes in line with what is wanted.
  void flush() {
    if (dirty_ || usable_ != lines_.usable()) refill();
  }

  [[nodiscard]] bool pending(Tag tag) const { return find(tag) != wants_.end(); }
  // It is waiting, and has never been in a mailbox.
  [[nodiscard]] bool untouched(Tag tag) const { return pending(tag) && !find(tag)->loaded; }
  [[nodiscard]] bool empty() const { return wants_.empty(); }
  [[nodiscard]] bool wants_only(TopicSet kinds) const {
    return std::ranges::all_of(wants_,
                               [&](const Want& want) { return (topics_of(want.tag.kind) & kinds) != 0; });
  }
  // More is waiting than fits, or a frame may still be on the wire from a mailbox that it has since left.
  [[nodiscard]] bool acts_when_sent() const {
    // Any service may follow up its own frame, and a message that began before a life-sign re-times the next.
    return overflow_ || moved_ || std::ranges::any_of(wants_, [&](const Want& want) {
             return want.tag.kind != Kind::data && (want.tag.kind != Kind::life_sign || wants_.size() > 1);
           });
  }
  // Some frame of it makes way for a round.
  [[nodiscard]] bool yields() const { return std::ranges::any_of(wants_, &Want::held); }
  [[nodiscard]] bool holds_back() const;
  // Some frame of it may be sent by another node instead.
  [[nodiscard]] bool shares() const {
    return std::ranges::any_of(wants_, [](const Want& want) {
      return want.tag.kind <= Kind::accept || want.tag.kind == Kind::vouch || want.tag.kind == Kind::open;
    });
  }
  // That frame is on offer, and has yet to contend.
  [[nodiscard]] bool stands(BusId bus, const can::Frame& frame) const { return offers_[bus].frame == frame; }
  // A patient offer was waiting when the last frame ended.
  [[nodiscard]] bool contended(BusId bus) const { return has_bus(contended_, bus); }
  [[nodiscard]] bool offer_stands() const {
    return std::max(offers_[0].until, offers_[1].until) > context_.now;
  }
  // Nothing is on offer or out of scope, and the mailboxes hold what it wants.
  [[nodiscard]] bool at_rest() const { return !offer_stands() && !dirty_ && scope_ == Scope::all; }
  [[nodiscard]] bool offering() const { return offers_[0].frame || offers_[1].frame; }

 private:
  struct Want {
    can::Frame frame;
    Nanos expires{};
    std::uint32_t place = 0;
    std::uint32_t number = 0;
    Tag tag;
    BusSet buses = 0;  // still to go on
    bool sent = false;
    bool held = false;
    bool fit_if_frail : 1 = false;  // no two flips make it another message
    bool fit : 1 = false;           // the same, from an error-active sender
    bool loaded : 1 = false;
    bool displaced : 1 = false;  // from a mailbox, where an attempt may have begun
  };
  static_assert(sizeof(Want) == 40, "a sensor has dozens");
  struct Mailbox {
    Nanos loaded{};
    std::uint32_t want = 0;  // its number; 0 if the mailbox is empty
  };
  struct Offer {
    std::optional<can::Frame> frame;  // a patient one
    Nanos until = kLongAgo;           // the mailbox is taken
  };

  [[nodiscard]] Want* find(Tag tag) const { return std::ranges::find(wants_, tag, &Want::tag); }
  std::optional<Tag> tick_off(const can::Event& event);
  [[nodiscard]] bool withholds(const can::Frame& frame, BusId bus);
  std::uint32_t next_number() { return numbered_ = std::max(numbered_ + 1, std::uint32_t{1}); }
  bool may_load(Want& want, BusId bus);
  void change_scope(Scope scope);
  void refill();
  void refill(BusId bus);
  [[nodiscard]] bool in_scope(const Want& want) const;
  void note_expiry();

  Context& context_;
  Lines& lines_;
  List<Want> wants_;  // by place
  std::array<std::span<Mailbox>, kBusCount> mailboxes_;
  std::array<Offer, kBusCount> offers_{};
  // The last control frames that a computer found fit for an active and a frail sender. A round's go on both
  // buses. A sensor has no memory to spare.
  std::span<std::optional<can::Frame>> passed_;
  Nanos withdrawn_ = kLongAgo;  // when a frame was last taken out of a mailbox
  std::uint32_t numbered_ = 0;
  BusSet held_ = 0;
  BusSet contended_ = 0;
  BusSet usable_ = kBothBuses;
  Nanos hushed_until_ = kLongAgo;
  Scope scope_ = Scope::all;
  bool data_held_ = false;
  bool dirty_ = false;
  bool overflow_ = false;
  bool moved_ = false;
};

}  // namespace kestrel::protocol::core
