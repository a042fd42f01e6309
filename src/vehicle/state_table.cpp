#include "vehicle/state_table.hpp"

#include <fmt/format.h>

#include "vehicle/input_error.hpp"

namespace kestrel::vehicle {
namespace {

using namespace std::chrono_literals;

constexpr auto kMessageNames = std::to_array<std::string_view>({"mark", "part", "receipt"});
constexpr Nanos kMarkGap = 100ms;
constexpr Nanos kShortestUsualTransfer = 50ms;
constexpr std::size_t kLargestBacklog = 64 << 20;

NodeSet read_replicas(const Vehicle& vehicle, const TomlTable& table) {
  NodeSet replicas = 0;
  for (const std::string& name : table.texts("replicas")) {
    const NodeId node = node_named(vehicle, table, "replicas", name);
    if (contains(replicas, node)) table.fail("replicas", toml_string(name) + " is among the replicas twice");
    replicas |= only(node);
  }
  if (replicas == 0) table.fail("replicas", "a state needs at least one replica");
  return replicas;
}

StreamId declared_stream(const Vehicle& vehicle, const TomlTable& table, std::string_view key,
                         const std::string& name) {
  const auto stream = std::ranges::find(vehicle.streams, name, &Stream::name);
  if (stream == vehicle.streams.end() || !stream->is_declared())
    table.fail(key, "there is no stream named " + toml_string(name));
  return static_cast<StreamId>(stream - vehicle.streams.begin());
}

std::vector<StreamId> read_inputs(const Vehicle& vehicle, const TomlTable& table) {
  std::vector<StreamId> inputs;
  for (const std::string& name : table.texts("inputs")) {
    const StreamId id = declared_stream(vehicle, table, "inputs", name);
    if (std::ranges::count(inputs, id) != 0)
      table.fail("inputs", toml_string(name) + " is among the inputs twice");
    inputs.push_back(id);
  }
  if (inputs.empty()) table.fail("inputs", "a state needs at least one input");
  std::ranges::sort(inputs);
  return inputs;
}

// For so much of the bus, and on a stock adapter of its sender's time.
Nanos part_gap_for(const Vehicle& vehicle, int bytes, double share) {
  const Seconds on_bus{vehicle.framing.mean_message_bits(bytes) / vehicle.bitrate};
  const Seconds in_adapter = vehicle.framing.frames_for(bytes) * vehicle.hardware.reaction;
  const Seconds gap =
      (vehicle.hardware.is_stock() ? std::max(on_bus, (on_bus + in_adapter) / 2) : on_bus) / share;
  return std::chrono::ceil<std::chrono::microseconds>(gap);
}

// By default the parts take about a third of what the protocol and the other streams leave.
Nanos part_gap(const Vehicle& vehicle, const State& state, const TomlTable& table) {
  const int bytes = State::kPartLabelBytes + state.part_payload();
  if (!state.transfer) {
    const double left = 0.85 - 1.2 * vehicle.application_load();
    const double share = std::clamp(left / 3, 0.04, 0.15) / static_cast<double>(vehicle.states.size() + 1);
    return std::max<Nanos>(part_gap_for(vehicle, bytes, share), std::chrono::ceil<std::chrono::microseconds>(
                                                                    kShortestUsualTransfer / state.parts()));
  }
  if (const Nanos least = state.parts() * part_gap_for(vehicle, bytes, 0.5); *state.transfer < least) {
    table.fail("transfer_ms",
               fmt::format("transfer_ms must be at least {}, or the checkpoints take over half of the bus",
                           toml_time(least, 1ms)));
  }
  return std::chrono::floor<std::chrono::microseconds>(*state.transfer / state.parts());
}

std::vector<Stream> streams_of(const Vehicle& vehicle, const State& state, const TomlTable& table) {
  const Nanos gap = part_gap(vehicle, state, table);
  const std::array<Nanos, State::kMessages> gaps{kMarkGap, gap, std::max(kMarkGap, state.parts() * gap)};
  const std::array<int, State::kMessages> sizes{1, State::kPartLabelBytes + state.part_payload(),
                                                State::kReceiptBytes};
  std::vector<Stream> streams;
  for_each_node(state.replicas, [&](NodeId node) {
    for (int message = 0; message < State::kMessages; ++message) {
      streams.push_back(
          {.name = fmt::format("{}.{}@{}", state.name, kMessageNames[message], vehicle.nodes[node].name),
           .sender = node,
           .class_index = class_named(vehicle, table),
           .bytes = sizes[message],
           .period = gaps[message],
           .offset = {},
           .min_gap = gaps[message],
           .retired = vehicle.nodes[node].retired,
           .is_state = true,
           .origin = table.origin()});
    }
  });
  return streams;
}

// A state's streams come last, unless the file has since gained others.
std::size_t free_place(const Vehicle& vehicle, const TomlTable& table) {
  const std::vector<Stream>& all = vehicle.streams;
  const std::optional<std::string> after = table.text("after");
  if (!after) return all.size();
  std::size_t place = declared_stream(vehicle, table, "after", *after) + 1;
  while (place < all.size() && vehicle.is_hidden(place)) ++place;
  for (std::size_t later = place; later < all.size(); ++later) {
    if (vehicle.is_hidden(later))
      table.fail("after", fmt::format("that would renumber {}; give each earlier state its `after` too, and "
                                      "the gateways' reports their reports_from",
                                      toml_string(all[later].name)));
  }
  return place;
}

// Returns the first.
StreamId place_streams(Vehicle& vehicle, const std::vector<Stream>& own, const TomlTable& table) {
  std::vector<Stream>& all = vehicle.streams;
  std::size_t first = std::ranges::find_first_of(all, own, {}, &Stream::name, &Stream::name) - all.begin();
  if (first == all.size()) {
    first = free_place(vehicle, table);
    all.insert(all.begin() + static_cast<std::ptrdiff_t>(first), own.begin(), own.end());
    for (State& earlier : vehicle.states) {
      for (StreamId& input : earlier.inputs) input += input >= first ? own.size() : 0;
    }
  }
  if (all.size() > kMaxStreams)
    table.fail("replicas",
               fmt::format("with three for each replica, there are more than {} streams", kMaxStreams));
  for (std::size_t place = 0; place < own.size(); ++place) {
    const Stream& wanted = own[place];
    checked_name(table, "name", wanted.name);
    const std::size_t id = std::ranges::find(all, wanted.name, &Stream::name) - all.begin();
    // A resume can have put the nodes in another order.
    if (id >= std::min(all.size(), first + own.size()) ||
        (id - first) % State::kMessages != place % State::kMessages || !all[id].is_state ||
        all[id].sender != wanted.sender || all[id].bytes != wanted.bytes)
      table.fail("name", "this state needs the name of the stream " + toml_string(all[first].name));
  }
  return static_cast<StreamId>(first);
}

}  // namespace

void add_state(Vehicle& vehicle, const TomlTable& table) {
  table.allow_only(
      {"name", "replicas", "bytes", "inputs", "class", "every_ms", "patience_ms", "transfer_ms", "after"});
  table.require({"name", "replicas", "bytes", "inputs", "class"});
  State state{.name = checked_name(table, "name", *table.text("name")),
              .replicas = read_replicas(vehicle, table),
              .bytes = *table.integer("bytes", 1, kMaxStateBytes),
              .patience = table.long_time("patience_ms", 1ms),
              .transfer = table.time("transfer_ms", 1ms, 1ms)};
  if (std::ranges::count(vehicle.states, state.name, &State::name) != 0)
    table.fail("name", "a second state is named " + toml_string(state.name));
  state.first_stream = place_streams(vehicle, streams_of(vehicle, state, table), table);
  state.inputs = read_inputs(vehicle, table);
  const Nanos transfer = state.parts() * vehicle.streams[state.first_stream + State::kPart].period;
  state.every = table.long_time("every_ms", 1ms, 1ms).value_or(std::max<Nanos>(1s, 2 * transfer));
  if (const std::size_t backlog = vehicle.backlog_bytes(state); backlog > kLargestBacklog) {
    table.fail("inputs", fmt::format("the inputs that can come during a checkpoint need {} MiB, and the "
                                     "limit is {}; shorten transfer_ms",
                                     backlog >> 20, kLargestBacklog >> 20));
  }
  vehicle.states.push_back(std::move(state));
}

void require_unmixed_states(const Vehicle& vehicle) {
  for (const State& state : vehicle.states) {
    const NodeSet programs = state.replicas & vehicle.programmed_nodes();
    const NodeSet stand_ins = vehicle.stand_ins(state);
    if (programs == 0 || stand_ins == 0) continue;
    throw InputError(fmt::format(
        "{}{} keeps the state {} in a program, and {} has none, so its stand-in would overwrite that; give "
        "all the replicas a program, or none",
        vehicle.streams[state.first_stream].origin.prefix, vehicle.nodes[std::countr_zero(programs)].name,
        state.name, vehicle.nodes[std::countr_zero(stand_ins)].name));
  }
}

std::string to_toml(const State& state, const Vehicle& vehicle) {
  std::vector<std::string> replicas;
  for_each_node(state.replicas, [&](NodeId node) { replicas.push_back(vehicle.nodes[node].name); });
  std::vector<std::string> inputs;
  for (const StreamId id : state.inputs) inputs.push_back(vehicle.streams[id].name);
  std::string out = fmt::format(
      "\n[[state]]\nname = {}\nreplicas = {}\nbytes = {}\ninputs = {}\nclass = {}\nevery_ms = {}\n",
      toml_string(state.name), toml_list(replicas), state.bytes, toml_list(inputs),
      toml_string(vehicle.classes[vehicle.streams[state.first_stream].class_index].name),
      toml_time(state.every, 1ms));
  if (state.patience) out += fmt::format("patience_ms = {}\n", toml_time(*state.patience, 1ms));
  if (state.transfer) out += fmt::format("transfer_ms = {}\n", toml_time(*state.transfer, 1ms));
  return out;
}

}  // namespace kestrel::vehicle
