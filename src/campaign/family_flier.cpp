#include "campaign/family_flier.hpp"

#include "campaign/program_trial.hpp"

namespace kestrel::campaign {
namespace {

constexpr const char* kDied = "a process died or stalled";

bool are_alike(const Tally& one, const Tally& other) {
  return one.histories == other.histories &&
         std::ranges::equal(one.failures, other.failures, {}, &Failure::group, &Failure::group);
}

}  // namespace

FamilyFlier::FamilyFlier(const Suite& suite, const sim::Job& base, std::filesystem::path scratch,
                         bool outputs)
    : suite_(suite),
      base_(base),
      scratch_(std::move(scratch)),
      outputs_(outputs),
      why_afresh_(suite.spec().no_branch ? "--no-branch" : "") {}

Tally FamilyFlier::fly(const sim::Job& job, Nanos parting, std::optional<std::uint64_t> seed) {
  Scratch place = scratch_;
  if (outputs_ && seed) place.outputs = outputs_of(scratch_, suite_.name_of(*seed - suite_.number_of(0)));
  const std::optional<Tally> branch = fly_from_trunk(job, parting, place);
  // What a copy cannot have may be no obstacle that is known. So the first failure is put to the test.
  const bool to_confirm = branch && branch->failed_runs != 0 && !confirmed_ && has_programs(job.vehicle) &&
                          job.scenario.duration == base_.scenario.duration;
  if (branch && !to_confirm) return *branch;
  Tally afresh = suite_.trial(job, place);
  if (branch && are_alike(*branch, afresh)) {
    confirmed_ = true;
    return *branch;
  }
  if (branch) why_afresh_ = "a branch differed from the same scenario flown afresh";
  afresh.replayed[why_afresh_.empty() ? kDied : why_afresh_] = 1;
  if (job.scenario == base_.scenario && why_afresh_.empty()) why_afresh_ = kDied;  // so would the trunk
  return afresh;
}

bool FamilyFlier::can_fly(const sim::Job& job, Nanos parting) const {
  vehicle::Scenario before = job.scenario;
  while (before.faults.size() > base_.scenario.faults.size() && before.faults.back().at >= parting &&
         !before.faults.back().after)
    before.faults.pop_back();
  before.duration = base_.scenario.duration;
  return job.vehicle == base_.vehicle && before == base_.scenario &&
         job.scenario.duration >= std::min(parting + sim::kNoticeOfEnd, before.duration);
}

std::optional<Tally> FamilyFlier::fly_from_trunk(const sim::Job& job, Nanos parting, const Scratch& place) {
  // A trunk that is killed from outside must change no result.
  for (int tries = 0; tries < 2 && why_afresh_.empty(); ++tries) {
    if (!trunk_) trunk_.emplace(base_, *suite_.deployment_for(base_), suite_.spec().around, scratch_);
    const Trunk::Result result = trunk_->fly(job.scenario, parting, place.outputs);
    if (result.is_spent) trunk_.reset();
    if (result.tally || !result.is_spent) return result.tally;
  }
  return std::nullopt;
}

}  // namespace kestrel::campaign
