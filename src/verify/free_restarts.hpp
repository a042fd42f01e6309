// Events that each excuse one restart of the group, although it has kept its quorum.
#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "record/events.hpp"

namespace kestrel::verify {

class FreeRestarts {
 public:
  enum class Cause : std::uint8_t { crosswise, garbled };

  void grant(Nanos now, Cause cause);
  // What was granted at this instant.
  void withdraw(Nanos now, Cause cause);
  // The group has gone on past any frame that was garbled before this message was submitted. So that frame
  // was void or has been delivered, and excuses nothing.
  void on_new_message(Nanos submitted) {
    if (submitted > garbled_at_) [[unlikely]]
      forget_garbled(submitted);
  }

  void on_excluded(Nanos at, NodeId node);
  // Whether an `excluded` line now could be part of a restart that is excused. `progress`: when the newest
  // position was first delivered.
  [[nodiscard]] bool may_be_restarting(Nanos now, Nanos progress) const;
  // Spends an excuse on the restart whose first view, at `position`, came at `over`, unless it has one
  // already.
  bool excuse_restart(record::Position position, NodeSet members, Nanos progress, Nanos over);
  [[nodiscard]] std::optional<Cause> spent_on(record::Position position) const;
  // That view was no restart after all.
  void refund(record::Position position);

  KESTREL_SAVED(excuses_, garbled_at_);

 private:
  struct Excuse {
    Nanos until{};
    Cause cause{};
    std::vector<std::pair<Nanos, NodeId>> exclusions{};  // up to then
    std::optional<record::Position> spent_on{};

    [[nodiscard]] bool covers(NodeSet nodes, Nanos progress, Nanos over) const;

    KESTREL_SAVED(until, cause, exclusions, spent_on);
  };

  void forget_garbled(Nanos before);

  std::deque<Excuse> excuses_;
  Nanos garbled_at_ = kNever;  // the first that may still excuse a restart
};

}  // namespace kestrel::verify
