// Buses that each have a segment with a majority of the computers, neither holding all of the other's nodes.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "verify/free_restarts.hpp"

namespace kestrel::verify {

// The segments of each bus, whoever is running.
using Cuts = std::array<std::vector<NodeSet>, kBusCount>;

class Crosswise {
 public:
  explicit Crosswise(Nanos settling) : settling_(settling) {}

  // Returns when it must be called again.
  Nanos follow(Nanos now, bool crosswise, const Cuts& cuts, FreeRestarts& restarts);
  // The product may keep either segment, and may choose again when the cuts change.
  [[nodiscard]] bool must_choose() const { return must_choose_; }
  void keep(BusId bus);
  // How often the choice has changed, if that was the last, and otherwise -1.
  [[nodiscard]] std::int64_t changes_ending_on(BusId bus) const { return bus == last_kept_ ? changes_ : -1; }
  // The buses whose segments count.
  [[nodiscard]] BusSet usable() const { return kept_ ? bus_bit(*kept_) : kBothBuses; }
  [[nodiscard]] bool unsettled() const { return since_ && !kept_; }
  [[nodiscard]] bool excuses_removal(Nanos now) const { return now < removable_until(); }
  // After brief cuts: those that may have been cut off, and have delivered nothing on time since.
  [[nodiscard]] NodeSet catching_up(Nanos now) const { return now < grace_until_ ? silent_ : 0; }
  void on_punctual_delivery(NodeSet nodes) { silent_ &= ~nodes; }
  // The last instant at which the buses were crosswise, or kNever while they are.
  [[nodiscard]] Nanos ended() const { return since_ ? kNever : ended_; }

  KESTREL_SAVED_EXCEPT((settling_), since_, ended_, grace_until_, silent_, cuts_, kept_, last_kept_, changes_,
                       must_choose_);

 private:
  [[nodiscard]] Nanos removable_until() const { return since_ ? *since_ + settling_ : grace_until_; }

  Nanos settling_;
  std::optional<Nanos> since_;
  Nanos ended_ = kLongAgo;
  Nanos grace_until_ = kLongAgo;
  NodeSet silent_ = 0;
  Cuts cuts_;
  std::optional<BusId> kept_;
  BusId last_kept_ = 0;
  std::int64_t changes_ = 0;
  bool must_choose_ = false;
};

}  // namespace kestrel::verify
