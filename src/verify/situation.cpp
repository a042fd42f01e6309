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
      majority_(std::popcount(computers_) / 2 + 1),
      faults_(vehicle, buses_in_use),
      buses_{BusWindow(vehicle), BusWindow(vehicle)},
      grace_(vehicle.bound.grace()),
      own_grace_(vehicle.bound.grace()),
      removal_grace_(vehicle.bound.grace()) {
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
  joined_ &= ~only(node);
  refresh();
}

void Situation::on_joined(NodeSet nodes) {
  for_each_node(nodes, [&](NodeId node) { joined_at_[node] = now_; });
  joined_ |= nodes;
  restarted_ &= ~nodes;
  blank_ &= ~nodes;
  put_out_ &= ~nodes;
  refresh();
}

void Situation::on_excluded(NodeId node) {
  if (!timeline_.throughout(now_ - vehicle_.bound.grace(), now_).group_stands) put_out_ |= only(node);
  joined_ &= ~only(node);
  refresh();
}

void Situation::on_new_view(NodeSet members) {
  view_ = members;
  put_out_ |= ~members;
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
  if (std::popcount(computers_ & ~(((view_ & ~restarted_) | wronged_) & health_.correct)) > most)
    return "more than f computers out";
  if (health_.babbled != 0 && !vehicle_.hardware.guardian) return "a node babbles without a guardian";
  return {};
}

// A babbler that no guardian stops takes the place of all the other frames.
BusSet Situation::jammed_buses() const {
  BusSet buses = health_.noisy | (vehicle_.hardware.guardian ? 0 : health_.babbled);
  for (BusId bus = 0; bus < kBusCount; ++bus) buses |= buses_[bus].jammed(now_) ? bus_bit(bus) : 0;
  return buses;
}

NodeSet Situation::reaching(int count, NodeSet computers, BusSet jammed) const {
  NodeSet nodes = 0;
  for_each_node(vehicle_.all_nodes(), [&](NodeId node) {
    if (std::popcount(health_.in_reach[jammed][node] & computers) >= count) nodes |= only(node);
  });
  return nodes;
}

bool Situation::has_quorum() const {
  const bool one_missing = (computers_ & ~health_.correct) != 0;
  return majority(health_.correct & ~(one_missing ? blank_ : 0), computers_);
}

// Reporting `excluded` does not by itself put a computer out: it still has its vote.
NodeSet Situation::counted() const {
  const NodeSet out = (view_ != 0 ? ~view_ : 0) | restarted_ | put_out_;
  return computers_ & (~out | wronged_ | overdue_);
}

bool Situation::group_stands() const {
  const NodeSet joined = reaching(majority_, counted(), 0);
  return majority(health_.correct & counted() & joined, computers_);
}

// The run starts at time 0.
PausingClock Situation::read(const PausingClock& clock) const {
  return {clock.time + (clock.runs ? std::max(now_, 0ns) - std::max(refreshed_, 0ns) : 0ns), clock.runs};
}

// Books the time since the last refresh to how things stood then.
void Situation::account() {
  removal_clock_ = removal_clock();
  rejoin_clock_ = rejoin_clock();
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
  const NodeSet in_group = joined_ & view_;
  const NodeSet back = in_group & ~timeline_.now().in_group;
  wronged_ &= health_.correct & ~back;
  overdue_ &= health_.correct & ~back;
  const bool stands = group_stands();
  if (!stands) put_out_ |= ~joined_;

  // Booting is no excess.
  const bool booting = now_ <= 0ns;
  const NodeSet faulty = vehicle_.all_nodes() & ~health_.correct;
  const NodeSet unsupported = faulty | (vehicle_.all_nodes() & ~reaching(majority_, counted(), 0));
  next_change_ = std::min({faults_.next_end(), booting ? 1ns : kNever, grace_.follow(now_, faulty),
                           own_grace_.follow(now_, quorum_lost_at_ ? health_.disabled : faulty),
                           removal_grace_.follow(now_, unsupported)});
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
  const NodeSet writable = computers_ & ~health_.bad_disks;
  const int copies = vehicle_.bound.crashes + 1;
  const Conditions conditions{
      .correct = health_.correct,
      .in_group = in_group,
      .entitled = in_group | wronged_,
      .unhindered = ~health_.hindered,
      .alive = ~health_.crashed,
      .unpaused = ~health_.paused,
      .established = ~unsupported & ~removal_grace_.removable(),
      .steady = ~grace_.catching_up(),
      .reaching_disks = reaching((std::popcount(computers_) + 1) / 2, writable, jammed),
      .reaching_copies = reaching(copies, writable, jammed),
      .within_bound = excess_.empty(),
      .calm = booting || (other.empty() && good_but_for_a_burst),
      .group_stands = stands};
  const bool cannot_restart = (!stands || view_ == 0) && std::popcount(health_.correct & writable) < copies;
  removal_clock_.runs = !outage && !quorum_lost_at_;
  rejoin_clock_.runs = removal_clock_.runs && !cannot_restart;
  timeline_.set(now_, conditions);
  timeline_.forget_before(now_ - kRemembered);
}

void Situation::end() {
  account();
  Conditions after = timeline_.now();
  after.in_group = after.entitled = 0;
  timeline_.set(now_ + 1ns, after);
}

}  // namespace kestrel::verify
