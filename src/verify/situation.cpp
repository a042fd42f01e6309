#include "verify/situation.hpp"

#include <utility>

namespace kestrel::verify {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostStretches = 512;
constexpr int kBusOffBits = 128 * 11;  // the least that a controller stays so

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
      behind_(vehicle),
      spare_(vehicle),
      grace_(vehicle.bound.grace()),
      own_grace_(vehicle.bound.grace()),
      removal_grace_(vehicle.bound.grace()) {
  joined_at_.fill(kLongAgo);
  refresh();
}

void Situation::reckon_bus_off(const record::Fault& omission) {
  take_frames();
  if (!buses_[0].count_to_bus_off(omission.node)) return;
  on_fault({.at = omission.at,
            .until = omission.at + kBusOffBits * vehicle_->bit_time(),
            .kind = vehicle::FaultKind::driven_off,
            .node = omission.node,
            .buses = omission.buses});
}

void Situation::on_fault(const record::Fault& fault) {
  using vehicle::FaultKind;
  take_frames();
  if (fault.kind != FaultKind::driven_off || buses_[0].exceeded_for(fault.at, fault.node)) faults_.add(fault);
  faulted_ = true;
  spare_.on_fault();
  const bool counts = fault.node == kNoNode || !contains(outcasts(), fault.node);
  NodeSet afresh = fault.kind == FaultKind::power_cycle ? ~NodeSet{0} : 0;
  const bool life_changes = fault.kind == FaultKind::crash || fault.kind == FaultKind::restart;
  if (life_changes && fault.node != kNoNode) afresh = only(fault.node);
  joined_ &= ~afresh;
  for (BusWindow& window : buses_) window.forget(afresh);
  if (fault.kind == FaultKind::restart && fault.node != kNoNode) restarted_ |= only(fault.node);
  if (fault.disk == vehicle::DiskFate::empty) blank_ |= disks_harmed(fault);
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if ((fault.buses >> bus & 1) == 0) continue;
    if (fault.kind == FaultKind::omission) buses_[bus].add_omission(fault.at, counts);
    if (fault.kind == FaultKind::flip || fault.kind == FaultKind::last_bit)
      buses_[bus].add_aimed_error(fault.at);
    if (fault.kind == FaultKind::burst) buses_[bus].add_burst(fault.at, fault.frames);
  }
  refresh();
}

void Situation::carry_over(std::span<const int> classes, NodeSet added) {
  faults_.carry_over(classes, added);
  const bool renumbered = !classes.empty() && classes.back() + 1 != std::ssize(classes);
  if (added != 0 || renumbered) refresh();
}

void Situation::on_attempts(std::span<const record::Attempt> attempts) {
  if (attempts.empty()) return;
  behind_.on_wire_known();
  take_frames();
  frames_.erase(frames_.begin(),
                frames_.begin() + static_cast<std::ptrdiff_t>(std::exchange(frames_taken_, 0)));
  for (const record::Attempt& attempt : attempts) {
    // A sender that nobody hears is cut off from this bus, which counts only while the cut lasts.
    if (attempt.error == record::WireError::acknowledgement) continue;
    const bool copy = attempt.start == last_frame_.start && attempt.senders == last_frame_.senders;
    last_frame_ = {attempt.start,
                   attempt.end,
                   attempt.senders,
                   attempt.bus,
                   attempt.error != record::WireError::none,
                   attempt.accepted && !copy,
                   SpareCapacity::use_of(attempt)};
    frames_.push_back(last_frame_);
  }
  next_change_ = std::min(next_change_, next_telling_frame());
}

void Situation::take_frames() {
  for (; frames_taken_ < frames_.size() && frames_[frames_taken_].end <= now_; ++frames_taken_) {
    const Frame& frame = frames_[frames_taken_];
    if (frame.kept) behind_.on_frame(frame.start, frame.end, frame.senders);
    spare_.on_frame(frame.start, frame.end, frame.senders, frame.use, health_);
    const bool of_outcasts = frame.senders != 0 && (frame.senders & ~outcasts()) == 0;
    if (!of_outcasts) buses_[frame.bus].add_attempt(frame.end, frame.senders, frame.failed);
  }
}

Nanos Situation::next_telling_frame() const {
  const bool watching = behind_.watching();
  const NodeSet faulty = buses_[0].faulty_senders() | buses_[1].faulty_senders();
  Nanos due = now_;
  for (const Frame& frame : std::span(frames_).subspan(frames_taken_)) {
    due = std::max(due, frame.end);
    if (frame.failed || (frame.kept && watching) || (frame.senders & faulty) != 0) return due;
  }
  return kNever;
}

void Situation::on_start(NodeId node) {
  faults_.mark_running(node);
  joined_ &= ~only(node);
  refresh();
}

void Situation::on_joined(NodeSet nodes) {
  for_each_node(nodes, [&](NodeId node) { joined_at_[node] = now_; });
  take_frames();
  behind_.on_joined(nodes);
  joined_ |= nodes;
  restarted_ &= ~nodes;
  blank_ &= ~nodes;
  put_out_ &= ~nodes;
  refresh();
}

void Situation::on_excluded(NodeId node) {
  free_restarts().on_excluded(now_, node);
  if (!timeline_.throughout(now_ - vehicle_->bound.grace(), now_).group_stands) put_out_ |= only(node);
  joined_ &= ~only(node);
  refresh();
}

void Situation::on_new_view(NodeSet members) {
  take_frames();
  spare_.on_removed(now_, view_ & ~members & ~wronged_);
  view_ = members;
  put_out_ |= ~members;
  refresh();
}

void Situation::on_delivery(NodeSet nodes, Nanos submitted, bool timely) {
  take_frames();
  const bool ends_grace = timely && (nodes & grace_.catching_up()) != 0;
  if (!behind_.on_delivery(nodes, submitted) && !ends_grace) return;
  if (ends_grace) {
    grace_.on_urgent_delivery(nodes, submitted);
    own_grace_.on_urgent_delivery(nodes, submitted);
  }
  refresh();
  next_change_ = now_;  // a view may now be overdue at one of them
}

void Situation::on_past_delivery(Nanos at, NodeSet nodes, Nanos submitted) {
  const NodeSet new_to = timeline_.at(submitted).correct & timeline_.throughout(submitted + 1ns, at).correct;
  for_each_node(nodes & new_to & ~timeline_.at(at).steady,
                [&](NodeId node) { timeline_.end_grace(node, at); });
}

std::string_view Situation::excess_other_than_omissions() const {
  const int most = vehicle_->bound.crashes;
  if (health_.joining == 0) return "no bus joins all correct nodes";
  const NodeSet sound = health_.correct & ~behind_.nodes();
  if (std::popcount(view_ & ~sound) > most) return "more than f failed nodes in the view";
  // The product's own slow start excuses nothing.
  if (faulted_ && std::popcount(computers_ & ~(((view_ & ~restarted_) | wronged_) & sound)) > most)
    return "more than f computers out";
  if (health_.babbled != 0 && !vehicle_->hardware.guardian) return "a node babbles without a guardian";
  return {};
}

// A babbler that no guardian stops takes the place of all the other frames.
BusSet Situation::jammed_buses() const {
  BusSet buses = health_.noisy | (vehicle_->hardware.guardian ? 0 : health_.babbled);
  for (BusId bus = 0; bus < kBusCount; ++bus) buses |= buses_[bus].jammed(now_) ? bus_bit(bus) : 0;
  return buses;
}

// A node's own pause does not count: the disks are there for it to ask when it wakes.
NodeSet Situation::reaching(int count, NodeSet computers, BusSet jammed) const {
  NodeSet nodes = 0;
  for_each_node(vehicle_->all_nodes(), [&](NodeId node) {
    for (BusId bus = 0; bus < kBusCount; ++bus) {
      const NodeSet heard = (jammed & bus_bit(bus)) != 0 ? only(node) : health_.segment_of[bus][node];
      if (std::popcount(heard & health_.answering & computers) >= count) nodes |= only(node);
    }
  });
  return nodes;
}

bool Situation::has_quorum() const {
  const bool one_missing = (computers_ & ~health_.correct) != 0;
  return majority(health_.correct & ~behind_.nodes() & ~(one_missing ? blank_ : 0), computers_);
}

// Reporting `excluded` does not by itself put a computer out: it still has its vote.
NodeSet Situation::counted() const {
  const NodeSet out = (view_ != 0 ? ~view_ : 0) | restarted_ | put_out_;
  return computers_ & (~out | wronged_ | overdue_);
}

bool Situation::group_stands() const {
  const NodeSet joined =
      health_.only_dead_buses ? computers_ : health_.connected & reaching(majority_, counted(), 0);
  return majority(counted() & joined, computers_) && !behind_.excuses_restart(~(counted() & joined));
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
  if (now_ <= from) return;
  if ((health_.passed_over & view_) != 0) time_passed_over_ += now_ - from;
  if (timeline_.now().beyond_suspicion() != 0) time_guarded_ += now_ - from;
  if (excess_.empty()) return;
  time_beyond_ += now_ - from;
  append_merging(beyond_, {from, now_, excess_}, merge_gap_);
  while (beyond_.size() > kMostStretches) {
    merge_gap_ = 2 * merge_gap_ + 1ms;
    for (const Stretch& stretch : std::exchange(beyond_, {})) append_merging(beyond_, stretch, merge_gap_);
  }
}

void Situation::refresh() {
  account();
  take_frames();
  health_ = faults_.health_at(now_);
  const Nanos behind_changes = behind_.follow(now_, health_);
  if (quorum_lost_at_ && has_quorum()) outages_.add(*quorum_lost_at_, now_);
  quorum_lost_at_ = has_quorum() ? std::nullopt : std::optional(quorum_lost_at_.value_or(now_));
  const NodeSet in_group = joined_ & view_;
  const NodeSet back = in_group & ~timeline_.now().in_group;
  wronged_ &= health_.correct & ~back;
  overdue_ &= health_.correct & ~back;
  const bool stands = group_stands();
  if (!stands) put_out_ |= ~joined_;

  // Booting is no excess.
  const bool booting = now_ <= 0ns;
  const NodeSet faulty = vehicle_->all_nodes() & ~health_.correct;
  const NodeSet unsupported =
      vehicle_->all_nodes() & ~(stands ? health_.correct & reaching(majority_, counted(), 0) : 0);
  next_change_ = std::min({health_.next_change, behind_changes, next_telling_frame(), booting ? 1ns : kNever,
                           grace_.follow(now_, faulty),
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
  const int copies = vehicle_->bound.crashes + 1;
  const Conditions conditions{
      .correct = health_.correct,
      .in_group = in_group,
      .entitled = in_group | wronged_,
      .unhindered = ~health_.hindered,
      .alive = ~health_.crashed,
      .unpaused = ~health_.paused,
      .established = crosswise().excuses_removal(now_) ? 0 : ~unsupported & ~removal_grace_.removable(),
      .steady = ~grace_.catching_up(),
      .reaching_disks = reaching((std::popcount(computers_) + 1) / 2, writable, jammed),
      .reaching_copies = reaching(copies, writable, jammed),
      .within_bound = excess_.empty(),
      .calm = booting || (other.empty() && good_but_for_a_burst),
      .group_stands = stands};
  const bool must_restart =
      !stands || view_ == 0 || (!majority(in_group, computers_) && may_be_restarting_freely());
  const bool cannot_restart = must_restart && std::popcount(health_.correct & writable) < copies;
  removal_clock_.runs = !outage && !quorum_lost_at_;
  rejoin_clock_.runs = removal_clock_.runs && !cannot_restart;
  const NodeSet joining = faulted_ ? health_.correct & ~conditions.entitled : 0;
  spare_.follow(now_, !outage && majority(health_.connected, computers_), joining, !stands);
  timeline_.set(now_, conditions);
  timeline_.forget_before(remembered_from());
}

void Situation::end() {
  account();
  Conditions after = timeline_.now();
  after.in_group = after.entitled = 0;
  timeline_.set(now_ + 1ns, after);
}

}  // namespace kestrel::verify
