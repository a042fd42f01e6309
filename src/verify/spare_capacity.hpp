// The channel's time that is left for copying the log. docs/promises.md defines it, and publishes the
// allowances.
#pragma once

#include "record/run.hpp"
#include "verify/faults_in_force.hpp"
#include "verify/link.hpp"

namespace kestrel::verify {

class SpareCapacity {
 public:
  enum class Use : std::uint8_t {
    spare,
    message,
    overhead,  // of a kind that a run without faults has too
    injected,  // destroyed or sent by a fault
  };
  static Use use_of(const record::Attempt& attempt);

  explicit SpareCapacity(const vehicle::Vehicle& vehicle);

  // Until it ends, the overhead and the allowances are those of its own vehicle.
  void on_part(const record::Part& part) { earlier_.emplace(part.to, part.vehicle); }
  // From now on, overhead counts only up to its published share of the channel.
  void on_fault() { faulted_ = true; }
  void on_frame(Nanos start, Nanos end, NodeSet senders, Use use, const Health& health);
  // `audible`: a majority of the computers is. `joining`: correct nodes that a fault has left outside the
  // group. `restarting`: faults have ended the group itself.
  void follow(Nanos now, bool audible, NodeSet joining, bool restarting);
  // Of nodes that a fault has put out.
  void on_removed(Nanos now, NodeSet nodes);
  // Since time 0. It falls just after the instant at which an allowance is granted.
  [[nodiscard]] Nanos before(Nanos now) const;
  // Of the time so far in which a majority was audible, what messages and their overhead have left.
  [[nodiscard]] double share_left(Nanos now) const;

  KESTREL_SAVED_EXCEPT((vehicle_, earlier_, published_for_, published_), removal_granted_at_,
                       rejoin_granted_at_, restart_granted_at_, joining_, allowed_at_, allowed_, spare_,
                       followed_, free_from_, audible_, faulted_, audible_time_, regular_time_,
                       overhead_paid_at_);

 private:
  using Flown = std::shared_ptr<const vehicle::Vehicle>;  // null for the latest

  [[nodiscard]] Flown flown_at(Nanos at) const;
  [[nodiscard]] const vehicle::Vehicle& vehicle_at(Nanos at) const;
  void allow(Nanos now, Nanos time);
  // How many of them have not had this allowance lately. They now have.
  static int grant(std::array<Nanos, kMaxNodes>& granted_at, NodeSet nodes, Nanos now);
  // How much of that frame the published share has room for.
  Nanos admit_overhead(Nanos end, Nanos length);

  Link<const vehicle::Vehicle> vehicle_;
  std::map<Nanos, Flown> earlier_;  // by the ends of their parts
  Flown published_for_;
  std::optional<double> published_;  // once it is needed, since it takes a plan
  std::array<Nanos, kMaxNodes> removal_granted_at_{};
  std::array<Nanos, kMaxNodes> rejoin_granted_at_{};
  Nanos restart_granted_at_ = kLongAgo;
  NodeSet joining_ = 0;
  Nanos allowed_at_{};
  Nanos allowed_{};  // then, and not yet taken from `spare_`

  Nanos spare_{};  // until `followed_`, less the frames since
  Nanos followed_{};
  Nanos free_from_{};
  bool audible_ = false;
  bool faulted_ = false;
  Nanos audible_time_{};  // until `followed_`
  Nanos regular_time_{};
  Nanos overhead_paid_at_ = kLongAgo;  // by the published share
};

}  // namespace kestrel::verify
