// Whether a member that answers in musters has lately proved that its software runs.
//
// The beats remove any other silent member. This one stays for as long as its gates answer, which may be
// wrong, and could then repeat a frame whose stamp has come round. So its stamps are believed only for a
// while after a frame that cannot be old: its request to join, a message whose stamp is recent and believed,
// or a *pulse*, which tells the time with too many bits to come round. See journal/muster.md.
#pragma once

#include "protocol/core/codec/bits.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/group/clock.hpp"
#include "protocol/core/order/claims.hpp"

namespace kestrel::protocol::core {

class Pulses {
 public:
  // Ages count in Musters::age_unit.
  static constexpr int kAgeBits = 4;
  static constexpr int kDoubtedAge = (1 << kAgeBits) - 1;
  static constexpr int kDueAge = 8;

  static constexpr int saved_bits(const Plan& plan) {
    return plan.musters.nodes != 0 ? kAgeBits * std::popcount(plan.musters.nodes) + kPhaseBits + kLentBits
                                   : 0;
  }

  Pulses(const Context& context, const Clock& clock, Arena& arena)
      : context_(context),
        clock_(clock),
        ages_(arena.take<std::uint8_t>(std::bit_width(context.plan.musters.nodes))) {}

  // A request to join, or a recent pulse.
  KESTREL_ONCE void on_proof(NodeId node, Nanos at) {
    if (!has_slot(node)) return;
    const int age = std::exchange(age_of(node, at), 0);
    if (node != context_.self) return;
    told_.reset();
    due_at_ = at + kDueAge * unit();
    // Whatever has held this one up may have cost some receivers their clocks.
    anyway_at_ =
        age > kDueAge + 1 && anyway_at_ != kNever ? due_at_ : at + (kLongestRest + context_.self) * unit();
  }
  void on_pulse(NodeId node, const can::Frame& frame, Nanos at) {
    if (!has_slot(node)) return;
    if (node == context_.self) told_.reset();
    const VehicleTime time = time_at(at);
    const auto told = static_cast<std::uint32_t>(word_of(frame));
    if (time.error != kNever && ticks(time.now + time.error) - told < ticks(unit())) on_proof(node, at);
  }
  // For how long that message is provably on time.
  Nanos on_message(const StreamPlan& stream, std::uint16_t stamp, Nanos at) {
    VehicleTime time = clock_.read(at);
    const bool has_clock = time.error != kNever;
    if (!has_clock) time = time_at(at);
    const Nanos left = time_left(stream, context_.plan.cadence(stream), stamp, time);
    const bool believed = !has_slot(stream.sender) || believes(stream, left, at);
    return believed && has_clock ? left : -stream.deadline;
  }

  NodeSet doubted(Nanos at) {
    NodeSet nodes = 0;
    if (ages_.empty()) return nodes;
    age_of(0, at);
    for (NodeId node = 0; node < ages_.size(); ++node) {
      if (ages_[node] == kDoubtedAge) nodes |= only(node);
    }
    return nodes & context_.plan.musters.nodes;
  }

  // For a member with a slot. Returns the time that its pulse is to tell, if it owes one.
  std::optional<std::uint32_t> poll() {
    if (context_.now < due_at_) return told_;
    // Others may already doubt its messages, so none of those puts it off.
    anyway_at_ = due_at_ = context_.now + unit() / 2;
    const VehicleTime time = clock_.read(context_.now);
    told_ = time.error != kNever ? std::optional(ticks(time.now - time.error)) : std::nullopt;
    return told_;
  }
  [[nodiscard]] Nanos due_at() const { return due_at_; }

  // A joiner has no clock at first, and would miss the proofs of that time. So it is lent the server's.
  [[nodiscard, gnu::noinline]] VehicleTime time_at(Nanos at) const {
    const VehicleTime time = clock_.read(at);
    if (time.error != kNever || lent_ == 0) return time;
    return {lent_ * kLentTick + at - lent_at_, (at - lent_at_) / context_.timing.drift_ratio};
  }
  void forget_time() { lent_ = 0; }

  void save(BitWriter& out, Nanos at) {
    if (ages_.empty()) return;
    for_each_node(context_.plan.musters.nodes, [&](NodeId node) { out.put(age_of(node, at), kAgeBits); });
    out.put(std::min<std::int64_t>((ages_at_ - at) / kLentTick, (1 << kPhaseBits) - 1), kPhaseBits);
    const VehicleTime time = time_at(at);
    out.put(time.error == kNever ? 0 : std::max(time.now + time.error, Nanos{0}) / kLentTick + 1, kLentBits);
  }
  void load(BitReader& in, Nanos at) {
    if (ages_.empty()) return;
    for (NodeId node = 0; std::uint8_t & age : ages_)
      age = static_cast<std::uint8_t>(in.get(has_slot(node++) ? kAgeBits : 0));
    ages_at_ = at + static_cast<int>(in.get(kPhaseBits)) * kLentTick;
    lent_ = static_cast<std::int64_t>(in.get(kLentBits));
    lent_at_ = at;
  }

 private:
  // Now and then it sends one anyway, for a receiver that has had no clock with which to judge its stamps.
  static constexpr int kLongestRest = 128;
  static constexpr Nanos kLentTick{1 << 20};
  static constexpr int kPhaseBits = 8;
  static constexpr int kLentBits = 44;

  static std::uint32_t ticks(Nanos time) { return static_cast<std::uint32_t>(time.count() >> 22); }
  [[nodiscard]] Nanos unit() const { return context_.plan.musters.age_unit; }
  [[nodiscard]] KESTREL_ONCE bool has_slot(NodeId node) const {
    return contains(context_.plan.musters.nodes, node);
  }

  bool believes(const StreamPlan& stream, Nanos left, Nanos at) {
    std::uint8_t& age = age_of(stream.sender, at);
    if (age == kDoubtedAge) return false;
    const Nanos waited = stream.deadline - left;
    if (left <= Nanos{0} || waited >= kDueAge * unit()) return true;
    const auto units = static_cast<int>(waited / unit());
    age = std::min(age, static_cast<std::uint8_t>(units));
    if (stream.sender == context_.self && at < due_at_)
      due_at_ = std::min(std::max(at + (kDueAge - units) * unit(), due_at_), anyway_at_);
    return true;
  }
  KESTREL_ONCE std::uint8_t& age_of(NodeId node, Nanos at) {
    for (int units = 0; at >= ages_at_; ages_at_ += unit()) {
      if (++units > kDoubtedAge) ages_at_ = at;
      for (std::uint8_t& age : ages_) age += age < kDoubtedAge ? 1 : 0;
    }
    return ages_[node];
  }

  const Context& context_;
  const Clock& clock_;
  std::span<std::uint8_t> ages_;       // by node
  std::optional<std::uint32_t> told_;  // by the pulse that waits for the bus
  Nanos due_at_ = kNever;
  Nanos anyway_at_ = kNever;
  Nanos ages_at_{};        // when they next grow
  std::int64_t lent_ = 0;  // the vehicle time, rounded up, or 0 for none
  Nanos lent_at_{};
};

}  // namespace kestrel::protocol::core
