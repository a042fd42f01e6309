#include "sim/console.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "vehicle/scenario_file.hpp"

namespace kestrel::sim {
namespace {

using Json = nlohmann::ordered_json;

constexpr auto kBusNames = std::to_array<const char*>({"a", "b"});
constexpr auto kErrorStateNames = std::to_array<std::string_view>({"active", "passive", "bus_off"});

std::string_view state_of(const Engine& engine, NodeId node) {
  if (!contains(engine.alive(), node)) return "dead";
  if (!contains(engine.running(), node)) return "stalled";
  return engine.status(node).member ? "member" : "joining";
}

Json describe_node(Simulation& simulation, const Job& job, NodeId node) {
  Json described{{"name", job.vehicle.nodes[node].name},
                 {"state", state_of(simulation.engine(), node)},
                 {"life", simulation.life(node)}};
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    const wire::ErrorCounters counters = simulation.engine().wire().counters(node, bus);
    described[kBusNames[bus]] = {{"state", kErrorStateNames[static_cast<int>(counters.state)]},
                                 {"transmit_errors", counters.transmit},
                                 {"receive_errors", counters.receive}};
  }
  return described;
}

// Each computer counts what its own disk holds, so the fullest knows best.
// A count holds only while every computer of its view runs.
Json describe_log(const Engine& engine, NodeSet computers) {
  const NodeSet counted = engine.group_status().view & computers;
  const bool known = counted != 0 && (counted & ~engine.running()) == 0;
  protocol::Shortfall most = known ? protocol::Shortfall{} : protocol::at_least_one({});
  for_each_node(engine.running(), [&](NodeId node) {
    most.short_of_copies = std::max(most.short_of_copies, engine.status(node).shortfall.short_of_copies);
    most.to_refill = std::max(most.to_refill, engine.status(node).shortfall.to_refill);
  });
  return {{"short_of_copies", most.short_of_copies}, {"to_refill", most.to_refill}};
}

Json status(Simulation& simulation, const Job& job) {
  const protocol::Status group = simulation.engine().group_status();
  Json report{{"vehicle", job.vehicle.name},
              {"protocol", job.protocol},
              {"time_s", Seconds(simulation.vehicle_time()).count()},
              {"leader",
               group.leader < job.vehicle.nodes.size() ? Json(job.vehicle.nodes[group.leader].name) : Json()},
              {"view", Json::array()},
              {"held_by", Json()}};
  for (BusId bus = 0; bus < kBusCount; ++bus)
    report["bus_load"][kBusNames[bus]] = simulation.recent_load(bus);
  report["log"] = describe_log(simulation.engine(), job.vehicle.computers());
  for_each_node(job.vehicle.all_nodes(), [&](NodeId node) {
    if (contains(group.view, node)) report["view"].push_back(job.vehicle.nodes[node].name);
    report["nodes"].push_back(describe_node(simulation, job, node));
  });
  return report;
}

std::string inject(Simulation& simulation, const Job& job, const std::string& text) {
  const vehicle::Fault fault = vehicle::parse_fault(text, job.vehicle);
  if (const auto miss = simulation.intrude(fault))
    return fmt::format("{} had no effect: {}", vehicle::name_of(fault.kind), *miss);
  return fmt::format("{} injected at {:.3f} s", vehicle::name_of(fault.kind),
                     Seconds(simulation.vehicle_time() + std::max(fault.at, Nanos{0})).count());
}

}  // namespace

void answer_requests(link::Acceptor& acceptor, Simulation& simulation, const Job& job) {
  while (std::optional<link::Client> client = acceptor.next(link::Role::inject, link::Role::status)) {
    try {
      if (client->hello.role == link::Role::status) simulation.engine().survey();
      client->answer({.text = client->hello.role == link::Role::status
                                  ? status(simulation, job).dump()
                                  : inject(simulation, job, client->hello.text)});
    } catch (const vehicle::InputError& error) {
      client->answer({.error = error.what()});
    }
  }
}

void publish(Progress& progress, Simulation& simulation, Nanos elapsed, const verify::Verdict& so_far) {
  std::uint32_t broken = 0;
  for (int promise = 0; const verify::Finding& finding : so_far.findings)
    broken |= (finding.claimed && finding.breaches != 0 ? 1U : 0U) << promise++;
  const protocol::Status group = simulation.engine().group_status();
  progress.elapsed_ns = elapsed.count();
  progress.accepted = so_far.tally.accepted;
  progress.violations = so_far.violations();
  progress.broken = broken;
  progress.program_failed = simulation.program_failed();
  progress.view = group.view;
  progress.leader = group.leader;
  progress.holding_up = 0;
  progress.under_way = true;
}

void answer_while_held(link::Acceptor& acceptor, Simulation& simulation, const Job& job, Hold hold) {
  while (std::optional<link::Client> client = acceptor.next(link::Role::status, link::Role::status)) {
    Json report = status(simulation, job);
    report["held_by"] = {{"node", hold.name}, {"wall_s", Seconds(hold.waited).count()}};
    client->answer({.text = report.dump()});
  }
}

}  // namespace kestrel::sim
