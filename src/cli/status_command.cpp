#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/bus_address.hpp"
#include "flatsat/folder.hpp"
#include "flatsat/status.hpp"
#include "fleet/roll.hpp"
#include "link/acceptor.hpp"

namespace kestrel::cli {
namespace {

using nlohmann::json;

std::string controller_text(const json& controller) {
  return fmt::format("{:<8} {:>3} {:>3}", controller.at("state").get<std::string>(),
                     controller.at("transmit_errors").get<int>(), controller.at("receive_errors").get<int>());
}

std::string health_text(const json& status) {
  fleet::Line line{.broken = status.at("broken"),
                   .program_failed = status.at("program_failed"),
                   .troubles = status.at("troubles")};
  if (!status.at("held_by").is_null()) line.troubles.emplace_back("held up");
  return line.verdict(true);
}

std::string bus_text(const json& status, const char* bus) {
  return fmt::format("{} {:.1f}% ({})", bus, 100 * status.at("bus_load").at(bus).get<double>(),
                     status.at("bus_state").at(bus).get<std::string>());
}

std::string standing_fault_text(const json& fault) {
  std::string text = fault.at("kind");
  for (const char* key : {"node", "bus", "segment"}) {
    if (fault.contains(key)) text += fmt::format(" {}={}", key, fault[key].get<std::string>());
  }
  return fmt::format("{} since {:.3f} s", text, fault.at("since_s").get<double>());
}

std::string log_text(const json& status) {
  return fmt::format("log:    {} entries short of f+1 copies, {} still to refill",
                     status.at("log").at("short_of_copies").get<std::uint64_t>(),
                     status.at("log").at("to_refill").get<std::uint64_t>());
}

void print(const json& status) {
  const json& nodes = status.at("nodes");
  fmt::print("{} with {} at {:.3f} s\nhealth: {}\nleader: {}\nview:   {} of {} nodes\nload:   {}, {}\n",
             status.at("vehicle").get<std::string>(), status.at("protocol").get<std::string>(),
             status.at("time_s").get<double>(), health_text(status),
             status.at("leader").is_null() ? "none" : status.at("leader").get<std::string>(),
             status.at("view").size(), nodes.size(), bus_text(status, "a"), bus_text(status, "b"));
  if (const auto link = status.find("cross_link"); link != status.end()) {
    fmt::print("link:   {} Mbit/s ({}), {} bytes carried\n", link->at("mbit_s").get<double>(),
               link->at("state").get<std::string>(), link->at("carried_bytes").dump());
  }
  for (const json& fault : status.at("faults")) fmt::print("fault:  {}\n", standing_fault_text(fault));
  fmt::print("so far: {} messages accepted, {} refused\n", status.at("accepted").dump(),
             status.at("refused").dump());
  fmt::print("{}\n\n", log_text(status));
  if (status.at("stopped")) fmt::print("It is stopped here, until `kestrel step` or `kestrel continue`.\n\n");
  if (const json& held = status.at("held_by"); !held.is_null()) {
    fmt::print("{} has held up the bus for {:.0f} s.\n\n", held.at("node").get<std::string>(),
               held.at("wall_s").get<double>());
  }
  fmt::print("{:<20} {:<8} {:<7} life  bus a    TEC REC  bus b    TEC REC\n", "node", "state", "in view");
  const json& view = status.at("view");
  for (const json& node : nodes) {
    const bool in_view = std::find(view.begin(), view.end(), node.at("name")) != view.end();
    fmt::print("{:<20} {:<8} {:<7} {:>4}  {}  {}\n", node.at("name").get<std::string>(),
               node.at("state").get<std::string>(), in_view ? "yes" : "no", node.at("life").get<int>(),
               controller_text(node.at("a")), controller_text(node.at("b")));
  }
}

class StatusCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {bus_argument(address_), {"--json", &json_, "Print one JSON object"}};
  }

  int run() override {
    if (fleet::is_fleet(address_)) {
      const std::vector<fleet::Line> lines = fleet::call_roll(address_);
      fmt::print("{}", json_ ? fleet::roll_json(lines) : fleet::roll_text(lines));
      return kExitOk;
    }
    if (flatsat::is_folder(address_)) return print_flatsat();
    const std::string text = link::ask(address_, {.role = link::Role::status, .token = bus_token()});
    if (fleet::is_fleet(address_)) return run();  // it has only just begun, and that was its own answer
    if (json_) {
      fmt::print("{}\n", text);
    } else {
      print(json::parse(text));
    }
    return kExitOk;
  }

 private:
  [[nodiscard]] int print_flatsat() const {
    const vehicle::Vehicle vehicle = flatsat::vehicle_of(address_);
    const auto [view, log] = flatsat::status_of(address_, vehicle);
    std::vector<std::string> members;
    for_each_node(view, [&](NodeId node) { members.push_back(vehicle.nodes[node].name); });
    const json status{{"vehicle", vehicle.name},
                      {"view", members},
                      {"log", {{"short_of_copies", log.short_of_copies}, {"to_refill", log.to_refill}}}};
    if (json_) {
      fmt::print("{}\n", status.dump());
    } else {
      fmt::print("{} on a flatsat\nview:   {} of {} nodes\n{}\n", vehicle.name, members.size(),
                 vehicle.nodes.size(), log_text(status));
    }
    return kExitOk;
  }

  std::string address_;
  bool json_ = false;
};

const bool kStatusListed = list<StatusCommand>(
    "status",
    "Show a running vehicle's view, leader, load and error counters, or a line for each of a fleet's",
    "kestrel status runs/bench");

}  // namespace
}  // namespace kestrel::cli
