#include "verify/situation.hpp"

#include <utility>

namespace kestrel::verify {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostStretches = 512;

void append_merging(std::vector<Stretch>& stretches, const Stretch& next, Nanos gap) {
  if (!stretches.empty() && next.from - stretches.back().to <= gap) {
    stretches.back().to = next.to;
  } else {
    stretches.push_back(next);
  }
}

}  // namespace

Situation::Situation(const vehicle::Vehicle& vehicle, BusSet buses_in_use)
    : vehicle_(vehicle),
      computers_(vehicle.computers()),
      faults_(vehicle, buses_in_use),
      buses_{BusWindow(vehicle), BusWindow(vehicle)} {
  joined_at_.fill(kLongAgo);
  refresh();
}

void Situation::on_fault(const record::Fault& fault) {
  using record::FaultKind;
  faults_.add(fault);
  if (fault.kind == FaultKind::power_cycle) joined_ = 0;
  const bool life_changes = fault.kind == FaultKind::crash || fault.kind == FaultKind::restart;
  if (life_changes && fault.node != kNoNode) joined_ &= ~only(fault.node);
  if (fault.kind == FaultKind::restart && fault.node != kNoNode) restarted_ |= only(fault.node);
  if (fault.disk == record::Disk::empty) blank_ |= disks_harmed(fault);
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if ((fault.buses >> bus & 1) == 0) continue;
    if (fault.kind == FaultKind::omission) buses_[bus].add_omission(fault.at);
    if (fault.kind == FaultKind::burst) buses_[bus].add_burst(fault.at, fault.frames);
  }
  refresh();
}

void Situation::on_attempts(std::span<const record::Attempt> attempts) {
  for (const record::Attempt& attempt : attempts) buses_[attempt.bus].add_attempt(attempt);
  for (const BusWindow& bus : buses_) next_change_ = std::min(next_change_, bus.next_change(now_));
}

void Situation::on_start(NodeId node) {
  faults_.mark_running(node);
  on_excluded(node);
}

void Situation::on_joined(NodeSet nodes) {
  for_each_node(nodes, [&](NodeId node) { joined_at_[node] = now_; });
  joined_ |= nodes;
  restarted_ &= ~nodes;
  blank_ &= ~nodes;
  refresh();
}

void Situation::on_excluded(NodeId node) {
  joined_ &= ~only(node);
  refresh();
}

void Situation::on_new_view(NodeSet members) {
  view_ = members;
  refresh();
}

void Situation::end_grace(NodeSet nodes, Nanos submitted) {
  const NodeSet before = unsteady_;
  for_each_node(nodes & unsteady_, [&](NodeId node) {
    if (submitted >= recovered_at_[node]) unsteady_ &= ~only(node);
  });
  if (unsteady_ != before) refresh();
}

std::string_view Situation::excess_other_than_omissions() const {
  const int most = vehicle_.bound.crashes;
  if (health_.joining == 0) return "no bus joins all correct nodes";
  if (std::popcount(view_ & ~health_.correct) > most) return "more than f failed nodes in the view";
  if (std::popcount(computers_ & ~(view_ & ~restarted_ & health_.correct)) > most)
    return "more than f computers out";
  if (health_.babbled != 0 && !vehicle_.hardware.guardian) return "a node babbles without a guardian";
  return {};
}

// A babbler that no guardian stops takes the place of all the other frames.
bool Situation::in_outage() const {
  BusSet jammed = health_.noisy | (vehicle_.hardware.guardian ? 0 : health_.babbled);
  for (BusId bus = 0; bus < kBusCount; ++bus) jammed |= buses_[bus].in_burst(now_) ? bus_bit(bus) : 0;
  return jammed != 0 && (health_.joining & ~health_.split & ~jammed) == 0;
}

bool Situation::has_quorum() const {
  const bool one_missing = (computers_ & ~health_.correct) != 0;
  return majority(health_.correct & ~(one_missing ? blank_ : 0), computers_);
}

// The run starts at time 0.
Nanos Situation::run_time_since_refresh() const { return std::max(now_, 0ns) - std::max(refreshed_, 0ns); }

// Books the time since the last refresh to how things stood then.
void Situation::account() {
  clock_ = clock();
  const Nanos from = std::max(std::exchange(refreshed_, now_), Nanos{0});
  if (excess_.empty() || now_ <= from) return;
  time_beyond_ += now_ - from;
  append_merging(beyond_, {from, now_, excess_}, merge_gap_);
  while (beyond_.size() > kMostStretches) {
    merge_gap_ = 2 * merge_gap_ + 1ms;
    for (const Stretch& stretch : std::exchange(beyond_, {})) append_merging(beyond_, stretch, merge_gap_);
  }
}

void Situation::follow_recoveries(NodeSet correct_before) {
  const NodeSet recovered = health_.correct & ~correct_before;
  for_each_node(recovered, [&](NodeId node) { recovered_at_[node] = now_; });
  recovered_alone_ = quorum_lost_at_ ? recovered_alone_ & ~recovered : recovered_alone_ | recovered;
  removable_ = (removable_ | recovered) & health_.correct;
  for_each_node(removable_, [&](NodeId node) {
    const Nanos ends = recovered_at_[node] + vehicle_.bound.grace();
    if (ends <= now_) {
      removable_ &= ~only(node);
    } else {
      next_change_ = std::min(next_change_, ends);
    }
  });
  unsteady_ = (unsteady_ | recovered) & removable_;
}

void Situation::refresh() {
  account();
  const NodeSet correct_before = std::exchange(health_, faults_.health_at(now_)).correct;

  // Booting is no excess.
  const bool booting = now_ <= 0ns;
  next_change_ = std::min(faults_.next_end(), booting ? 1ns : kNever);
  follow_recoveries(now_ == kLongAgo ? health_.correct : correct_before);
  bool good = false;
  bool good_but_for_a_burst = false;
  for (BusId bus = 0; BusWindow & window : buses_) {
    window.set_joining(now_, (health_.joining >> bus++ & 1) != 0);
    good |= window.good(now_, health_.correct);
    good_but_for_a_burst |= window.good_but_for_a_burst(now_, health_.correct);
    next_change_ = std::min(next_change_, window.next_change(now_));
  }
  const std::string_view other = excess_other_than_omissions();
  excess_ = booting ? "" : !other.empty() ? other : good ? "" : "more than k omissions on every whole bus";

  const NodeSet members = health_.correct & joined_ & view_;
  const Standing standing{.correct = health_.correct,
                          .in_group = joined_ & view_,
                          .unhindered = ~health_.hindered,
                          .alive = ~health_.crashed,
                          .unpaused = ~health_.paused,
                          .established = ~removable_,
                          .steady = ~unsteady_,
                          .within_bound = excess_.empty(),
                          .calm = booting || (other.empty() && good_but_for_a_burst),
                          .group_stands = majority(members, computers_),
                          .no_outage = !in_outage(),
                          .disks_writable = !majority(~members | health_.bad_disks, computers_)};
  quorum_lost_at_ = has_quorum() ? std::nullopt : std::optional(quorum_lost_at_.value_or(now_));
  clock_runs_ = standing.no_outage && !quorum_lost_at_;
  timeline_.set(now_, standing);
  timeline_.forget_before(now_ - kRemembered);
}

void Situation::end() {
  account();
  Standing after = timeline_.now();
  after.in_group = 0;
  timeline_.set(now_ + 1ns, after);
}

}  // namespace kestrel::verify
