#include "sim/vitals.hpp"

namespace kestrel::sim {
namespace {

using vehicle::FaultKind;

// Ten times what an accept may take after its delivery.
constexpr Nanos kLongWithoutAccept = std::chrono::milliseconds(500);

// Each computer counts what its own disk holds, so the fullest knows best.
// A count holds only while every computer of its view runs.
protocol::Shortfall shortfall_of(const Engine& engine, NodeSet counted) {
  const bool known = counted != 0 && (counted & ~engine.running()) == 0;
  protocol::Shortfall most = known ? protocol::Shortfall{} : protocol::at_least_one({});
  for_each_node(engine.running(), [&](NodeId node) {
    most.short_of_copies = std::max(most.short_of_copies, engine.status(node).shortfall.short_of_copies);
    most.to_refill = std::max(most.to_refill, engine.status(node).shortfall.to_refill);
  });
  return most;
}

BusState state_under(FaultKind kind) {
  if (kind == FaultKind::bus_down) return BusState::down;
  return kind == FaultKind::split ? BusState::split : BusState::disturbed;
}

}  // namespace

Vitals::Vitals(const vehicle::Vehicle& vehicle, bool keeps_log, Nanos begins)
    : vehicle_(vehicle),
      keeps_log_(keeps_log),
      seen_until_(begins),
      windows_{{{begins}, {begins}}},
      last_frame_{begins, begins},
      last_accept_(begins) {}

void Vitals::on_event(const record::Event& event) {
  if (event.kind == record::EventKind::submit) first_unaccepted_ = std::min(first_unaccepted_, event.at);
  if (event.kind != record::EventKind::accept) return;
  last_accept_ = event.at;
  first_unaccepted_ = kNever;
}

void Vitals::on_attempts(std::span<const record::Attempt> attempts) {
  for (const record::Attempt& attempt : attempts) {
    Carried& carried = windows_[1].buses[attempt.bus];
    // The segments of a cut cable carry frames at once; that time counts once.
    Nanos& free_from = free_from_[attempt.bus];
    carried.busy += std::max(attempt.end - std::max(attempt.start, free_from), Nanos{0});
    free_from = std::max(free_from, attempt.end);
    ++carried.frames;
    if (attempt.error != record::WireError::none || !attempt.accepted) {
      ++carried.failed;
    } else {
      last_frame_[attempt.bus] = free_from;
    }
  }
}

void Vitals::on_progress(Nanos at) {
  constexpr Nanos kWindow = std::chrono::milliseconds(500);
  seen_until_ = at;
  if (at - windows_[1].from >= kWindow) windows_ = {windows_[1], {at}};
}

void Vitals::note(const record::Fault& fault) {
  std::erase_if(faults_, [&](const record::Fault& earlier) {
    // What stops a node's software ends with its life.
    const bool runs_again = (fault.kind == FaultKind::resume || fault.kind == FaultKind::restart) &&
                            fault.node == earlier.node &&
                            (earlier.kind == FaultKind::pause || earlier.kind == FaultKind::babble ||
                             earlier.kind == FaultKind::wrong_plan);
    return earlier.until <= fault.at || fault.repairs(earlier) || runs_again;
  });
  if (vehicle::lasts(fault.kind)) faults_.push_back(fault);
}

void Vitals::on_segment(const record::SegmentLine& line) {
  if (line.kind != record::SegmentLine::Kind::fault) return;
  const record::Fault& fault = line.fault;
  const bool switches = fault.kind == FaultKind::crash || fault.kind == FaultKind::restart;
  std::erase_if(segment_faults_, [&](const record::SegmentLine& earlier) {
    const bool of_that_life = earlier.fault.node == fault.node && strikes_software(earlier.fault.kind);
    return earlier.fault.until <= fault.at ||
           (earlier.segment == line.segment && (fault.repairs(earlier.fault) || (switches && of_that_life)));
  });
  if (lasts(fault.kind) || fault.kind == FaultKind::crash) segment_faults_.push_back(line);
}

std::vector<record::SegmentLine> Vitals::segment_faults(Nanos now) const {
  std::vector<record::SegmentLine> lines = segment_faults_;
  std::erase_if(lines, [&](const record::SegmentLine& line) { return line.fault.until <= now; });
  return lines;
}

std::vector<record::Fault> Vitals::faults_in_force(const Engine& engine, Nanos now) const {
  std::vector<record::Fault> faults = faults_;
  std::erase_if(faults, [&](const record::Fault& fault) {
    const bool stalls = fault.kind == FaultKind::pause || fault.kind == FaultKind::babble;
    return fault.until <= now || (stalls && !contains(engine.alive() & ~engine.running(), fault.node));
  });
  return faults;
}

BusState Vitals::seen_state(BusId bus) const {
  const int frames = windows_[0].buses[bus].frames + windows_[1].buses[bus].frames;
  const int failed = windows_[0].buses[bus].failed + windows_[1].buses[bus].failed;
  if (2 * failed > frames) return BusState::jammed;
  if (keeps_log_ ? seen_until_ - last_frame_[bus] > vehicle_.bound.removal : frames == 0)
    return seen_until_ - free_from_[bus] < vehicle_.bound.removal && failed != 0 ? BusState::jammed
                                                                                 : BusState::silent;
  return failed != 0 ? BusState::disturbed : BusState::working;
}

bool Vitals::has_group(const Engine& engine, NodeSet members) const {
  if (!keeps_log_) return members != 0;
  const auto is_majority = [&](NodeSet nodes) {
    return 2 * std::popcount(nodes & computers_) > std::popcount(computers_);
  };
  // Those that one bus joins to this computer.
  const auto joined_to = [&](NodeId computer, BusId bus) {
    NodeSet joined = members;
    for (const record::Fault& fault : faults_in_force(engine, seen_until_)) {
      if (!contains(fault.buses, bus)) continue;
      if (fault.kind == FaultKind::bus_down) joined = 0;
      if (fault.kind == FaultKind::split) joined &= contains(fault.side, computer) ? fault.side : ~fault.side;
      if (fault.kind == FaultKind::link_down || fault.kind == FaultKind::bus_off) joined &= ~only(fault.node);
    }
    return joined;
  };
  bool has_quorum = false;
  for_each_node(members & computers_, [&](NodeId computer) {
    has_quorum |= is_majority(joined_to(computer, 0)) || is_majority(joined_to(computer, 1));
  });
  return has_quorum && seen_until_ - std::ranges::max(last_frame_) <= vehicle_.bound.removal;
}

Standing Vitals::standing(const Engine& engine, Nanos now) const {
  const protocol::Status told = engine.group_status();
  NodeSet members = 0;
  for_each_node(told.view & engine.running(),
                [&](NodeId node) { members |= engine.status(node).member ? only(node) : 0; });
  Standing standing{.health = {.nodes_out = static_cast<std::uint8_t>(std::popcount(nodes_ & ~members)),
                               .has_group = has_group(engine, members),
                               .accepts = first_unaccepted_ > seen_until_ - kLongWithoutAccept},
                    .last_accept = last_accept_};
  Health& health = standing.health;
  if (health.has_group) standing.view = told.view;
  if (health.has_group && told.leader != kNoNode && contains(members, told.leader))
    standing.leader = told.leader;
  standing.shortfall = shortfall_of(engine, standing.view & computers_);
  health.log_is_whole = !keeps_log_ || standing.shortfall.short_of_copies + standing.shortfall.to_refill == 0;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    health.buses[bus] = seen_state(bus);
    standing.load[bus] = Seconds(windows_[0].buses[bus].busy + windows_[1].buses[bus].busy) /
                         std::max(seen_until_ - windows_[0].from, Nanos{1});
  }
  NodeSet failing_disks = 0;
  if (vehicle_.hardware.has_cross_link()) health.cross_link = BusState::working;
  for (const record::Fault& fault : faults_in_force(engine, now)) {
    if (fault.is_on_cross_link())
      health.cross_link = std::min(BusState{health.cross_link}, state_under(fault.kind));
    if (fault.kind == FaultKind::disk_full || fault.kind == FaultKind::sync_fail)
      failing_disks |= only(fault.node);
    for (BusId bus = 0; bus < kBusCount; ++bus) {
      if (contains(fault.buses, bus))
        health.buses[bus] = std::min(health.buses[bus], state_under(fault.kind));
      if (health.buses[bus] == BusState::down) standing.load[bus] = 0;
    }
  }
  if (!contains(vehicle_.hardware.buses(), BusId{1})) health.buses[1] = BusState::absent;
  NodeSet faulty_segments = 0;
  for (const record::SegmentLine& line : segment_faults(now)) faulty_segments |= only(line.segment);
  health.faulty_segments = static_cast<std::uint8_t>(std::popcount(faulty_segments));
  health.failing_disks = static_cast<std::uint8_t>(std::popcount(failing_disks));
  return standing;
}

}  // namespace kestrel::sim
