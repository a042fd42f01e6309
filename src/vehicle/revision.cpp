#include "vehicle/revision.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "vehicle/input_error.hpp"
#include "vehicle/numbering.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::vehicle {
namespace {

template <class... Values>
void require(bool condition, fmt::format_string<Values...> reason, Values&&... values) {
  if (!condition) throw InputError(fmt::format(reason, std::forward<Values>(values)...));
}

// Replaces the item of that name, or adds this one. Returns the one that was there.
template <class Item>
std::optional<Item> put(std::vector<Item>& items, const Item& item) {
  const auto found = std::ranges::find(items, item.name, &Item::name);
  if (found != items.end()) return std::exchange(*found, item);
  items.push_back(item);
  return std::nullopt;
}

void carry_classes(Vehicle& merged, const Vehicle& earlier, const Vehicle& next) {
  for (const MessageClass& each : next.classes) {
    require(put(merged.classes, each).value_or(each) == each,
            "the deadline of class {:?} has changed; give the class a new name", each.name);
  }
  std::ranges::stable_sort(merged.classes, {}, &MessageClass::deadline);
  for (Stream& stream : merged.streams)
    stream.class_index = merged.find_class(earlier.classes[stream.class_index].name).value();
}

// Majorities and copies are counted among the computers, so another set could forget what this one promised.
void carry_nodes(Vehicle& merged, const Vehicle& next) {
  constexpr std::string_view kSame = "the computers hold the log and must stay the same";
  for (Node& node : merged.nodes) {
    require(!node.is_computer() || next.find_node(node.name), "computer {:?} is gone, but {}", node.name,
            kSame);
    node = {.name = node.name, .role = node.role, .program = {}, .retired = true};
  }
  for (int place = 0; Node node : next.nodes) {
    node.rank = node.rank.value_or(place);
    ++place;
    const bool was_computer = put(merged.nodes, node).value_or(Node{}).is_computer();
    require(node.is_computer() == was_computer, "{:?} is {} a computer, but {}", node.name,
            was_computer ? "no longer" : "now", kSame);
  }
  require(merged.nodes.size() <= kMaxNodes, "it would have over {} nodes, counting the retired", kMaxNodes);
}

void carry_streams(Vehicle& merged, const Vehicle& next) {
  for (Stream& stream : merged.streams) stream.retired = !stream.is_report;
  for (int place = 0; Stream stream : next.streams) {
    if (stream.is_report) continue;  // they go with the segments, which must stay the same
    stream.rank = stream.rank.value_or(place);
    ++place;
    stream.sender = merged.find_node(next.nodes[stream.sender].name).value();
    stream.class_index = merged.find_class(next.classes[stream.class_index].name).value();
    // Its rate was derived from the load of that time.
    if (const auto old = std::ranges::find(merged.streams, stream.name, &Stream::name);
        stream.is_state && old != merged.streams.end())
      stream.min_gap = stream.period = old->period;
    Stream was = put(merged.streams, stream).value_or(stream);
    const auto keeps = [&](bool same, std::string_view what) {
      require(same, "the {} of stream {:?} has changed; give the stream a new name", what, stream.name);
    };
    keeps(was.sender == stream.sender, "sender");
    keeps(was.bytes == stream.bytes, "size");
    keeps(was.signals == stream.signals, "layout of the signals");
    was.retired = stream.retired;
    was.can_id = stream.can_id;
    was.rank = stream.rank;
    was.apid = stream.apid;
    was.place = stream.place;
    was.ground = stream.ground;
    keeps(was == stream, "class or timing");
  }
  for (Stream& stream : merged.streams) {
    const auto has_its_id = [&](const Stream& other) {
      return &other != &stream && other.can_id == stream.can_id;
    };
    if (stream.retired && std::ranges::any_of(merged.streams, has_its_id)) stream.can_id.reset();
  }
  require(merged.streams.size() <= kMaxStreams, "it would have over {} streams, counting the retired",
          kMaxStreams);
}

// A state is all of its inputs since the log began, so no rule of it can change half way.
void carry_states(Vehicle& merged, const Vehicle& earlier, const Vehicle& next) {
  const auto carried = [&](StreamId id) {
    return static_cast<StreamId>(std::ranges::find(merged.streams, next.streams[id].name, &Stream::name) -
                                 merged.streams.begin());
  };
  merged.states.clear();
  for (State state : next.states) {
    for (StreamId& input : state.inputs) input = carried(input);
    std::ranges::sort(state.inputs);
    state.first_stream = carried(state.first_stream);
    for_each_node(std::exchange(state.replicas, 0), [&](NodeId node) {
      state.replicas |= only(merged.find_node(next.nodes[node].name).value());
    });
    const auto was = std::ranges::find(earlier.states, state.name, &State::name);
    if (was == earlier.states.end()) {
      require(state.first_stream >= earlier.streams.size(), "state {:?} was removed once; give it a new name",
              state.name);
      require(!merged.hardware.disk_retention || state.patience,
              "state {:?} is new, and the disks may have dropped the start of the log; give it patience_ms",
              state.name);
    } else {
      state.first_stream = was->first_stream;
      require(std::tie(state.replicas, state.bytes, state.inputs, state.transfer) ==
                  std::tie(was->replicas, was->bytes, was->inputs, was->transfer),
              "state {:?} has changed, other than in every_ms or patience_ms; give it a new name",
              state.name);
      // A stand-in's state is noise to a program, and its checkpoints would replace the program's.
      const auto has_stand_in = [&](const Vehicle& vehicle) { return vehicle.stand_ins(state) != 0; };
      const auto has_program = [&](const Vehicle& vehicle) {
        return (vehicle.programmed_nodes() & state.replicas) != 0;
      };
      require(!(has_stand_in(earlier) && has_program(merged)),
              "state {:?} was kept by stand-ins, and now has programs; give it a new name", state.name);
      require(!(has_program(earlier) && has_stand_in(merged)),
              "state {:?} was kept by programs, and a stand-in would overwrite it; give each replica its "
              "program, or the state a new name",
              state.name);
    }
    merged.states.push_back(std::move(state));
  }
}

// They go with the plant, which may change.
std::vector<Segment> without_wirings(std::vector<Segment> segments) {
  for (Segment& segment : segments) {
    for (Mapping& mapping : segment.mappings) mapping.wirings = {};
  }
  return segments;
}

// The record is judged by its latest vehicle, so each frame on a segment must keep its meaning.
void keep_segments(Vehicle& merged, const Vehicle& earlier, const Vehicle& next) {
  std::vector<Segment> segments = next.segments;
  for (std::size_t id = 0; Segment & segment : segments) {
    if (id < earlier.segments.size()) segment.reports = earlier.segments[id++].reports;
    for (NodeId& node : segment.gateways) node = merged.find_node(next.nodes[node].name).value();
    for (Mapping& mapping : segment.mappings) {
      const auto same = std::ranges::find(merged.streams, next.streams[mapping.stream].name, &Stream::name);
      mapping.stream = static_cast<StreamId>(same - merged.streams.begin());
    }
    std::ranges::sort(segment.mappings, {}, &Mapping::stream);
  }
  const auto keeps_id = [&](const Mapping& mapping) {
    return merged.streams[mapping.stream].can_id == earlier.streams[mapping.stream].can_id;
  };
  const auto keeps_ids = [&](const Segment& segment) {
    return std::ranges::all_of(segment.mappings, keeps_id);
  };
  require(without_wirings(segments) == without_wirings(earlier.segments) &&
              std::ranges::all_of(segments, keeps_ids),
          "a segment, its devices or the streams that cross it have changed");
  merged.segments = std::move(segments);
}

// A stream or a node keeps the priority that its file was proved with. That needs no rank if the places
// agree.
void drop_needless_ranks(Vehicle& merged) {
  auto live = merged.streams |
              std::views::filter([](const Stream& stream) { return !stream.retired && !stream.is_report; });
  const bool in_order = std::ranges::is_sorted(live, {}, &Stream::rank);
  for (Stream& stream : merged.streams) {
    if (in_order || stream.retired) stream.rank.reset();
  }
  const bool nodes_in_order =
      std::ranges::is_sorted(by_rank(merged, merged.all_nodes() & ~merged.retired_nodes()));
  for (Node& node : merged.nodes) {
    if (nodes_in_order || node.retired) node.rank.reset();
  }
}

}  // namespace

Vehicle carry_over(const Vehicle& earlier, const Vehicle& next) {
  require(next.name == earlier.name, "it holds a run of another vehicle, {:?}", earlier.name);
  require(next.bitrate == earlier.bitrate, "the bitrate has changed");
  require(next.framing == earlier.framing, "data_bitrate or max_frame_bytes has changed");
  Bound bound = earlier.bound;
  bound.removal = std::max(bound.removal, next.bound.removal);
  bound.protect = next.bound.protect;
  require(next.bound == bound, "[bound] has changed, other than by a longer removal_ms or in protect");
  Hardware hardware = earlier.hardware;
  hardware.cross_link_kbit_s = next.hardware.cross_link_kbit_s;
  require(next.hardware == hardware, "[hardware] has changed, other than in cross_link_mbit_s");
  Vehicle merged = earlier;
  merged.bound = bound;
  merged.hardware = hardware;
  merged.proof = next.proof;
  merged.plant = next.plant;
  carry_classes(merged, earlier, next);
  carry_nodes(merged, next);
  carry_streams(merged, next);
  carry_places(merged, next);
  keep_segments(merged, earlier, next);
  carry_states(merged, earlier, next);
  drop_needless_ranks(merged);
  merged.chains = next.chains;
  for (Chain& chain : merged.chains) {
    for (StreamId& id : chain.streams)
      id = std::ranges::find(merged.streams, next.streams[id].name, &Stream::name) - merged.streams.begin();
  }
  // The record holds it as a file, so it must keep to every limit of one, counting what is retired.
  parse_vehicle(to_toml(merged), "together with what is retired, the vehicle");
  return merged;
}

Vehicle without_retired_load(Vehicle vehicle) {
  for (Stream& stream : vehicle.streams) {
    if (!stream.retired) continue;
    stream.class_index = static_cast<int>(vehicle.classes.size()) - 1;
    stream.min_gap = stream.period = std::chrono::hours(1);
    stream.offset.reset();
    stream.jitter = {};
    stream.burst = 1;
  }
  return vehicle;
}

std::vector<StreamId> by_rank(const Vehicle& vehicle) {
  std::vector<StreamId> order(vehicle.streams.size());
  std::iota(order.begin(), order.end(), StreamId{0});
  std::ranges::stable_sort(order, {}, [&](StreamId id) {
    return std::pair(vehicle.streams[id].is_report, vehicle.streams[id].rank.value_or(id));
  });
  return order;
}

std::vector<NodeId> by_rank(const Vehicle& vehicle, NodeSet nodes) {
  std::vector<NodeId> order;
  for_each_node(nodes, [&](NodeId node) { order.push_back(node); });
  std::ranges::stable_sort(order, {}, [&](NodeId id) { return vehicle.nodes[id].rank.value_or(id); });
  return order;
}

}  // namespace kestrel::vehicle
