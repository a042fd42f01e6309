// Buses that each have a segment with a majority of the computers, neither holding all of the other's nodes.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "record/events.hpp"

namespace kestrel::verify {

// The segments of each bus, whoever is running.
using Cuts = std::array<std::vector<NodeSet>, kBusCount>;

class Crosswise {
 public:
  explicit Crosswise(Nanos settling) : settling_(settling) {}

  // Returns when it must be called again.
  Nanos follow(Nanos now, bool crosswise, const Cuts& cuts);
  // The product may keep either segment, and may choose again when the cuts change.
  [[nodiscard]] bool must_choose() const { return must_choose_; }
  void keep(BusId bus);
  // The buses whose segments count.
  [[nodiscard]] BusSet usable() const { return kept_ ? bus_bit(*kept_) : kBothBuses; }
  [[nodiscard]] bool unsettled() const { return since_ && !kept_; }
  [[nodiscard]] bool excuses_removal(Nanos now) const { return now < removable_until(); }
  // The last instant at which the buses were crosswise, or kNever while they are.
  [[nodiscard]] Nanos ended() const { return since_ ? kNever : ended_; }

  void on_excluded(Nanos at, NodeId node);
  // Whether an `excluded` line now could be part of a restart that is excused. `progress`: when the newest
  // position was first delivered.
  [[nodiscard]] bool may_be_restarting(Nanos now, Nanos progress) const;
  // Spends an excuse on the restart whose first view, at `position`, came at `over`, unless it has one
  // already.
  bool excuse_restart(record::Position position, NodeSet members, Nanos progress, Nanos over);
  [[nodiscard]] bool spent_on(record::Position position) const;
  // That view was no restart after all.
  void refund(record::Position position);

 private:
  struct Excuse {
    Nanos until{};
    std::vector<std::pair<Nanos, NodeId>> exclusions{};  // up to then
    std::optional<record::Position> spent_on{};

    [[nodiscard]] bool covers(NodeSet nodes, Nanos progress, Nanos over) const;
  };

  [[nodiscard]] Nanos removable_until() const { return since_ ? *since_ + settling_ : grace_until_; }

  Nanos settling_;
  std::optional<Nanos> since_;
  Nanos ended_ = kLongAgo;
  Nanos grace_until_ = kLongAgo;
  Cuts cuts_;
  std::optional<BusId> kept_;
  bool must_choose_ = false;
  std::deque<Excuse> excuses_;
};

}  // namespace kestrel::verify
