#include "protocol/core/log/pace.hpp"

namespace kestrel::protocol::core {

constexpr int kPermille = 1000;
constexpr int kUsualStuffBits = 4;
// Any less may be a frame's own stuff bits.
constexpr int kLeastGapBits = 6;
constexpr int kPartBits = 135;
// A page's ask and head.
constexpr int kPageBits = 250;
// It goes faster by one part in so many, for the error of its measurement.
constexpr int kMargin = 100;
constexpr int kMostCreditBits = 100'000;
// A bus that has been silent for longer had no time to spare.
constexpr int kLongestGuessBits = 300'000;
// The plan's figure for the spare share counts for as much as a measurement of this length.
constexpr int kPlannedBits = 100'000;
// What a power cut may have wiped: the debt so far, and the page under way.
constexpr int kUnseenDebtBits = 16'000;
constexpr int kMostWatchedBits = 4'000'000;

Nanos Pace::gap_before(const can::Frame& frame) const {
  return line_.interval() -
         (can::unstuffed_bits(frame.size(), frame.extended) + kUsualStuffBits) * timing_.bit;
}

void Pace::on_lacking(bool unseen) {
  lacking_ = true;
  if (unseen) waived_ += kUnseenDebtBits * timing_.bit;
}

void Pace::count_spare(Kind kind, const can::Frame& frame) {
  const Nanos gap = gap_before(frame);
  if (gap > timing_.frame / 2) silence_ += gap;
  const bool transfers = kind >= Kind::snapshot && kind < Kind::data && kind != Kind::rinse;
  if (!transfers && gap < kLeastGapBits * timing_.bit) return;
  const Nanos time = std::min(transfers ? line_.interval() : gap, timing_.beat);
  spare_ += time;
  if (!fills_disks(kind)) unused_ += time;
}

void Pace::begin(Nanos since, Position missed) {
  const bool paid_before = paid_ > Nanos{};
  paid_ = most_debt_ = {};
  watched_ = kPlannedBits * timing_.bit;
  seen_ = watched_ * timing_.spare_permille / kPermille;
  const Nanos before = debt_ + spare_;
  // A lead in the last refill counts for as long as Durability would still be waiting for that.
  debt_ = std::min(unused_ - since, debt_ + spare_ < Nanos{} ? debt_ + spare_ : kNever) + time_for(missed) +
          under_way_;
  if (lacking_ && paid_before) waived_ += std::max(before - debt_, Nanos{});
  spare_ = {};
}

void Pace::on_frame(Kind kind, bool head, Nanos at) {
  const Nanos measured = std::exchange(spare_, {});
  // While data waits, no more can have been spare than transfers have taken.
  const Nanos taken = measured + (presses() ? borrowed_ : Nanos{});
  const Nanos guess = spare_in(at - at_);
  const Nanos due = guessed_at_ > at_ ? guess : presses() ? std::min(guess, taken) : measured;
  borrowed_ = std::max(taken - due, Nanos{});
  // A page that began before this computer did will pay the others.
  has_read_head_ |= head && fills_disks(kind);
  if (has_read_head_ || !fills_disks(kind)) debt_ += due + due / kMargin;
  if (!presses()) {
    watched_ += at - at_;
    seen_ += measured;
  }
  if (watched_ > kMostWatchedBits * timing_.bit) {
    watched_ /= 2;
    seen_ /= 2;
  }
  at_ = at;
  silence_ = {};
  if (!fills_disks(kind)) return;
  if (kind == Kind::rescue) pressed_at_ = at;
  if (has_read_head_) under_way_ = head ? kPageBits * timing_.bit : under_way_ + kPartBits * timing_.bit;
}

void Pace::on_copied(Position entries) {
  debt_ = std::max(debt_ - time_for(entries), -kMostCreditBits * timing_.bit);
  most_debt_ = std::max(most_debt_, debt_);
  paid_ += time_for(entries);
  // The start of a page that was cut short says nothing of its density.
  if (time_for(entries) > under_way_ * 9 / 10 && under_way_ > Nanos{}) {
    sent_ = sent_ * 3 / 4 + under_way_;
    worth_ = worth_ * 3 / 4 + time_for(entries);
  }
  under_way_ = {};
}

Nanos Pace::owes_from(Nanos allowed) const {
  const Nanos left = allowed - debt_ + worth_under_way();
  if (left <= Nanos{}) return kLongAgo;
  const bool grows = guessed_at_ > at_ || (presses() && left <= borrowed_ + spare_ + kPartBits * timing_.bit);
  return grows ? at_ + left * kPermille / spare_permille() : kNever;
}

Nanos Pace::can_make_up(Position entries) const {
  return sprint_for(entries) * timing_.slowest_permille / kPermille;
}

Nanos Pace::can_overtake(Position entries) const {
  return work_in(entries) * timing_.overtaken_permille / (spare_permille() + timing_.overtaken_permille);
}

Nanos Pace::sprint_for(Position entries) const {
  return work_in(entries) * kPermille / (spare_permille() + timing_.slowest_permille);
}

Nanos Pace::gain_in(Position entries) const {
  const Nanos work = work_in(entries);
  return std::max(work - work * kPermille / density_permille() - 2 * work / kMargin, Nanos{});
}

// Until the data that it has held up has caught up.
bool Pace::presses() const { return pressed_at_ > line_.last_idle() || guessed_at_ > at_; }

std::int64_t Pace::density_permille() const {
  constexpr std::int64_t kMost = 1000 * kPermille;  // or a product with it could overflow
  return sent_ > Nanos{} ? std::clamp<std::int64_t>(worth_ * kPermille / sent_, kPermille, kMost) : kPermille;
}

Nanos Pace::worth_under_way() const { return under_way_ * density_permille() / kPermille; }

Nanos Pace::spare_in(Nanos time) const {
  return std::clamp(time, Nanos{}, kLongestGuessBits * timing_.bit) * spare_permille() / kPermille;
}

Nanos Pace::work_in(Position entries) const {
  return std::max(time_for(entries) - worth_under_way(), Nanos{});
}

std::int64_t Pace::spare_permille() const {
  return watched_ > Nanos{} ? seen_ * kPermille / watched_ + 1 : timing_.spare_permille;
}

}  // namespace kestrel::protocol::core
