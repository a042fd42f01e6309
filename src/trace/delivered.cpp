#include "trace/delivered.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "disk/range_set.hpp"
#include "record/bodies.hpp"
#include "trace/sighting.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/numbering.hpp"
#include "wire/notation.hpp"

namespace kestrel::trace {
namespace {

struct Message {
  StreamId stream = 0;
  std::vector<std::uint8_t> data;
};

using Visit = std::function<void(Nanos at, const Message&)>;
using VisitDelivery = std::function<void(const record::Delivery&, const record::Bodies&)>;

// Far from the identifiers that people choose, so that their DBC file does not claim these.
constexpr std::uint32_t kFirstSpareId = 0x1F000000;

// One node may deliver a position this long after another, so that much is read on each side of a window.
constexpr Nanos kAroundWindow = std::chrono::seconds(10);

void for_each_delivery(const record::Reader& run, const Window& window, const VisitDelivery& visit) {
  struct Adapter final : record::Observer {
    explicit Adapter(const VisitDelivery& to) : target(to) {}
    void on_body(ByteSpan body) override { bodies.add(body); }
    void on_delivery(const record::Delivery& delivery) override { target(delivery, bodies); }
    void on_progress(Nanos /*at*/) override { bodies.clear(); }
    const VisitDelivery& target;
    record::Bodies bodies;
  } adapter(visit);
  run.replay(adapter,
             {.attempts = false, .from = window.from - kAroundWindow, .to = window.to + kAroundWindow});
}

Message message_of(const record::HistoryEntry& entry, const record::Bodies& bodies) {
  const ByteSpan data = bodies.payload(entry);
  return {entry.stream, {data.begin(), data.end()}};
}

// A joiner can deliver its first view before anyone has delivered the position below, and positions jump when
// the group restarts. A first pass tells the two apart.
void play_agreed_order(const record::Reader& run, const Window& window, const Visit& visit) {
  disk::RangeSet positions;
  for_each_delivery(run, window, [&](const record::Delivery& delivery, const record::Bodies& /*bodies*/) {
    positions.add({delivery.first, delivery.first + delivery.entries.size()});
  });

  std::map<record::Position, Message> early;
  auto due = positions.from(0);
  for_each_delivery(run, window, [&](const record::Delivery& delivery, const record::Bodies& bodies) {
    for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
      if (due && position >= due->first) early.emplace(position, message_of(entry, bodies));
      ++position;
    }
    for (; !early.empty() && early.begin()->first == due->first; early.erase(early.begin())) {
      visit(delivery.at, early.begin()->second);
      due = positions.from(due->first + 1);
    }
  });
}

void play_node(const record::Reader& run, const Window& window, NodeId node, const Visit& visit) {
  for_each_delivery(run, window, [&](const record::Delivery& delivery, const record::Bodies& bodies) {
    if (!contains(delivery.nodes, node)) return;
    for (const record::HistoryEntry& entry : delivery.entries) visit(delivery.at, message_of(entry, bodies));
  });
}

}  // namespace

std::vector<vehicle::CanId> identifiers_of(const vehicle::Vehicle& vehicle) {
  const std::vector<std::optional<int>> places = vehicle::places_of(vehicle);
  std::vector<vehicle::CanId> ids(places.size());
  std::set<vehicle::CanId> given;
  std::set<vehicle::CanId> taken;
  for (StreamId id = 0; id < ids.size(); ++id) {
    const vehicle::Stream& stream = vehicle.streams[id];
    if (!places[id]) continue;
    // Only streams that cross a gateway can have the same can_id.
    const bool is_first = stream.can_id && given.insert(*stream.can_id).second;
    ids[id] = is_first ? *stream.can_id : vehicle::CanId{kFirstSpareId + *places[id], true};
    if (taken.insert(ids[id]).second) continue;
    throw vehicle::InputError(fmt::format(
        "stream {} would share the identifier {:X} with one that has no can_id; give each its own",
        stream.name, ids[id].value));
  }
  for (StreamId id = 0; id < ids.size(); ++id) ids[id] = ids[vehicle.original(id)];
  return ids;
}

std::size_t frame_length(std::size_t bytes) {
  constexpr auto kFdLengths = std::to_array<std::size_t>({12, 16, 20, 24, 32, 48, kLongestFdFrame});
  return bytes <= sizeof(can::Bytes) ? bytes : *std::ranges::lower_bound(kFdLengths, bytes);
}

std::string format_message(vehicle::CanId id, std::span<const std::uint8_t> data) {
  const bool classic = data.size() <= sizeof(can::Bytes);
  const std::size_t padding = frame_length(data.size()) - data.size();
  std::string text = wire::format_id({.id = id.value, .extended = id.extended}) + (classic ? "#" : "##0");
  wire::append_hex(text, data);
  text.append(2 * padding, '0');
  return text;
}

std::size_t write_delivered(const record::Reader& run, const Window& window, std::optional<NodeId> node,
                            std::FILE* out) {
  const std::vector<vehicle::CanId> ids = identifiers_of(run.info().vehicle);
  std::size_t too_long = 0;
  Output output(out);
  const Visit write = [&](Nanos at, const Message& message) {
    if (message.stream == record::kViewStream || run.info().vehicle.is_hidden(message.stream) ||
        at < window.from || at >= window.to)
      return;
    if (message.data.size() > kLongestFdFrame) {
      ++too_long;
      return;
    }
    write_log_line(output, at, kInterfaceNames[0], format_message(ids.at(message.stream), message.data));
  };
  if (node) {
    play_node(run, window, *node, write);
  } else {
    play_agreed_order(run, window, write);
  }
  return too_long;
}

}  // namespace kestrel::trace
