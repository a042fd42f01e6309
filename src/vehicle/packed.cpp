#include "vehicle/packed.hpp"

#include <concepts>
#include <cstring>

#include "vehicle/input_error.hpp"

namespace kestrel::vehicle {
namespace {

// Defines members(value), which ties them all. It stops compiling when the struct gains or loses one.
#define KESTREL_MEMBERS(Type, ...) \
  auto members(Type& value) {      \
    auto& [__VA_ARGS__] = value;   \
    return std::tie(__VA_ARGS__);  \
  }

KESTREL_MEMBERS(Bound, omissions, window, crashes, removal, protect)
KESTREL_MEMBERS(MessageClass, name, deadline)
KESTREL_MEMBERS(Node, name, role, program, retired, rank)
KESTREL_MEMBERS(Origin, prefix)
KESTREL_MEMBERS(Signal, name, start_bit, bits, byte_order, type, scale, offset, minimum, maximum, unit,
                initial_raw, labels, multiplexer, when)
KESTREL_MEMBERS(Stream, name, sender, class_index, bytes, period, offset, jitter, min_gap, burst, can_id,
                signals, retired, is_copy, is_report, is_state, rank, origin, ground, apid, place)
KESTREL_MEMBERS(Chain, name, streams, deadline, answer)
KESTREL_MEMBERS(State, name, replicas, bytes, inputs, first_stream, every, patience, transfer)
KESTREL_MEMBERS(Parameter, name, number)
KESTREL_MEMBERS(Fmu, variables, parameters)
KESTREL_MEMBERS(Plant, program, step, log_period, values, inputs, fixed_step, fmu)
KESTREL_MEMBERS(Device, name, role, external)
KESTREL_MEMBERS(Mapping, stream, segment, device, command, repeat, at_most_once, counter, wirings)
KESTREL_MEMBERS(Segment, name, bitrate, omissions, command_timeout, gateways, mappings, devices, reports,
                report_class)
KESTREL_MEMBERS(Vehicle, name, bitrate, bound, hardware, classes, nodes, streams, proof, chains, plant,
                framing, segments, states, may_consent)

#undef KESTREL_MEMBERS

// Takes a value apart, in the same way for ToBytes and FromBytes. Only the second changes it.
template <class Value>
void walk(auto& codec, Value& value) {
  if constexpr (std::is_trivially_copyable_v<Value>) {
    codec.copy(&value, sizeof value);
  } else if constexpr (requires { value.has_value(); }) {
    if (codec.count(value.has_value() ? 1 : 0) == 0) return;
    if (!value) value.emplace();
    walk(codec, *value);
  } else if constexpr (requires { typename Value::mapped_type; }) {
    std::vector<std::pair<typename Value::key_type, typename Value::mapped_type>> items(value.begin(),
                                                                                        value.end());
    walk(codec, items);
    value.insert(items.begin(), items.end());
  } else if constexpr (requires { value.first; }) {
    walk(codec, value.first);
    walk(codec, value.second);
  } else if constexpr (std::same_as<Value, std::string>) {
    value.resize(codec.count(value.size()));
    codec.copy(value.data(), value.size());
  } else if constexpr (std::ranges::range<Value>) {
    value.resize(codec.count(value.size()));
    for (auto& item : value) walk(codec, item);
  } else {
    std::apply([&](auto&... each) { (walk(codec, each), ...); }, members(value));
  }
}

struct ToBytes {
  void copy(const void* from, std::size_t size) { bytes.append(static_cast<const char*>(from), size); }
  std::uint32_t count(std::size_t items) {
    const auto narrow = static_cast<std::uint32_t>(items);
    copy(&narrow, sizeof narrow);
    return narrow;
  }

  std::string bytes;
};

struct FromBytes {
  void copy(void* to, std::size_t size) {
    require(size);
    std::memcpy(to, bytes.data(), size);
    bytes.remove_prefix(size);
  }
  std::uint32_t count(std::size_t /*items*/) {
    std::uint32_t items = 0;
    copy(&items, sizeof items);
    require(items);
    return items;
  }
  void require(std::size_t size) const {
    if (size > bytes.size()) throw InputError("a packed vehicle is cut short");
  }

  std::string_view bytes;
};

}  // namespace

std::string pack_vehicle(Vehicle vehicle) {
  ToBytes codec;
  walk(codec, vehicle);
  return std::move(codec.bytes);
}

Vehicle unpack_vehicle(std::string_view bytes) {
  Vehicle vehicle;
  FromBytes codec{bytes};
  walk(codec, vehicle);
  return vehicle;
}

}  // namespace kestrel::vehicle
