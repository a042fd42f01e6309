#include "sim/console.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "vehicle/scenario_file.hpp"

namespace kestrel::sim {
namespace {

using Json = nlohmann::ordered_json;

constexpr Nanos kGaugePeriod = std::chrono::milliseconds(100);
constexpr auto kBusNames = std::to_array<const char*>({"a", "b"});
constexpr auto kErrorStateNames = std::to_array<std::string_view>({"active", "passive", "bus_off"});

std::string_view state_of(const Engine& engine, NodeId node) {
  if (!contains(engine.alive(), node)) return "dead";
  if (!contains(engine.running(), node)) return "stalled";
  return engine.status(node).member ? "member" : "joining";
}

Json describe_fault(const record::Fault& fault, const vehicle::Vehicle& vehicle) {
  Json described{{"kind", name_of(fault.kind)}};
  if (fault.node != kNoNode) described["node"] = vehicle.nodes[fault.node].name;
  if (fault.buses != 0) described["bus"] = vehicle::name_of_buses(fault.buses);
  described["since_s"] = Seconds(fault.at).count();
  if (fault.until != kNever) described["until_s"] = Seconds(fault.until).count();
  return described;
}

// A bit for each verify::Promise.
std::uint32_t broken_in(const verify::Verdict& verdict) {
  std::uint32_t broken = 0;
  for (int promise = 0; const verify::Finding& finding : verdict.findings)
    broken |= (finding.claimed && finding.breaches != 0 ? 1U : 0U) << promise++;
  return broken;
}

}  // namespace

std::vector<std::string> promises_in(std::uint32_t bits) {
  std::vector<std::string> names;
  for (int bit = 0; const std::string_view promise : verify::kPromiseNames) {
    if ((bits >> bit++ & 1) != 0) names.emplace_back(promise);
  }
  return names;
}

Json Console::describe_node(NodeId node, std::span<const record::Fault> faults) const {
  Engine& engine = simulation_.engine();
  Json described{{"name", job_.vehicle.nodes[node].name},
                 {"state", state_of(engine, node)},
                 {"life", simulation_.life(node)}};
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    const auto cuts_off = [&](const record::Fault& fault) {
      return contains(fault.buses, bus) &&
             (fault.kind == vehicle::FaultKind::bus_down ||
              (fault.kind == vehicle::FaultKind::link_down && fault.node == node));
    };
    const wire::ErrorCounters counters = engine.error_counters(node, bus);
    std::string_view state = kErrorStateNames[static_cast<int>(counters.state)];
    if (std::ranges::any_of(faults, cuts_off)) state = "down";
    if (!contains(engine.alive(), node)) state = "off";
    described[kBusNames[bus]] = {
        {"state", state}, {"transmit_errors", counters.transmit}, {"receive_errors", counters.receive}};
  }
  return described;
}

Json Console::status(bool stopped) const {
  const vehicle::Vehicle& vehicle = job_.vehicle;
  const Nanos now = simulation_.vehicle_time();
  const Standing standing = vitals_.standing(simulation_.engine(), now);
  const verify::Verdict& so_far = checker_.so_far();
  Json report{{"vehicle", vehicle.name},
              {"protocol", job_.protocol},
              {"time_s", Seconds(now).count()},
              {"leader", standing.leader != kNoNode ? Json(vehicle.nodes[standing.leader].name) : Json()},
              {"view", Json::array()},
              {"held_by", Json()},
              {"stopped", stopped},
              {"broken", promises_in(broken_in(so_far))},
              {"program_failed", simulation_.program_failed() || !so_far.program_failures.empty()},
              {"troubles", standing.health.troubles(standing.last_accept)},
              {"accepted", so_far.tally.accepted},
              {"refused", so_far.tally.refused},
              {"violations", so_far.violations()},
              {"gauges", Gauges(vehicle, standing, so_far, lag_, worst_lag_).describe(vehicle)},
              {"faults", Json::array()}};
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    report["bus_state"][kBusNames[bus]] = name_of(standing.health.buses[bus]);
    report["bus_load"][kBusNames[bus]] = standing.load[bus];
  }
  if (vehicle.hardware.has_cross_link()) {
    report["cross_link"] = {{"state", name_of(standing.health.cross_link)},
                            {"mbit_s", vehicle.hardware.cross_link_mbit_s()},
                            {"carried_bytes", simulation_.cross_link().carried_bytes()}};
  }
  report["log"] = {{"short_of_copies", standing.shortfall.short_of_copies},
                   {"to_refill", standing.shortfall.to_refill}};
  const std::vector<record::Fault> faults = vitals_.faults_in_force(simulation_.engine(), now);
  for (const record::Fault& fault : faults) report["faults"].push_back(describe_fault(fault, vehicle));
  for (record::SegmentLine line : vitals_.segment_faults(now)) {
    const NodeId station = std::exchange(line.fault.node, kNoNode);
    Json& described = report["faults"].emplace_back(describe_fault(line.fault, vehicle));
    described["segment"] = vehicle.segments[line.segment].name;
    if (station != kNoNode) described["node"] = vehicle.name_of({line.segment, station});
  }
  for_each_node(vehicle.all_nodes(), [&](NodeId node) {
    if (contains(standing.view, node)) report["view"].push_back(vehicle.nodes[node].name);
    report["nodes"].push_back(describe_node(node, faults));
  });
  return report;
}

std::string inject_by_hand(Simulation& simulation, const vehicle::Fault& fault) {
  if (const auto miss = simulation.intrude(fault))
    return fmt::format("{} had no effect: {}", vehicle::name_of(fault.kind), *miss);
  return fmt::format("{} injected at {:.3f} s", vehicle::name_of(fault.kind),
                     Seconds(simulation.vehicle_time() + std::max(fault.at, Nanos{0})).count());
}

std::string Console::inject(const link::Hello& request) {
  vehicle::Fault fault = vehicle::parse_fault(request.text, job_.vehicle);
  if (request.from_ns >= 0) {
    fault.at =
        std::max(fault.at, Nanos{0}) + std::min(Nanos{request.from_ns}, kNever) - simulation_.vehicle_time();
    if (fault.at < Nanos{0})
      throw vehicle::InputError("it has passed the moment that was chosen for the fleet");
  }
  return inject_by_hand(simulation_, fault);
}

void Console::answer_requests(bool stopped) {
  while (std::optional<link::Client> client = acceptor_.next(link::Role::inject, link::Role::status)) {
    try {
      if (client->hello.role == link::Role::status && !stopped && client->hello.text != kWakeNoNode)
        simulation_.engine().survey();
      client->answer({.text = client->hello.role == link::Role::status ? status(stopped).dump()
                                                                       : inject(client->hello)});
    } catch (const vehicle::InputError& error) {
      client->answer({.error = error.what()});
    }
  }
}

void Console::publish(Progress& progress, Nanos elapsed, bool stopped) {
  Standing standing = vitals_.standing(simulation_.engine(), simulation_.vehicle_time());
  const verify::Verdict& so_far = checker_.so_far();
  if (stopped || elapsed >= gauges_due_) {
    progress.gauges.store({job_.vehicle, standing, so_far, lag_, worst_lag_});
    gauges_due_ = elapsed + kGaugePeriod;
  }
  progress.elapsed_ns = elapsed.count();
  progress.vehicle_time = simulation_.vehicle_time();
  progress.accepted = so_far.tally.accepted;
  progress.refused = so_far.tally.refused;
  progress.violations = so_far.violations();
  progress.broken = broken_in(so_far);
  progress.program_failed = simulation_.program_failed() || !so_far.program_failures.empty();
  standing.health.stopped = stopped;
  progress.health = standing.health;
  progress.last_accept = standing.last_accept;
  progress.view = standing.view;
  progress.leader = standing.leader;
  progress.holding_up = 0;
  progress.heard_at = link::WallClock::now();
  progress.under_way = true;
}

void Console::answer_while_held(Hold hold) {
  while (std::optional<link::Client> client = acceptor_.next(link::Role::status, link::Role::status)) {
    Json report = status(false);
    report["held_by"] = {{"node", hold.name}, {"wall_s", Seconds(hold.waited).count()}};
    client->answer({.text = report.dump()});
  }
}

}  // namespace kestrel::sim
