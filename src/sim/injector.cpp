// When and whom faults strike, and the faults on the wire. The rest are in injector_*.cpp.
#include "sim/injector.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "vehicle/scenario_file.hpp"

namespace kestrel::sim {
namespace {

using vehicle::BusChoice;
using vehicle::Fault;
using vehicle::FaultKind;

constexpr std::uint64_t kFaultDraw = 0x6661'756C'7400;
constexpr std::uint64_t kBootFaultDraw = 0x626F'6F74'00;
constexpr std::size_t kMostWaiting = 1000;  // each is looked at for every frame

bool on_disk(FaultKind kind) {
  return kind == FaultKind::disk_full || kind == FaultKind::sync_fail || kind == FaultKind::disk_corrupt;
}

}  // namespace

Injector::Injector(const node::Setup& setup, const deploy::Deployment& deployment, link::Crew& crew,
                   Engine& engine, Recorder& recorder, const Lives& lives)
    : vehicle_(setup.vehicle),
      seed_(setup.seed),
      deployment_(deployment),
      crew_(crew),
      engine_(engine),
      recorder_(recorder),
      cross_link_(setup, engine) {
  for (int node = 0; node < kMaxNodes; ++node) nodes_[node].life = lives[node];
  engine.on_left = std::bind_front(&Injector::on_left, this);
  engine.on_medium = std::bind_front(&Injector::on_medium, this);
}

void Injector::boot(const std::vector<Fault>& faults) {
  if (std::ranges::any_of(faults, [](const Fault& one) { return one.after.has_value(); }))
    triggers_.begin_boot();
  const NodeSet absent = vehicle_.all_nodes() & ~start(vehicle_.all_nodes());
  for_each_node(absent, [&](NodeId node) { recorder_.add({.kind = FaultKind::crash, .node = node}); });
  for_each_node(absent & ~vehicle_.retired_nodes(),
                [&](NodeId node) { tell_mishap(FaultKind::crash, node); });
  vehicle::Random random(seed_, kBootFaultDraw);
  for (const Fault& fault : faults) {
    if (fault.at < Nanos{0}) note(fault, strike(fault, random), false);
  }
}

void Injector::arm(const std::vector<Fault>& faults) {
  for (const Fault& fault : faults) {
    const vehicle::Random random(seed_, kFaultDraw, faults_scheduled_++);
    if (fault.after) {
      follow_trigger(fault, random);
    } else if (fault.at >= Nanos{0}) {
      schedule(fault, engine_.now() + fault.at, random);
    } else if (fault.every) {
      schedule(fault, engine_.now() + *fault.every - -fault.at % *fault.every, random);
    }
  }
  graft_ticket_ = engine_.draw_ticket();
  triggers_.end_boot();
}

void Injector::graft(std::span<const Fault> faults, Nanos armed_at) {
  for (const Fault& fault : faults)
    schedule(fault, armed_at + fault.at, {seed_, kFaultDraw, faults_scheduled_++}, false, graft_ticket_);
}

Injector::Miss Injector::inject(const Fault& fault) {
  vehicle::Random random(seed_, kFaultDraw, faults_scheduled_++);
  if (fault.after) {
    follow_trigger(fault, random);
    return std::nullopt;
  }
  if (fault.at > Nanos{0}) {
    schedule(fault, engine_.now() + fault.at, random);
    return std::nullopt;
  }
  Miss miss = strike(fault, random);
  const bool missed = note(fault, miss, false);
  if (fault.every) schedule(fault, engine_.now() + *fault.every, random, missed);
  return miss;
}

void Injector::schedule(const Fault& fault, Nanos at, vehicle::Random random, bool missed_before,
                        std::optional<std::uint64_t> ticket) {
  engine_.at(at, ticket ? *ticket : engine_.draw_ticket(),
             [this, fault, at, random, missed_before]() mutable {
               if (at >= cease_) return;
               const bool missed = note(fault, strike(fault, random), missed_before);
               if (fault.every) schedule(fault, at + *fault.every, random, missed);
             });
}

void Injector::follow_trigger(const Fault& fault, vehicle::Random random) {
  const auto listed = unfired_.insert(unfired_.end(), fault);
  const auto fire = [this, listed, random](Nanos at, NodeId node) {
    Fault aimed = *listed;
    const bool needs_computer = on_disk(aimed.kind) || aimed.bus == BusChoice::link;
    if (aimed.node == vehicle::kThatNode && node != kNoNode &&
        (!needs_computer || vehicle_.nodes[node].is_computer()))
      aimed.node = node;
    aimed.after.reset();
    engine_.at(at, [this, listed, at] {
      if (at < cease_) unfired_.erase(listed);
    });
    schedule(aimed, at, random);
  };
  const auto await = [this, trigger = fault.after.value(), fire] { triggers_.await(trigger, fire); };
  fault.at > Nanos{0} ? engine_.at(engine_.now() + fault.at, await) : await();
}

std::vector<std::string> Injector::unfired() const {
  std::vector<std::string> sentences;
  for (const Fault& fault : unfired_) {
    const vehicle::Trigger& after = fault.after.value();
    std::string& text = sentences.emplace_back(
        fmt::format("the {} after {} never struck, since that did not come{} in time", name_of(fault.kind),
                    vehicle::to_toml(after), after.nth == 1 ? "" : fmt::format(" {} times", after.nth)));
    if (after.kind == vehicle::Trigger::Kind::frame && !triggers_.kinds_of_frame().empty())
      text += fmt::format("; the frames were of the kinds {}", fmt::join(triggers_.kinds_of_frame(), ", "));
  }
  return sentences;
}

// Returns whether the fault has ever missed.
bool Injector::note(const Fault& fault, const Miss& miss, bool missed_before) {
  if (!miss) return missed_before;
  ++misses_;
  if (!missed_before && on_miss) on_miss(fault, *miss);
  return true;
}

Injector::Miss Injector::strike(Fault fault, vehicle::Random& random) {
  if (fault.node == vehicle::kThatNode) return "its event has no node that it could strike";
  if (fault.kind == FaultKind::send)
    return engine_.send(fault.stream, fault.data)
               ? Miss()
               : name(vehicle_.streams[fault.stream].sender) + " is not running";
  if (vehicle_.hardware.is_stock()) {
    if (fault.bus == BusChoice::b && fault.kind != FaultKind::babble) return "stock adapters have no bus b";
    if (fault.bus == BusChoice::any || fault.bus == BusChoice::b) fault.bus = BusChoice::a;
  }
  if (fault.bus == BusChoice::any) fault.bus = random.chance(0.5) ? BusChoice::a : BusChoice::b;
  if (fault.segment) fault.bus = BusChoice::a;  // its one cable
  if (fault.kind == FaultKind::restart)
    return fault.segment ? restart_devices(fault, random) : restart(fault, random);
  if (fault.kind == FaultKind::repair) return repair(fault);
  if (fault.node == vehicle::kAnyNode || fault.node == vehicle::kLeaderNode) {
    fault.node = fault.segment ? random.pick_node(living_devices(*fault.segment)) : resolve(fault, random);
    if (fault.node == kNoNode) return "no node that it could strike is running";
  }
  // One that is in force may since have been overridden by another.
  if (fault.kind == FaultKind::force && !(fault.every && is_open(fault))) {
    if (!on_force) return "the plant is not running";
    at_end_of(fault, on_force({fault.value, fault.to, {}, {}}));
    return std::nullopt;
  }
  if (is_open(fault)) return "it is in force already";
  if (fault.every && is_on_bus(fault.kind) && !lasts(fault.kind) &&
      wire_of(fault).faults_waiting() >= kMostWaiting)
    return "too many faults are still waiting for their frames";
  if (fault.segment && strikes_software(fault.kind)) return strike_device(fault);
  if (fault.kind == FaultKind::pause || fault.kind == FaultKind::babble) return stall(fault, random);
  if (fault.kind == FaultKind::leave) return leave(fault);
  if (fault.kind == FaultKind::wrong_plan) return load_wrong_plan(fault);
  if (fault.kind == FaultKind::crash) {
    if (!contains(engine_.alive(), fault.node)) return crash_the_dead(fault);
    if (fault.mid_frame) {
      engine_.wire().inject(kBothBuses, wire::CrashMidFrame{fault.node}, remember(fault));
    } else {
      crash(fault.node, fault);
    }
  } else if (fault.kind == FaultKind::surge) {
    surge(fault);
  } else if (fault.kind == FaultKind::power_cycle) {
    power_cycle(fault);
  } else if (on_disk(fault.kind)) {
    strike_disk(fault);
  } else if (fault.bus == BusChoice::link) {
    write_down(fault, line(fault));
    at_end_of(fault, cross_link_.strike(fault));
  } else {
    strike_wire(fault);
  }
  return std::nullopt;
}

NodeId Injector::resolve(const Fault& fault, vehicle::Random& random) {
  engine_.survey();
  // While no computer stands out, or under a protocol that has no leader, the group depends on all alike.
  const bool computer =
      on_disk(fault.kind) || fault.node == vehicle::kLeaderNode || fault.bus == BusChoice::link;
  const NodeSet eligible = engine_.running() & (computer ? vehicle_.computers() : ~NodeSet{0});
  const NodeId chief = fault.node == vehicle::kLeaderNode ? leader() : kNoNode;
  if (chief != kNoNode && contains(eligible, chief)) return chief;
  NodeSet members = 0;
  for_each_node(eligible, [&](NodeId node) { members |= engine_.status(node).member ? only(node) : 0; });
  return random.pick_node(members != 0 ? members : eligible);
}

NodeId Injector::leader() const {
  const protocol::Status group = engine_.group_status();
  for (const NodeId node : {group.leader, group.successor}) {
    if (node < kMaxNodes && contains(engine_.running(), node)) return node;
  }
  return kNoNode;
}

void Injector::strike_wire(const Fault& fault) {
  const record::Fault noted = line(fault);
  const auto stand = [&](const wire::Fault& standing) {
    wire_of(fault).inject(noted.buses, standing);
    write_down(fault, noted);
    // With a length it ends by itself.
    if (!fault.length)
      at_end_of(fault,
                [this, fault, buses = noted.buses, standing] { wire_of(fault).lift(buses, standing); });
  };
  const auto aim = [&](const wire::Fault& aimed) {
    wire_of(fault).inject(noted.buses, aimed, remember(fault));
  };
  switch (fault.kind) {
    case FaultKind::link_down:
      return stand(wire::LinkDown{fault.node, noted.until});
    case FaultKind::bus_off:
      return stand(wire::BusOff{fault.node, noted.until});
    case FaultKind::bus_down:
      return stand(wire::BusDown{fault.stuck == vehicle::Stuck::dominant, noted.until});
    case FaultKind::split:
      return stand(wire::Split{fault.nodes, noted.until});
    case FaultKind::noise:
      return stand(wire::Noise{fault.frame_error_rate, fault.last_bit_share, noted.until});
    case FaultKind::flip:
      return aim(wire::Flip{fault.bit, fault.nodes != 0 ? fault.nodes : wire::kEveryNode, filter(fault)});
    case FaultKind::last_bit:
      return aim(wire::LastBit{fault.nodes, fault.rejecter_count, fault.crash_sender, filter(fault)});
    default:
      return aim(wire::Burst{fault.frames, filter(fault)});
  }
}

wire::FrameFilter Injector::filter(const Fault& fault) const {
  if (!fault.class_index && fault.skip == 0) return {};
  return [this, wanted = fault.class_index, skip = fault.skip](const can::Frame& frame) mutable {
    if (wanted) {
      const std::optional<StreamId> stream = deployment_.label(frame).stream;
      if (!stream || vehicle_.streams[*stream].class_index != *wanted) return false;
    }
    return skip == 0 || --skip < 0;
  };
}

// A fault that repeats is kept once, but the wire must be able to tell its repeats apart.
wire::FaultTag Injector::remember(Fault fault) {
  fault.at = {};
  const auto index = static_cast<wire::FaultTag>(std::ranges::find(aimed_, fault) - aimed_.begin());
  if (index == aimed_.size()) aimed_.push_back(fault);
  return index * kTagsOfAFault + aims_++ % kTagsOfAFault;
}

record::Fault Injector::line(const Fault& fault) const {
  const bool one_controller =
      fault.kind == FaultKind::babble && (deployment_.joins_buses() || vehicle_.hardware.is_stock());
  const BusSet buses = one_controller ? kBothBuses : buses_of(fault.bus);
  return {.at = engine_.now(),
          .until = fault.length ? engine_.now() + *fault.length : kNever,
          .side = fault.nodes,
          .factor = fault.kind == FaultKind::surge ? fault.factor : fault.frame_error_rate,
          .frames = fault.kind == FaultKind::burst ? fault.frames : 0,
          .class_index = static_cast<std::int16_t>(fault.class_index.value_or(-1)),
          .kind = fault.kind,
          .node = fault.node,
          .buses = is_on_bus(fault.kind) ? buses : BusSet{0},
          .disk = fault.disk,
          .dominant = fault.stuck == vehicle::Stuck::dominant};
}

void Injector::on_hit(const wire::Hit& hit) {
  if (hit.tag == kUnlisted) return;
  const Fault& fault = aimed(hit.tag);
  if (fault.kind == FaultKind::crash) return;
  record::Fault noted = line(fault);
  noted.at = hit.at;
  noted.buses = bus_bit(hit.bus);
  if (fault.kind != FaultKind::burst)
    noted.side = hit.seen_by &
                 (fault.segment ? vehicle_.segments[*fault.segment].all_stations() : vehicle_.all_nodes());
  write_down(fault, noted);
}

void Injector::on_kill(const wire::Kill& kill) {
  if (kill.tag != kUnlisted && aimed(kill.tag).segment) {
    Fault fault = aimed(kill.tag);
    fault.mid_frame = false;
    strike_device(fault);
    return;
  }
  if (contains(engine_.alive(), kill.node)) crash(kill.node, aimed(kill.tag));
}

}  // namespace kestrel::sim
