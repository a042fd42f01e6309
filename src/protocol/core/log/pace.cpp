#include "protocol/core/log/pace.hpp"

namespace kestrel::protocol::core {

constexpr int kPermille = 1000;
constexpr int kUsualStuffBits = 4;
// Any less may be a frame's own stuff bits.
constexpr int kLeastGapBits = 6;
// Of plain frames, that a part stands for until its page is read.
constexpr int kPartBits = 135;
// After it has pressed, the slowest data takes the spare time for about so long.
constexpr int kPressedLatelyBits = 50'000;
// It goes faster by one part in so many, for the error of its measurement.
constexpr int kMargin = 100;
constexpr int kMostCreditBits = 100'000;
// A bus that has been silent for longer had no time to spare.
constexpr int kLongestGuessBits = 300'000;
// The plan's figure for the spare share counts for as much as a measurement of this length.
constexpr int kPlannedBits = 100'000;
constexpr int kMostWatchedBits = 4'000'000;

void Pace::count_spare(Kind kind, const can::Frame& frame) {
  Nanos time = line_.interval();
  if (kind < Kind::snapshot || kind >= Kind::data) {
    time -= (can::unstuffed_bits(frame.size(), frame.extended) + kUsualStuffBits) * timing_.bit;
    if (time < kLeastGapBits * timing_.bit) return;
  }
  time = std::min(time, timing_.beat);
  spare_ += time;
  if (!fills_disks(kind)) unused_ += time;
}

void Pace::begin(Nanos since) {
  paid_ = most_debt_ = {};
  began_at_ = at_;
  watched_ = kPlannedBits * timing_.bit;
  seen_ = watched_ * timing_.spare_permille / kPermille;
  debt_ = unused_ - since;
  spare_ = {};
}

void Pace::on_frame(Kind kind, bool head, Nanos at) {
  const Nanos measured = std::exchange(spare_, {});
  const Nanos due = presses() ? spare_in(at - at_) : measured;
  debt_ += due + due / kMargin;
  if (pressed_at_ < began_at_) {
    watched_ += at - at_;
    seen_ += measured;
  }
  if (watched_ > kMostWatchedBits * timing_.bit) {
    watched_ /= 2;
    seen_ /= 2;
  }
  at_ = at;
  if (!fills_disks(kind)) return;
  if (kind == Kind::rescue) pressed_at_ = at;
  under_way_ = head ? Nanos{} : under_way_ + kPartBits * timing_.bit;
}

void Pace::on_copied(Position entries) {
  debt_ = std::max(debt_ - time_for(entries), -kMostCreditBits * timing_.bit);
  most_debt_ = std::max(most_debt_, debt_);
  paid_ += time_for(entries);
  under_way_ = {};
}

Nanos Pace::owes_from(Nanos allowed) const {
  const Nanos left = allowed - debt_ + under_way_;
  if (left <= Nanos{}) return kLongAgo;
  return presses() ? at_ + left * kPermille / spare_permille() : kNever;
}

Nanos Pace::can_make_up(Position entries) const {
  return sprint_for(entries) * timing_.slowest_permille / kPermille;
}

Nanos Pace::sprint_for(Position entries) const {
  return work_in(entries) * kPermille / (spare_permille() + timing_.slowest_permille);
}

bool Pace::presses() const { return at_ < pressed_at_ + kPressedLatelyBits * timing_.bit; }

Nanos Pace::spare_in(Nanos time) const {
  return std::clamp(time, Nanos{}, kLongestGuessBits * timing_.bit) * spare_permille() / kPermille;
}

Nanos Pace::work_in(Position entries) const { return std::max(time_for(entries) - under_way_, Nanos{}); }

std::int64_t Pace::spare_permille() const {
  return watched_ > Nanos{} ? seen_ * kPermille / watched_ + 1 : timing_.spare_permille;
}

}  // namespace kestrel::protocol::core
