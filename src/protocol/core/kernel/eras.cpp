#include "protocol/core/kernel/eras.hpp"

#include <algorithm>
#include <bit>

#include "protocol/core/kernel/invariant.hpp"

namespace kestrel::protocol::core {
namespace {

// One missing, one blank and one old disk can hide eras from a majority. Each of those eras was founded with
// no blank disk present, and so took the next free number.
constexpr Era kCallsSkippedInDoubt = 256;

}  // namespace

void Eras::start(Era recorded, bool blank, Nonce nonce) {
  standings_[self_] = {recorded, nonce, false, blank};
}

void Eras::on_admitted(Era era, Nonce nonce) {
  if (nonce != joining_nonce_) return;
  fence(era);
  backing_ = standings_[self_].backs = standings_[self_].blank = false;
  voter_->enfranchise();
}

void Eras::fence(Era era) {
  Standing& own = standings_[self_];
  if (era <= own.era) return;
  own.era = era;
  backing_ = own.backs = false;
}

SeatSet Eras::those(bool Standing::*flag) const {
  SeatSet seats = 0;
  for (Seat seat = 0; seat < seats_; ++seat) seats |= standings_[seat].*flag ? seat_bit(seat) : 0;
  return seats;
}

bool Eras::quorum(SeatSet seats) const {
  const int written = std::popcount<SeatSet>(seats & ~those(&Standing::blank));
  return written >= majority_of(seats_) || std::popcount(seats) == seats_;
}

// Every later quorum must have a disk that knows of the era, or knows that it is blank. So the rest must be
// no majority.
bool Eras::enough(SeatSet seats) const {
  const int knowing = std::popcount<SeatSet>(seats & ~those(&Standing::unfit));
  return quorum(seats) && seats_ - knowing < majority_of(seats_);
}

// Even with all present, since one standing may be a stale copy. Disks that are all blank hide nothing.
bool Eras::in_doubt() const {
  const auto blank = std::popcount(those(&Standing::blank));
  return blank > 0 && blank < seats_;
}

bool Eras::call(SeatSet present, Nonce nonce) {
  if (!enough(present)) return false;
  Era era = std::ranges::max(standings_, {}, &Standing::era).era + 1;
  skipped_ = in_doubt();
  if (skipped_) era += kCallsSkippedInDoubt * seats_;
  while (founder(era) != self_) ++era;
  if (era > kLastEra) return false;
  invariant(5, back(era, nonce));
  return true;
}

bool Eras::back(Era era, Nonce nonce) {
  Standing& own = standings_[self_];
  if (era <= own.era) return false;
  voter_->retire();
  joining_nonce_.reset();
  own = {era, nonce, false, own.blank, own.unfit};
  own.call = standings_[founder(era)].nonce;
  backing_ = true;
  // With an era on it, the disk would pass for a whole one after the next restart.
  records_ = !(own.blank && in_doubt());
  own.backs = own.unfit || !records_;
  return true;
}

void Eras::on_recorded(Era era) {
  Standing& own = standings_[self_];
  if (era < own.era && needs_disk()) return;
  own.backs |= backing_;
  own.unfit = false;
}

void Eras::on_disk_failed() {
  standings_[self_].unfit = true;
  standings_[self_].backs |= backing_;
}

SeatSet Eras::backers() const {
  if (!standing().backs || founder(standing().era) != self_ || (in_doubt() && !skipped_)) return 0;
  SeatSet seats = 0;
  for (Seat seat = 0; seat < seats_; ++seat) {
    const Standing& other = standings_[seat];
    // A higher era may have been founded, and a backer's old disk have forgotten it.
    if (other.era > standing().era) return 0;
    if (other.backs && other.era == standing().era && other.call == standing().nonce) seats |= seat_bit(seat);
  }
  return seats;
}

void Eras::on_founded(Era era, Nonce nonce) {
  Standing& own = standings_[self_];
  if (!own.backs || own.era != era || own.nonce != nonce) return;
  invariant(7, founder(era) != self_ || enough(backers()));
  backing_ = own.backs = own.blank = false;
  voter_->enfranchise();
}

}  // namespace kestrel::protocol::core
