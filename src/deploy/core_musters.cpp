// Which vehicles have musters in place of their quiet nodes' life-signs: see journal/muster.md.
#include "deploy/core_layout.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/group/musterer.hpp"
#include "protocol/core/order/pulses.hpp"
#include "protocol/core/order/standstills.hpp"

namespace kestrel::deploy {
namespace {

using namespace protocol::core;  // NOLINT(google-build-using-namespace): it fills that namespace's tables

// No stock controller can share a bus with musters, so they must free this much of it.
constexpr double kLeastGain = 0.02;
// Of the beats and life-signs alone, since the demand also falls if musters tip a plan into sharing rounds.
constexpr double kLeastUpkeepSaved = 0.03;
// A pulse ranks with a request to join, and has five units in which to get through.
constexpr int kLeastAgeUnitBeats = 9;

// Whether the longest cycle that a crash can cause, with its call, is over by the next tick. A tick, a beat
// and a removal's round come first, and a slower frame can slip in three times.
bool fits_in_a_beat(const vehicle::Vehicle& vehicle, const Plan& plan) {
  const Timing& t = plan.timing;
  const Nanos others =
      t.lead + 2 * plan.majority() * t.vouch + 3 * (t.reaction + blocking_bits(vehicle) * t.bit);
  return others + 2 * muster_bits(plan) * t.bit <= t.beat;
}

}  // namespace

// A majority must manage a cycle between them: 2k + 1 that count, k + 1 that are void, and one that is too
// late to take back. More would only serve a babbler.
int musters_in_a_row(const Plan& plan) {
  return (3 * plan.musters.needed + plan.majority() - 1) / plan.majority();
}

double muster_bits(const Plan& plan) {
  return plan.musters.needed * (can::mean_bits(0) + Seconds(plan.musters.length) / plan.timing.bit);
}

// This layout has those choices, and no musters.
bool CoreLayout::gains_by_musters(const vehicle::Vehicle& vehicle, Choices choices) const {
  const vehicle::Hardware& hardware = vehicle.hardware;
  // Only the guardian's watchdog stops a paused node's answers.
  if (!hardware.muster || !hardware.monitor || !hardware.guardian ||
      vehicle.bound.omissions >= kMostMustersNeeded)
    return false;
  choices.musters = true;
  const CoreLayout with(vehicle, choices);
  const Plan& plan = with.plan_;
  const Timing& t = plan.timing;
  // Software answers a frame during its muster. Should that be cut short, it has the first vouch of a beat.
  const bool is_quick =
      plan.majority() > 1 && t.reaction < std::min(plan.musters.length, least_vouch_bits(plan) * t.bit);
  const bool in_one_window = vehicle.bound.window >= kCallBeats * t.beat;
  return plan.musters.nodes != 0 && is_quick && in_one_window &&
         (choices.long_musters || fits_in_a_beat(vehicle, plan)) && with.demand() + kLeastGain <= demand() &&
         with.upkeep() + kLeastUpkeepSaved <= upkeep();
}

// A computer's gates answer in roll calls instead. And whatever its gates answer, a silent babbler must be
// doubted before the stamp of a frame that it could repeat has come round.
void CoreLayout::lay_out_musters(const vehicle::Vehicle& vehicle, NodeSet quiet) {
  NodeSet nodes = quiet & ~vehicle.computers();
  const auto unit_for = [&](const StreamPlan& s) {
    return (stamp_lasts(plan_, s) - longest_silence(plan_)) / (Pulses::kDoubtedAge + 1);
  };
  const Nanos least_unit = kLeastAgeUnitBeats * plan_.timing.beat;
  for (const StreamPlan& s : streams_) nodes &= ~(unit_for(s) < least_unit ? only(s.sender) : 0);
  Nanos unit = 8 * least_unit;
  for (const StreamPlan& s : streams_)
    unit = std::min(unit, contains(nodes, s.sender) ? unit_for(s) : kNever);
  plan_.musters = {nodes, can::MusterRule{std::popcount(nodes)}.cost_bits() * plan_.timing.bit,
                   vehicle.bound.omissions + 1, unit};
}

can::MusterRule CoreLayout::muster_rule() const {
  if (plan_.musters.nodes == 0) return {};
  return {std::popcount(plan_.musters.nodes), plan_.id(Kind::muster),
          plan_.id(Kind::muster, count_of(Kind::muster, plan_) - 1)};
}

}  // namespace kestrel::deploy
