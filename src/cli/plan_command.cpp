#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cgen/header.hpp"
#include "cli/command.hpp"
#include "deploy/core.hpp"
#include "deploy/core_layout.hpp"
#include "deploy/deployment.hpp"
#include "deploy/vehicle_source.hpp"
#include "vehicle/pinned_streams.hpp"
#include "vehicle/revision.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

using Json = nlohmann::ordered_json;

Json guardians(const vehicle::Vehicle& vehicle, const deploy::CoreLayout& layout) {
  Json tables;
  for (NodeId node = 0; node < layout.plan().nodes; ++node) {
    for (const can::GuardianRule& rule : layout.guardian_rules(node)) {
      tables[vehicle.nodes[node].name].push_back({{"first_key", rule.first_key},
                                                  {"last_key", rule.last_key},
                                                  {"period_ns", rule.period.count()},
                                                  {"depth", rule.depth},
                                                  {"repeat_gap_ns", rule.repeat_gap.count()},
                                                  {"perishes", rule.perishes}});
    }
  }
  return {{"watchdog_ns", layout.watchdog().count()}, {"nodes", tables}};
}

// By the names of hardware/gates.v's parameters.
Json gates(const vehicle::Vehicle& vehicle, const deploy::CoreLayout& layout) {
  const can::MusterRule rule = layout.muster_rule();
  Json nodes;
  int next_slot = 0;
  for (NodeId node = 0; node < layout.plan().nodes; ++node) {
    nodes[vehicle.nodes[node].name] = {
        {"SLOTS", rule.slots},
        {"SLOT", contains(layout.plan().musters.nodes, node) ? next_slot++ : -1},
        {"FIRST_ID", rule.first_id},
        {"LAST_ID", rule.last_id}};
  }
  return nodes;
}

class PlanCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"VEHICLE", &vehicle_file_, "Vehicle file", kRequired},
            {"--guardians", &guardians_, "Print each node's bus guardian table instead, as JSON"},
            {"--muster", &muster_, "Print the muster's parameters for each node's gates instead, as JSON"},
            {"--vehicle", &tables_,
             "Print the vehicle's names and streams instead, for an application in firmware"},
            {"--c", &c_,
             "Print a C header instead, with the streams and functions that pack and unpack their signals"}};
  }

  int run() override {
    if (int{tables_} + int{guardians_} + int{muster_} + int{c_} > 1)
      throw vehicle::InputError("give either --vehicle or --guardians or --c or --muster");
    const vehicle::Vehicle declared = vehicle::load_vehicle(vehicle_file_);
    if (c_) {
      fmt::print("{}", cgen::header_for(declared));
      return kExitOk;
    }
    deploy::require_room(declared, deploy::kDefaultProtocol);
    if (tables_) {
      vehicle::require_pinned_streams(declared, vehicle_file_);
      fmt::print("{}", deploy::to_source(declared));
      return kExitOk;
    }
    const vehicle::Vehicle vehicle = vehicle::without_retired_load(declared);
    const deploy::CoreLayout layout(vehicle);
    if (muster_) {
      fmt::print("{}\n", gates(vehicle, layout).dump(2));
      return kExitOk;
    }
    if (guardians_ && !vehicle.hardware.guardian)
      throw vehicle::InputError(fmt::format("{} has no guardians: it says guardian = false", vehicle.name));
    fmt::print("{}", guardians_ ? guardians(vehicle, layout).dump(2) + "\n" : deploy::plan_source(vehicle));
    return kExitOk;
  }

 private:
  std::filesystem::path vehicle_file_;
  bool guardians_ = false;
  bool muster_ = false;
  bool tables_ = false;
  bool c_ = false;
};

const bool kPlanListed =
    list<PlanCommand>("plan", "Print the protocol's constant tables as C++ for firmware, or the streams as C",
                      "kestrel plan vehicles/kestrel-9.toml > plan.hpp");

}  // namespace
}  // namespace kestrel::cli
