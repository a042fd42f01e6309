// Who may vote, and how the group starts afresh when a majority has forgotten its votes.
//
// An era has its own positions. A founder calls a number above all that it has heard of; a computer backs it
// by giving up its vote and syncing the number; a majority of backers founds it.
//
//   5  A computer backs only eras above every one that it has recorded.
//   6  It gets a vote only from a decision that contains its present nonce, which no earlier life knew.
//   7  Blank disks count towards that majority only when every computer takes part. Missing and failing ones
//      are together a minority.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/kernel/voter.hpp"

namespace kestrel::protocol::core {

// What a computer says of itself while it has no working era.
struct Standing {
  Era era = 0;         // the highest that it has recorded
  Nonce nonce = 0;     //
  bool backs = false;  // it has backed `era` in this life, and its disk has it, is blank or fails
  bool blank = false;  // its disk was empty, and it has not been in an era since
  bool unfit = false;  // its disk fails, and so may lack `era`
  Nonce call = 0;      // the founder's nonce. One that has lost its disk may call the same era again.
  bool operator==(const Standing&) const = default;
};

class Eras {
 public:
  Eras(int seats, Seat self, Voter& voter) : seats_(seats), self_(self), voter_(&voter) {}

  void start(Era recorded, bool blank, Nonce nonce);
  // Every request to join has a new nonce.
  void renew(Nonce nonce) { joining_nonce_ = nonce; }
  // A round of `era` has admitted this computer's request with that nonce.
  void on_admitted(Era era, Nonce nonce);
  // No call of `era` or a lower one may succeed now: the running era is admitting a computer that has backed
  // it, or is about to use its positions.
  void fence(Era era);

  void on_standing(Seat seat, const Standing& standing) { standings_[seat] = standing; }
  // Calls an era and backs it, if those present are enough. The caller then records standing().era, if
  // it needs_disk().
  bool call(SeatSet present, Nonce nonce);
  // Likewise for the call in its founder's standing.
  bool back(Era era, Nonce nonce);
  // A sync has ended, with `era` on the disk or in failure.
  void on_recorded(Era era);
  void on_disk_failed();
  // The founder of `era` counted this computer's backing with that nonce.
  void on_founded(Era era, Nonce nonce);

  [[nodiscard]] const Standing& standing() const { return standings_[self_]; }
  [[nodiscard]] const Standing& standing(Seat seat) const { return standings_[seat]; }
  [[nodiscard]] bool joins() const { return joining_nonce_.has_value(); }
  [[nodiscard]] bool needs_disk() const { return backing_ && records_; }
  [[nodiscard]] Seat founder(Era era) const { return founder_of(era, seats_); }
  // They would be enough() if every disk worked.
  [[nodiscard]] bool quorum(SeatSet seats) const;
  [[nodiscard]] bool enough(SeatSet seats) const;
  // Of its own call. The era is founded once they are enough(). None, if it has since heard something that
  // would have made it call a higher one.
  [[nodiscard]] SeatSet backers() const;

  bool operator==(const Eras&) const = default;

 private:
  [[nodiscard]] bool in_doubt() const;
  [[nodiscard]] SeatSet those(bool Standing::*flag) const;

  int seats_;
  Seat self_;
  Voter* voter_;
  bool backing_ = false;
  bool records_ = false;  // its last backing
  bool skipped_ = false;  // its last call allowed for hidden eras
  std::optional<Nonce> joining_nonce_;
  std::array<Standing, kMaxSeats> standings_{};
};

}  // namespace kestrel::protocol::core
