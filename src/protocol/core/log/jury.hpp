// Ends an era although up to f computers are missing. The *jurors* are all that the last founding heard.
//
// An accepted entry was on f+1 disks. Each that has lost it is no Witness there, or was old at the restart,
// and the missing and the old are at most f. So if every juror is a witness and lacks the end of an era,
// nothing there has been accepted.
//
// Each juror then *bars* that stretch. Once all but f disks have, it is closed as if by all. A missing
// computer may bring entries there, but those never become safe: one bar disputes them, and a survey that
// could miss every bar does not count an absentee's copy.
#pragma once

#include "protocol/core/log/frontier.hpp"
#include "protocol/core/log/inventories.hpp"

namespace kestrel::protocol::core {

class Jury {
 public:
  Jury(const Context& context, const Frontier& frontier, const Witness& witness, Arena& arena)
      : context_(context),
        frontier_(frontier),
        witness_(witness),
        evidence_(arena.take<Evidence>(context.plan.seats())) {}

  // The computers of the view have changed.
  void start_over();
  // Some juror has asked for the inventories.
  void on_summons();
  void on_evidence(Seat seat, Evidence evidence) { evidence_[seat] = evidence; }
  // Bars it, or finds it closed. `answered`: in the survey that shows it. Returns whether it has done either.
  bool judge(Stretch& stretch, SeatSet answered);
  // From where this computer is to summon the jury, once that is due. `seats`: of the view.
  std::optional<Position> poll(SeatSet seats);
  [[nodiscard]] Nanos due() const { return due_; }

 private:
  struct Case {
    Position from = kNoPosition;
    bool can_wait = false;
  };

  [[nodiscard]] Case first_case(SeatSet seats) const;
  [[nodiscard]] Position unfinished_bar() const;
  [[nodiscard]] Range open_end(Position from) const;
  [[nodiscard]] Nanos gap() const;

  const Context& context_;
  const Frontier& frontier_;
  const Witness& witness_;
  std::span<Evidence> evidence_;  // by seat
  Position floor_ = 0;            // some juror is no witness below there
  Nanos changed_at_{};
  Nanos due_ = kNever;
  int summonses_ = 0;  // of its own
  bool sits_ = false;
};

}  // namespace kestrel::protocol::core
