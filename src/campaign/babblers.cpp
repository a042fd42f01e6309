#include "campaign/babblers.hpp"

#include <algorithm>

#include "campaign/fault_draw.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using vehicle::Fault;
using vehicle::FaultKind;

constexpr std::uint64_t kBabbleDraws = 0x6261'6262;
constexpr double kAnyRecentShare = 0.35;

// One more computer that fails could take a run past a stated limit of "always".
NodeSet may_fail(const sim::Job& job) {
  NodeSet nodes = job.vehicle.all_nodes() & ~job.vehicle.computers();
  for (const Fault& fault : job.scenario.faults) {
    if (fault.node >= kMaxNodes && fault.node != kNoNode) return job.vehicle.all_nodes();
    if (fault.node < kMaxNodes) nodes |= only(fault.node);
  }
  return nodes;
}

void add_babblers(sim::Job& job, vehicle::Random& random) {
  const NodeSet exposed = may_fail(job) & ~job.vehicle.retired_nodes();
  const NodeSet victims = exposed != 0 ? exposed : random.pick_nodes(job.vehicle.computers(), 1);
  FaultDraw draw(job.vehicle, random, Severity::relentless, {.exposed = victims}, every_kind());
  std::vector<Fault>& faults = job.scenario.faults;
  for (int left = random.between(1, 3); left > 0; --left) {
    Fault fault = draw.fault(FaultKind::babble, vehicle::BusChoice::both);
    // Half follow another fault closely.
    fault.at = !faults.empty() && random.chance(0.5)
                   ? std::max(random.pick(faults).at, 0ns) + draw.within(draw.spread())
                   : draw.within(job.scenario.duration);
    faults.insert(std::ranges::upper_bound(faults, fault.at, {}, &Fault::at), fault);
  }
}

}  // namespace

void vary_babblers(sim::Job& job, bool always, std::uint64_t seed) {
  vehicle::Random random(seed, kBabbleDraws);
  if (always) add_babblers(job, random);
  for (Fault& fault : job.scenario.faults) {
    if (fault.kind != FaultKind::babble || !(always || (fault.own_frames && random.chance(kAnyRecentShare))))
      continue;
    fault.own_frames = fault.any_recent = true;
    fault.newest = false;
  }
}

}  // namespace kestrel::campaign
