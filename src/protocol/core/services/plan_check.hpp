// Keeps nodes that have different plans from misreading each other, and lets one find that out.
//
// A node sends nothing but greetings, which no plan can take for anything else, unless it is *sure* that no
// group has another plan. It is sure while it is a member, and for the exclusion time after it has followed a
// round, taken a snapshot, or heard a majority of computers with its plan. A computer also says hello on the
// word of one that is sure. Until its first snapshot, whose hash covers the whole fingerprint, that is all.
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
    transmitter.confine(Scope::greetings);
  }

  // It has followed a round, or taken a snapshot.
  void on_group() {
    unlike_ = 0;
    barred_since_ = refused_at_ = kNever;
    last_rebuff_.reset();
    sure_at_ = context_.now;
    data_until_ = context_.now + context_.timing.gather;
    transmitter_.confine(Scope::all);
  }
  // A computer with the same plan has spoken.
  void on_alike(int seat);
  void on_hello(Seat seat, const Hello& hello);
  // Faults may be why its greeting does not go.
  void on_error() { barred_since_ = kNever; }
  void on_frame(const IdUse& use, const can::Event& event) {
    if (is_greeting(event.frame)) on_greeting(use, event.frame);
    if (transmitter_.scope() != Scope::all && event.kind == can::EventKind::received) look_at(use, event);
  }
  // Call before the node sends. A new group takes no data until it has gathered, so a member that has missed
  // the greetings is silent by then. Without rounds, nothing could be ordered anyway.
  void review(bool member, Nanos last_jam) {
    transmitter_.hold_data(context_.now >= data_until_);
    if (!member) lapse(last_jam);
  }

  // A majority of computers have greeted with another plan, and so its own group is over.
  [[nodiscard]] bool outnumbered() const { return std::popcount(unlike_) >= context_.plan.majority(); }
  [[nodiscard]] bool sure() const { return context_.now - sure_at_ < context_.timing.exclusion; }
  // From then, unless a round ends first, the next call holds its messages back.
  [[nodiscard]] Nanos data_until() const { return data_until_; }
  [[nodiscard]] bool may_found() const { return transmitter_.scope() >= Scope::hellos; }

 private:
  static constexpr std::uint8_t kGroup = 15;  // a rebuff's `asker`
  static_assert(kGroup > kMaxSeats);

  void widen();
  void lapse(Nanos last_jam);
  void on_greeting(const IdUse& use, const can::Frame& frame);
  void on_rebuff(const Ask& rebuff);
  void look_at(const IdUse& use, const can::Event& event);
  void refuse();
  [[nodiscard]] can::Frame rebuff(bool again) const;

  Context& context_;
  const Tip& tip_;
  Transmitter& transmitter_;
  Nanos sure_at_ = kLongAgo;
  Nanos data_until_ = kLongAgo;
  Nanos told_at_ = kLongAgo;  // by a computer that was sure
  Nanos alike_since_ = kLongAgo;
  Nanos barred_since_ = kNever;  // without a break
  Nanos barred_at_ = kLongAgo;
  Nanos refused_at_ = kNever;
  Nanos next_rebuff_ = kLongAgo;
  std::optional<Ask> last_rebuff_;  // from another plan
  SeatSet alike_ = 0;
  SeatSet unlike_ = 0;
  bool again_ = false;
  bool reported_ = false;
};

}  // namespace kestrel::protocol::core
