#include "vehicle/scenario_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "vehicle/plant_table.hpp"
#include "vehicle/send_table.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/toml_table.hpp"

namespace kestrel::vehicle {
namespace {

constexpr double kOldestSeconds = 30 * 366 * 86'400.0;

using namespace std::chrono_literals;
using Keys = std::vector<std::string_view>;

// With a 29-bit identifier, the most bytes and the worst stuffing.
constexpr int kLongestFrameBits = 157;
constexpr int kLongestFdFrameBits = 733;
constexpr Nanos kShortestRepeat = 100us;
constexpr Nanos kShortestDrawnRepeat = 1ms;  // every node is asked how it stands
constexpr int kMostOverlapping = 1000;

struct Grammar {
  Keys required;
  Keys optional;
  std::string_view node_list{};  // which of them fills Fault::nodes
};

Grammar grammar_of(FaultKind kind) {
  switch (kind) {
    case FaultKind::crash:
      return {{"node"}, {"mid_frame", "restart_after_ms", "disk"}};
    case FaultKind::leave:
      return {{"node"}, {"restart_after_ms"}};
    case FaultKind::wrong_plan:
    case FaultKind::pause:
    case FaultKind::disk_full:
    case FaultKind::sync_fail:
      return {{"node"}, {"for_ms"}};
    case FaultKind::link_down:
    case FaultKind::bus_off:
      return {{"node"}, {"bus", "for_ms"}};
    case FaultKind::bus_down:
      return {{"bus"}, {"stuck", "for_ms"}};
    case FaultKind::split:
      return {{"side"}, {"bus", "for_ms"}, "side"};
    case FaultKind::flip:
      return {{"bit"}, {"bus", "seen_by", "class", "skip"}, "seen_by"};
    case FaultKind::last_bit:
      return {{}, {"bus", "rejected_by", "class", "skip", "crash_sender", "restart_after_ms"}, "rejected_by"};
    case FaultKind::noise:
      return {{"frame_error_rate"}, {"bus", "last_bit_share", "for_ms"}};
    case FaultKind::burst:
      return {{"frames"}, {"bus", "class", "skip"}};
    case FaultKind::babble:
      return {{"node"}, {"bus", "own_frames", "newest", "any_recent", "for_ms"}};
    case FaultKind::surge:
      return {{"class", "factor"}, {"for_ms"}};
    case FaultKind::power_cycle:
      return {{}, {"for_ms", "disk", "nodes"}, "nodes"};
    case FaultKind::restart:
      return {{}, {"node", "disk"}};
    case FaultKind::repair:
      return {{}, {"ends", "node", "bus", "class"}};
    case FaultKind::disk_corrupt:
      return {{"node"}, {}};
    case FaultKind::force:
      return {{"value"}, {"to", "for_ms"}};
    case FaultKind::send:
      return {{"stream"}, {"data", "signals"}};
    case FaultKind::omission:
    case FaultKind::resume:
    case FaultKind::left:
    case FaultKind::plan_refused:
    case FaultKind::misled:
    case FaultKind::scarce:
    case FaultKind::garbled:
    case FaultKind::driven_off:
    case FaultKind::switch_off:
    case FaultKind::unrecorded:
    case FaultKind::refilled:
      break;  // not among kScenarioKinds
  }
  return {};
}

// A segment has one cable, and its devices have no disks, classes or guardians.
Grammar grammar_of(const Fault& fault) {
  Grammar grammar = grammar_of(fault.kind);
  if (!fault.segment) return grammar;
  for (const std::string_view key : {"bus", "disk", "class", "newest", "any_recent", "crash_sender"}) {
    std::erase(grammar.required, key);
    std::erase(grammar.optional, key);
  }
  if (fault.kind == FaultKind::last_bit) std::erase(grammar.optional, "restart_after_ms");
  grammar.optional.emplace_back("segment");
  return grammar;
}

template <class Enum>
Enum read_choice(const TomlTable& table, std::string_view key, std::span<const std::string_view> names,
                 Enum fallback) {
  return static_cast<Enum>(table.choice(key, names).value_or(static_cast<std::size_t>(fallback)));
}

std::optional<FaultKind> read_kind(const TomlTable& table, std::string_view key) {
  Keys names;
  std::vector kinds(kScenarioKinds.begin(), kScenarioKinds.end());
  kinds.insert(kinds.end(), {FaultKind::force, FaultKind::send});  // which no campaign draws
  for (const FaultKind kind : kinds) names.push_back(name_of(kind));
  const auto index = table.choice(key, names);
  return index ? std::optional(kinds.at(*index)) : std::nullopt;
}

// To name a device is to name its segment.
std::optional<SegmentId> read_segment(const TomlTable& table, FaultKind kind, const Vehicle& vehicle) {
  const std::optional<Station> device = vehicle.find_device(table.text("node").value_or(""));
  const bool named = table.find("segment") != nullptr;
  if (!device && !named) return std::nullopt;
  if (!is_on_bus(kind) && !strikes_software(kind) && kind != FaultKind::repair)
    table.fail("kind", fmt::format("a {} fault cannot strike a segment or a plain device", name_of(kind)));
  return device && !named ? device->segment : segment_named(vehicle, table, "segment");
}

NodeId target_named(const Fault& fault, const Vehicle& vehicle, const TomlTable& table, std::string_view key,
                    std::string_view name) {
  if (!fault.segment) return node_named(vehicle, table, key, name);
  const Segment& segment = vehicle.segments[*fault.segment];
  const std::optional<NodeId> station = vehicle.find_station(*fault.segment, name);
  if (!station)
    table.fail(key, fmt::format("{} is not on segment {}", toml_string(name), toml_string(segment.name)));
  if (strikes_software(fault.kind) && !contains(segment.device_stations(), *station))
    table.fail("segment",
               fmt::format("a {} strikes the whole gateway, so leave out segment", name_of(fault.kind)));
  return *station;
}

NodeId read_node(const Fault& fault, const TomlTable& table, const Vehicle& vehicle) {
  const auto name = table.text("node");
  if (!name) return kNoNode;
  if (name == "any") return kAnyNode;
  if (name == "that" && fault.after && !fault.segment) return kThatNode;
  if (name == "that" && !vehicle.find_node(*name) && !vehicle.find_device(*name))
    table.fail("node", "\"that\" is the node of the event that `after` names, and cannot be on a segment");
  if (name == "leader" && !fault.segment) return kLeaderNode;
  return target_named(fault, vehicle, table, "node", *name);
}

void read_node_list(Fault& fault, const TomlTable& table, std::string_view key, const Vehicle& vehicle) {
  const toml::node* value = table.find(key);
  if (fault.kind == FaultKind::last_bit && (value == nullptr || value->is_number())) {
    fault.rejecter_count = table.integer(key, 1, kMaxNodes).value_or(1);
    return;
  }
  for (const std::string& name : table.texts(key))
    fault.nodes |= only(target_named(fault, vehicle, table, key, name));
  if (value != nullptr && fault.nodes == 0) table.fail(key, fmt::format("{} names no node", key));
}

void check_remedy(const Fault& fault, const TomlTable& table) {
  if (fault.ends && !lasts(*fault.ends)) {
    table.fail("ends", "repair ends only the kinds that take for_ms; a dead node needs kind = \"restart\"");
  }
  const bool repairs = fault.kind == FaultKind::repair;
  if (((repairs || fault.kind == FaultKind::restart) && fault.node == kLeaderNode) ||
      (repairs && fault.node == kAnyNode)) {
    table.fail("node", "name the node, or leave the key out to mean all");
  }
  if (fault.kind == FaultKind::restart && fault.disk != DiskFate::kept && fault.node == kNoNode) {
    table.fail("disk", "say whose disk with node = ...");
  }
}

// Each repeat costs the simulator work, unless it finds itself in force already.
void check_repeats(const Fault& fault, const TomlTable& table) {
  if (!fault.every) return;
  if ((fault.node == kAnyNode || fault.node == kLeaderNode) && *fault.every < kShortestDrawnRepeat) {
    table.fail("every_ms", "with node = \"any\" or \"leader\", every_ms must be at least 1");
  }
  if (lasts(fault.kind) && !fault.length) return;
  if (*fault.every < kShortestRepeat)
    table.fail("every_ms", "every_ms must be at least 0.1, which is about one frame");
  if (fault.length.value_or(0ns) / kMostOverlapping > *fault.every) {
    table.fail("for_ms", fmt::format("over {} repeats would be in force at once; for a fault that never lets "
                                     "up, leave out every_ms and for_ms",
                                     kMostOverlapping));
  }
}

void check_sense(const Fault& fault, const TomlTable& table, const Vehicle& vehicle) {
  const NodeSet all = fault.segment ? vehicle.segments[*fault.segment].all_stations() : vehicle.all_nodes();
  if (fault.kind == FaultKind::split && fault.nodes == all) {
    table.fail("side", "side names every node, so nothing is cut off");
  }
  const bool on_disk = fault.kind == FaultKind::disk_full || fault.kind == FaultKind::sync_fail ||
                       fault.kind == FaultKind::disk_corrupt;
  if (on_disk && fault.node < kMaxNodes && !vehicle.nodes[fault.node].is_computer()) {
    table.fail("node", toml_string(vehicle.nodes[fault.node].name) + " is not a computer, so it has no disk");
  }
  if (fault.newest && !fault.own_frames) table.fail("newest", "newest needs own_frames = true");
  if (fault.any_recent && !fault.own_frames) table.fail("any_recent", "any_recent needs own_frames = true");
  if (fault.any_recent && fault.newest) table.fail("any_recent", "give either any_recent or newest");
  if (fault.kind == FaultKind::power_cycle && fault.disk != DiskFate::kept && fault.nodes == 0) {
    table.fail("disk", "say whose disks with nodes = [...]");
  }
}

void check_cross_link(const Fault& fault, const TomlTable& table, const Vehicle& vehicle) {
  if (fault.bus != BusChoice::link) return;
  if (!vehicle.hardware.has_cross_link())
    table.fail("bus", "the vehicle has no cross-link; give it cross_link_mbit_s in [hardware]");
  if (!may_strike_cross_link(fault.kind) && fault.kind != FaultKind::repair)
    table.fail("bus", "only bus_down, link_down, split and noise can strike the cross-link");
  const NodeSet computers = vehicle.computers();
  if (fault.node < kMaxNodes && !contains(computers, fault.node))
    table.fail("node",
               toml_string(vehicle.nodes[fault.node].name) + " is not a computer, so it has no cross-link");
  if (fault.kind == FaultKind::split && ((fault.nodes & computers) == 0 || (computers & ~fault.nodes) == 0))
    table.fail("side", "only computers are on the cross-link, so side must name some of them and not all");
}

std::optional<Trigger> read_trigger(const TomlTable& table, const Vehicle& vehicle) {
  constexpr std::size_t kLongestMark = 200;
  if (table.find("after") == nullptr) {
    for (const std::string_view key : {"nth", "delay_ms"}) {
      if (table.find(key) != nullptr) table.fail(key, fmt::format("{} needs after = {{...}}", key));
    }
    return std::nullopt;
  }
  if (table.flag("at_power_on").value_or(false)) table.fail("after", "give either after or at_power_on");
  const TomlTable event = table.table("after").titled("after");
  event.allow_only({Trigger::kKindNames.begin(), Trigger::kKindNames.end()});
  const std::vector<std::string> keys = event.keys_in_file_order();
  if (keys.size() != 1) table.fail("after", "after names one event, such as {reached = \"armed\"}");
  const Trigger trigger{static_cast<Trigger::Kind>(std::ranges::find(Trigger::kKindNames, keys[0]) -
                                                   Trigger::kKindNames.begin()),
                        event.text(keys[0]).value(), table.integer("nth", 1, 1'000'000'000).value_or(1),
                        table.long_time("delay_ms", 1ms).value_or(0ns)};
  if (trigger.kind == Trigger::Kind::submit &&
      std::ranges::count(vehicle.streams, trigger.name, &Stream::name) == 0)
    table.fail("after", "no stream is named " + toml_string(trigger.name));
  if (trigger.kind == Trigger::Kind::view && trigger.name != Trigger::kShrinks &&
      trigger.name != Trigger::kGrows)
    table.fail("after", R"(a view either "shrinks" or "grows")");
  if (trigger.kind == Trigger::Kind::reached && trigger.name.size() > kLongestMark)
    table.fail("after", fmt::format("a mark's name has at most {} bytes", kLongestMark));
  return trigger;
}

Fault read_fault(const TomlTable& table, const Vehicle& vehicle) {
  table.require({"kind"});
  Fault fault;
  fault.kind = read_kind(table, "kind").value_or(fault.kind);
  fault.segment = read_segment(table, fault.kind, vehicle);
  const Grammar grammar = grammar_of(fault);
  Keys allowed{"kind", "at_ms", "at_power_on", "every_ms", "after", "nth", "delay_ms"};
  std::ranges::copy(grammar.required, std::back_inserter(allowed));
  std::ranges::copy(grammar.optional, std::back_inserter(allowed));
  const TomlTable named =
      table.titled(fmt::format("a {} fault{}", name_of(fault.kind), fault.segment ? " on a segment" : ""));
  named.allow_only(allowed);
  named.require(grammar.required);

  fault.at = table.long_time("at_ms", 1ms).value_or(0ns);
  if (table.flag("at_power_on").value_or(false)) {
    if (table.find("at_ms") != nullptr) table.fail("at_ms", "give either at_ms or at_power_on");
    fault.at = kAtPowerOn;
  }
  fault.after = read_trigger(table, vehicle);
  fault.every = table.long_time("every_ms", 1ms, 10us);
  fault.length = table.long_time("for_ms", 1ms);
  fault.node = read_node(fault, table, vehicle);
  fault.bus = read_choice(table, "bus", kBusChoiceNames, fault.bus);
  if (!grammar.node_list.empty()) read_node_list(fault, table, grammar.node_list, vehicle);
  if (table.find("class") != nullptr) fault.class_index = class_named(vehicle, table);
  fault.skip = table.integer("skip", 0, 1'000'000).value_or(0);
  fault.restart_after = table.long_time("restart_after_ms", 1ms);
  fault.mid_frame = table.flag("mid_frame").value_or(false);
  fault.disk = read_choice(table, "disk", kDiskFateNames, fault.disk);
  fault.stuck = read_choice(table, "stuck", kStuckNames, fault.stuck);
  const int bits = vehicle.framing.fd() ? kLongestFdFrameBits : kLongestFrameBits;
  fault.bit = table.integer("bit", -bits, bits - 1).value_or(0);
  fault.crash_sender = table.flag("crash_sender").value_or(false);
  fault.frame_error_rate = table.number("frame_error_rate", 0, 1).value_or(0);
  fault.last_bit_share = table.number("last_bit_share", 0, 1).value_or(0);
  fault.frames = table.integer("frames", 1, 1'000'000'000).value_or(1);
  fault.own_frames = table.flag("own_frames").value_or(false);
  fault.newest = table.flag("newest").value_or(false);
  fault.any_recent = table.flag("any_recent").value_or(false);
  fault.ends = read_kind(table, "ends");
  fault.factor = table.number("factor", 0.001, 1000).value_or(1);
  if (fault.kind == FaultKind::force) {
    const Force forced = read_forced_value(table, vehicle);
    fault.value = forced.value;
    fault.to = forced.to;
  }
  if (fault.kind == FaultKind::send) read_send(fault, table, vehicle);
  check_sense(fault, table, vehicle);
  check_cross_link(fault, table, vehicle);
  check_remedy(fault, table);
  check_repeats(fault, table);
  return fault;
}

template <class Enum>
std::string choice_text(Enum value, std::span<const std::string_view> names) {
  return toml_string(names[static_cast<std::size_t>(value)]);
}

// The text of every key that has a value, whatever the kind. Those at their default are left out.
std::vector<std::pair<std::string_view, std::string>> values_of(const Fault& fault, const Vehicle& vehicle) {
  std::vector<std::pair<std::string_view, std::string>> values;
  const auto put = [&](bool wanted, std::string_view key, const auto& value) {
    if (wanted) values.emplace_back(key, fmt::to_string(value));
  };
  std::vector<std::string> names;
  const auto name = [&](NodeId node) {
    return fault.segment ? vehicle.name_of({*fault.segment, node}) : vehicle.nodes[node].name;
  };
  for_each_node(fault.nodes, [&](NodeId node) { names.push_back(name(node)); });
  const std::string special = fault.node == kAnyNode ? "any" : fault.node == kThatNode ? "that" : "leader";

  put(fault.ends.has_value(), "ends", toml_string(name_of(fault.ends.value_or(fault.kind))));
  put(fault.node != kNoNode, "node", toml_string(fault.node < kMaxNodes ? name(fault.node) : special));
  if (fault.segment) put(true, "segment", toml_string(vehicle.segments[*fault.segment].name));
  put(true, "bus", choice_text(fault.bus, kBusChoiceNames));
  put(fault.class_index.has_value(), "class",
      toml_string(vehicle.classes[fault.class_index.value_or(0)].name));
  put(!names.empty(), grammar_of(fault.kind).node_list, toml_list(names));
  put(names.empty(), "rejected_by", fault.rejecter_count);
  put(fault.skip != 0, "skip", fault.skip);
  put(fault.mid_frame, "mid_frame", true);
  put(fault.disk != DiskFate::kept, "disk", choice_text(fault.disk, kDiskFateNames));
  put(true, "stuck", choice_text(fault.stuck, kStuckNames));
  put(true, "bit", fault.bit);
  put(fault.crash_sender, "crash_sender", true);
  put(true, "frame_error_rate", fault.frame_error_rate);
  put(fault.last_bit_share != 0, "last_bit_share", fault.last_bit_share);
  put(true, "frames", fault.frames);
  put(fault.own_frames, "own_frames", true);
  put(fault.newest, "newest", true);
  put(fault.any_recent, "any_recent", true);
  if (fault.kind == FaultKind::force)
    put(true, "value", toml_string(vehicle.plant.value().values[fault.value]));
  put(fault.to.has_value(), "to", fault.to.value_or(0));
  if (fault.kind == FaultKind::send) put(true, "stream", toml_string(vehicle.streams[fault.stream].name));
  put(true, "data", fmt::format("\"{:02x}\"", fmt::join(fault.data, "")));
  put(true, "factor", fault.factor);
  put(fault.restart_after.has_value(), "restart_after_ms", toml_time(fault.restart_after.value_or(0ns), 1ms));
  put(fault.length.has_value(), "for_ms", toml_time(fault.length.value_or(0ns), 1ms));
  return values;
}

std::string word_value(std::string_view key, std::string_view value) {
  double number = 0;
  const char* end = value.data() + value.size();
  const bool numeric = !value.empty() && std::from_chars(value.data(), end, number).ptr == end;
  const bool list = key == "side" || key == "seen_by" || key == "nodes" || (key == "rejected_by" && !numeric);
  if (value.starts_with('[') || value.starts_with('{') || value.starts_with('"')) return std::string(value);
  if (list) {
    std::vector<std::string> names;
    for (const auto name : std::views::split(value, ',')) names.emplace_back(name.begin(), name.end());
    return toml_list(names);
  }
  if (key == "node" || key == "class" || key == "segment" || key == "value" || key == "stream" ||
      key == "data")
    return toml_string(value);
  if (numeric) return fmt::to_string(number);
  return value == "true" || value == "false" ? std::string(value) : toml_string(value);
}

}  // namespace

Scenario parse_scenario(std::string_view text, const Vehicle& vehicle, std::string_view source) {
  const toml::table document = parse_toml(text, source);
  const TomlTable root(document, "a scenario file");
  root.allow_only({"duration_s", "seed", "age_s", "payload", "fault", "force"});
  Scenario scenario;
  scenario.duration = root.long_time("duration_s", 1s, 1us).value_or(scenario.duration);
  scenario.seed = root.integer<std::int64_t>("seed", 0, INT64_MAX).value_or(scenario.seed);
  scenario.age =
      std::chrono::microseconds(std::llround(1e6 * root.number("age_s", 0, kOldestSeconds).value_or(0)));
  scenario.payload = read_choice(root, "payload", kPayloadNames, scenario.payload);
  for (const TomlTable& table : root.tables("fault")) scenario.faults.push_back(read_fault(table, vehicle));
  for (const TomlTable& table : root.tables("force")) scenario.forces.push_back(read_force(table, vehicle));
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& file, const Vehicle& vehicle) {
  const std::string text = read_text(file);
  // Most likely a failed export, which must not pass as a run without faults.
  if (text.find_first_not_of(" \t\r\n") == std::string::npos) {
    throw InputError(
        fmt::format("{}:1: the file is empty; for a run without faults, give no scenario", file.string()));
  }
  return parse_scenario(text, vehicle, file.string());
}

Fault parse_fault(std::string_view text, const Vehicle& vehicle) {
  const toml::table document = parse_toml(text, "fault");
  return read_fault(TomlTable(document, "a fault"), vehicle);
}

std::string fault_text(std::span<const std::string> words) {
  std::string out;
  for (const std::string_view word : words) {
    const std::size_t equals = word.find('=');
    const bool bare = equals == std::string_view::npos;
    const std::string_view key = bare ? (out.empty() ? "kind" : word) : word.substr(0, equals);
    const std::string_view value = bare ? (out.empty() ? word : "true") : word.substr(equals + 1);
    out += fmt::format("{} = {}\n", toml_key(key), word_value(key, value));
  }
  return out;
}

std::string to_toml(const Trigger& event) {
  return fmt::format("{{{} = {}}}", Trigger::kKindNames.at(static_cast<std::size_t>(event.kind)),
                     toml_string(event.name));
}

std::string to_toml(const Fault& fault, const Vehicle& vehicle) {
  const Grammar grammar = grammar_of(fault);
  std::string out = fmt::format("kind = \"{}\"\n", name_of(fault.kind));
  for (const auto& [key, value] : values_of(fault, vehicle)) {
    if (std::ranges::count(grammar.required, key) + std::ranges::count(grammar.optional, key) > 0) {
      out += fmt::format("{} = {}\n", key, value);
    }
  }
  if (fault.at < 0ns) out += "at_power_on = true\n";
  if (fault.at > 0ns) out += fmt::format("at_ms = {}\n", toml_time(fault.at, 1ms));
  if (const std::optional<Trigger>& after = fault.after) {
    out += fmt::format("after = {}\n", to_toml(*after));
    if (after->nth != 1) out += fmt::format("nth = {}\n", after->nth);
    if (after->delay != 0ns) out += fmt::format("delay_ms = {}\n", toml_time(after->delay, 1ms));
  }
  if (fault.every) out += fmt::format("every_ms = {}\n", toml_time(*fault.every, 1ms));
  return out;
}

std::string to_toml(const Scenario& scenario, const Vehicle& vehicle) {
  std::string out =
      fmt::format("duration_s = {}\nseed = {}\n", toml_time(scenario.duration, 1s), scenario.seed);
  if (scenario.age != 0ns) out += fmt::format("age_s = {}\n", toml_time(scenario.age, 1s));
  if (scenario.payload != Payload::random) {
    out += fmt::format("payload = {}\n", choice_text(scenario.payload, kPayloadNames));
  }
  for (const Fault& fault : scenario.faults) out += "\n[[fault]]\n" + to_toml(fault, vehicle);
  for (const Force& force : scenario.forces) out += to_toml(force, vehicle.plant.value());
  return out;
}

}  // namespace kestrel::vehicle
