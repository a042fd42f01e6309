// How far the refill is behind the pace that Durability counts on, at which each entry takes a plain frame's
// time out of the channel's spare time.
//
// Spare time is measured on the line, and includes what snapshots, replays and lost pages take. While the
// refill presses, the line cannot show what would have been spare, so the plan's figure stands in.
#pragma once

#include "protocol/core/bus/line.hpp"

namespace kestrel::protocol::core {

// A *debt* is in the channel's time.
class Pace {
 public:
  Pace(const Context& context, const Line& line) : timing_(context.timing), line_(line) {}

  // There has been something to copy since then.
  void begin(Nanos since) {
    debt_ = planned(at_ - since);
    paid_ = {};
  }
  // An ask, or any part of any page.
  void on_frame(Kind kind, bool head, Nanos at) {
    const Nanos measured = line_.spare() - std::exchange(spare_, line_.spare());
    debt_ += presses() ? planned(at - at_) : measured;
    at_ = at;
    if (kind != Kind::refill && kind != Kind::rescue) return;
    if (kind == Kind::rescue) pressed_at_ = at;
    under_way_ = head ? Nanos{} : under_way_ + kPartBits * timing_.bit;
  }
  void on_copied(Position entries) {
    debt_ = std::max(debt_ - time_for(entries), -kMostCreditBits * timing_.bit);
    paid_ += time_for(entries);
    under_way_ = {};
  }
  // No pace copies more than there is.
  void on_left(Position entries) { debt_ = std::min(debt_, time_for(entries)); }
  // A lead in copying some entries is of no use to others.
  void drop_credit() { debt_ = std::max(debt_, Nanos{}); }

  // From when the debt is above that, if no more is copied.
  [[nodiscard]] Nanos owes_from(Nanos allowed) const {
    const Nanos left = allowed - debt_ + under_way_;
    return left <= Nanos{} ? kLongAgo : presses() ? at_ + left * kWhole / timing_.spare_permille : kNever;
  }
  [[nodiscard]] Nanos time_for(Position entries) const {
    return timing_.plain_entry * static_cast<std::int64_t>(entries);
  }
  [[nodiscard]] Nanos paid() const { return paid_; }
  [[nodiscard]] bool presses() const { return at_ < pressed_at_ + kLatelyBits * timing_.bit; }

 private:
  static constexpr int kWhole = 1000;
  static constexpr int kPartBits = 135;  // of plain frames, that a part stands for until its page is read
  static constexpr int kLatelyBits = 50'000;
  static constexpr int kMostCreditBits = 100'000;
  static constexpr int kLongestGuessBits = 300'000;

  [[nodiscard]] Nanos planned(Nanos time) const {
    return std::clamp(time, Nanos{}, kLongestGuessBits * timing_.bit) * timing_.spare_permille / kWhole;
  }

  const Timing& timing_;
  const Line& line_;
  Nanos debt_{};
  Nanos paid_{};
  Nanos under_way_{};
  Nanos at_{};     // of the last frame
  Nanos spare_{};  // by the line, then
  Nanos pressed_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
