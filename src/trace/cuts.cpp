#include "trace/cuts.hpp"

#include "can/bits.hpp"
#include "trace/sighting.hpp"
#include "verify/faults_in_force.hpp"

namespace kestrel::trace {
namespace {

class Follower final : public record::Observer {
 public:
  Follower(const vehicle::Vehicle& vehicle, std::map<Nanos, NodeSet>& behind)
      : faults_(vehicle, vehicle.hardware.buses()), all_(vehicle.all_nodes()), behind_(behind) {}

  void on_fault(const record::Fault& fault) override {
    using Kind = record::FaultKind;
    // Only the cables count, since a dead computer does not move the adapter.
    const bool cables = fault.kind == Kind::split || fault.kind == Kind::bus_down ||
                        fault.kind == Kind::link_down || fault.kind == Kind::repair ||
                        fault.kind == Kind::resume;
    if (!cables) return;
    advance(fault.at);
    faults_.add(fault);
    look(fault.at);
  }

  void on_checkpoint(const record::Checkpoint& checkpoint) override { restate_faults(checkpoint, *this); }

  void advance(Nanos to) {
    while (next_change_ < to) look(next_change_);
  }

 private:
  void look(Nanos at) {
    const verify::Health health = faults_.health_at(at);
    next_change_ = health.next_change;
    const NodeSet behind = health.cut_off == all_ ? 0 : health.cut_off;
    if (behind != behind_.rbegin()->second) behind_[at] = behind;
  }

  verify::FaultsInForce faults_;
  NodeSet all_;
  std::map<Nanos, NodeSet>& behind_;
  Nanos next_change_ = kNever;
};

}  // namespace

Cuts::Cuts(const record::Reader& run, Nanos from, Nanos to)
    : behind_{{kLongAgo, 0}}, vehicle_(run.info().vehicle) {
  Follower follower(run.info().vehicle, behind_);
  run.replay(follower, {.attempts = false, .from = run.checkpoint_before(from), .to = to});
  follower.advance(kNever);
}

bool Cuts::hide(const record::Attempt& attempt) const {
  if (behind_.size() == 1) return false;
  // A receiver needs a frame up to the end of its CRC.
  const Nanos read = end_of_frame(attempt, vehicle_) - can::kTailBits * vehicle_.bit_time();
  NodeSet behind = 0;
  for (auto span = std::prev(behind_.upper_bound(attempt.start)); span != behind_.end() && span->first < read;
       ++span)
    behind |= span->second;
  return attempt.senders != 0 && (attempt.senders & ~behind) == 0;
}

}  // namespace kestrel::trace
