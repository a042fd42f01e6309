// Keeps nodes that have different plans from misreading each other, and lets one find that out.
//
// A node sends nothing but greetings, which no plan can take for anything else, unless it knows that no group
// has another plan. A round, a snapshot or the word of a majority of computers shows that, for as long as a
// new group takes to gather. For the first half of that time it is *sure*, and its word gives others the
// second half. Until its first snapshot, whose hash covers the whole fingerprint, it may only add hellos.
//
// Silence proves nothing, since a full bus can keep a snapshot away for any time. So a leader *rebuffs*
// another plan's greeting, and a node blames its plan only for that, or for a guardian that stops its
// greetings.
#pragma once

#include "protocol/core/codec/group_frames.hpp"
#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/policy/transmitter.hpp"

namespace kestrel::protocol::core {

class PlanCheck {
 public:
  PlanCheck(Context& context, const Tip& tip, Transmitter& transmitter)
      : context_(context), tip_(tip), transmitter_(transmitter) {
    alike_at_.fill(kLongAgo);
    transmitter.confine(Scope::greetings);
  }

  // It has followed a round, or taken a snapshot.
  void on_group() {
    unlike_ = 0;
    barred_since_ = refused_at_ = kNever;
    last_rebuff_.reset();
    sure_at_ = context_.now - context_.delay;
    data_until_ = sure_at_ + context_.timing.gather;
    speaks_until_ = std::max(speaks_until_, data_until_);
    transmitter_.confine(Scope::all);
  }
  // A computer with the same plan has spoken.
  void on_alike(int seat);
  void on_hello(Seat seat, const Hello& hello);
  // Faults may be why its greeting does not go.
  void on_error() { barred_since_ = kNever; }
  void on_frame(const IdUse& use, const can::Event& event) {
    if (is_greeting(event.frame)) on_greeting(use, event.frame, event.bus);
    if (transmitter_.scope() != Scope::all && event.kind == can::EventKind::received) look_at(use, event);
  }
  // Call before the node sends. A new group takes nothing until it has gathered, so a node that has missed
  // the greetings is silent by then. Its data waits for a round, without which nothing could be ordered
  // anyway.
  void review() {
    transmitter_.hold_data(context_.now >= data_until_);
    if (outnumbered()) sure_at_ = speaks_until_ = kLongAgo;
    if (context_.now >= speaks_until_) transmitter_.confine(Scope::greetings);
  }

  // A majority of computers have greeted with another plan, and so its own group is over.
  [[nodiscard]] bool outnumbered() const {
    return unlike_ != 0 && std::popcount(unlike_) >= context_.plan.majority();
  }
  // Since when a majority of the computers have spoken, with a vote or without.
  [[nodiscard]] Nanos heard_a_majority() const { return sure_at_; }
  [[nodiscard]] bool sure() const { return context_.now - sure_at_ < context_.timing.gather / 2; }
  // From then, unless a round ends first, the next call holds its messages back.
  [[nodiscard]] Nanos data_until() const { return data_until_; }
  [[nodiscard]] bool may_found() const { return transmitter_.scope() >= Scope::hellos; }

 private:
  static constexpr std::uint8_t kGroup = 15;  // an assurance's `asker`
  static_assert(kGroup > kMaxSeats);

  void on_told();
  void renew(Nanos until);
  void on_greeting(const IdUse& use, const can::Frame& frame, BusId bus);
  void on_rebuff(const Ask& rebuff);
  void look_at(const IdUse& use, const can::Event& event);
  void refuse();
  [[nodiscard]] can::Frame assurance(bool again) const;

  Context& context_;
  const Tip& tip_;
  Transmitter& transmitter_;
  Nanos sure_at_ = kLongAgo;
  Nanos data_until_ = kLongAgo;
  Nanos speaks_until_ = kLongAgo;
  std::array<Nanos, kMaxSeats> alike_at_;
  Nanos barred_since_ = kNever;  // without a break
  Nanos barred_at_ = kLongAgo;
  Nanos refused_at_ = kNever;
  Nanos next_rebuff_ = kLongAgo;
  std::optional<Ask> last_rebuff_;  // from another plan
  SeatSet unlike_ = 0;
  bool again_ = false;
  bool reported_ = false;
};

}  // namespace kestrel::protocol::core
