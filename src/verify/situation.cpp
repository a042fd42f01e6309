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
      buses_{BusWindow(vehicle), BusWindow(vehicle)},
      grace_(vehicle.bound.grace()),
      own_grace_(vehicle.bound.grace()) {
  joined_at_.fill(kLongAgo);
  refresh();
}

void Situation::on_fault(const record::Fault& fault) {
  using vehicle::FaultKind;
  faults_.add(fault);
  if (fault.kind == FaultKind::power_cycle) joined_ = 0;
  const bool life_changes = fault.kind == FaultKind::crash || fault.kind == FaultKind::restart;
  if (life_changes && fault.node != kNoNode) joined_ &= ~only(fault.node);
  if (fault.kind == FaultKind::restart && fault.node != kNoNode) restarted_ |= only(fault.node);
  if (fault.disk == vehicle::DiskFate::empty) blank_ |= disks_harmed(fault);
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if ((fault.buses >> bus & 1) == 0) continue;
    if (fault.kind == FaultKind::omission) buses_[bus].add_omission(fault.at);
    if (fault.kind == FaultKind::flip || fault.kind == FaultKind::last_bit)
      buses_[bus].add_aimed_error(fault.at);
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
  wronged_ &= ~nodes;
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
  grace_.on_urgent_delivery(nodes, submitted);
  own_grace_.on_urgent_delivery(nodes, submitted);
  refresh();
  next_change_ = now_;  // a view may now be overdue at one of them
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
BusSet Situation::jammed_buses() const {
  BusSet jammed = health_.noisy | (vehicle_.hardware.guardian ? 0 : health_.babbled);
  for (BusId bus = 0; bus < kBusCount; ++bus) jammed |= buses_[bus].jammed(now_) ? bus_bit(bus) : 0;
  return jammed;
}

bool Situation::has_quorum(NodeSet without) const {
  const bool one_missing = (computers_ & ~health_.correct) != 0;
  return majority(health_.correct & ~without & ~(one_missing ? blank_ : 0), computers_);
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

void Situation::refresh() {
  account();
  health_ = faults_.health_at(now_);
  quorum_lost_at_ = has_quorum() ? std::nullopt : std::optional(quorum_lost_at_.value_or(now_));
  wronged_ &= health_.correct;

  // Booting is no excess.
  const bool booting = now_ <= 0ns;
  const NodeSet faulty = vehicle_.all_nodes() & ~health_.correct;
  next_change_ = std::min({faults_.next_end(), booting ? 1ns : kNever, grace_.follow(now_, faulty),
                           own_grace_.follow(now_, quorum_lost_at_ ? health_.disabled : faulty)});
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

  const BusSet jammed = jammed_buses();
  const bool outage = jammed != 0 && (jammed | health_.broken) == kBothBuses;
  const NodeSet members = health_.correct & joined_ & view_;
  const Conditions conditions{.correct = health_.correct,
                              .in_group = joined_ & view_,
                              .unhindered = ~health_.hindered,
                              .alive = ~health_.crashed,
                              .unpaused = ~health_.paused,
                              .established = ~grace_.removable(),
                              .steady = ~grace_.catching_up(),
                              .reaching_disks = ~health_.short_of_disks[jammed],
                              .within_bound = excess_.empty(),
                              .calm = booting || (other.empty() && good_but_for_a_burst),
                              .group_stands = majority(members | wronged_, computers_)};
  clock_runs_ = !outage && !quorum_lost_at_;
  timeline_.set(now_, conditions);
  timeline_.forget_before(now_ - kRemembered);
}

void Situation::end() {
  account();
  Conditions after = timeline_.now();
  after.in_group = 0;
  timeline_.set(now_ + 1ns, after);
}

}  // namespace kestrel::verify
