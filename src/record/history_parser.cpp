#include "record/history_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <unordered_map>

#include "record/json_lines.hpp"
#include "record/line_fields.hpp"
#include "record/sequencer.hpp"
#include "vehicle/input_error.hpp"
#include "wire/notation.hpp"

namespace kestrel::record {
namespace {

using vehicle::InputError;

// The kinds of event first, in their order.
enum class LineKind : std::uint8_t { deliver = kEventNames.size(), view, fault };
constexpr auto kLineNames = [] {
  std::array<std::string_view, kEventNames.size() + 3> names{};
  std::ranges::copy(std::array{"deliver", "view", "fault"},
                    std::ranges::copy(kEventNames, names.begin()).out);
  return names;
}();

void parse_data(std::string_view hex, std::vector<std::uint8_t>& data) {
  data.resize(hex.size() / 2);
  bool valid = hex.size() % 2 == 0 && data.size() <= kMaxMessageBytes;
  for (std::size_t index = 0; valid && 2 * index < hex.size(); ++index) {
    const char* digits = &hex[2 * index];
    valid = std::from_chars(digits, digits + 2, data[index], 16).ptr == digits + 2;
  }
  if (!valid) throw InputError(fmt::format("data must be 0 to {} bytes in hex", kMaxMessageBytes));
}

class Parser {
 public:
  Parser(const vehicle::Vehicle& vehicle, Observer& observer) : vehicle_(vehicle), sink_({&observer}) {
    for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams) streams_[stream.name] = id++;
    for (NodeId id = 0; const vehicle::Node& node : vehicle.nodes) nodes_[node.name] = id++;
  }

  void add(const LineFields& line) {
    if (line.has("segment")) return add_segment_line(line);
    const auto kind = line.choice<LineKind>("ev", kLineNames);
    const Nanos at = line.time("t");
    end_.at = std::max(end_.at, at);
    if (kind == LineKind::fault) {
      const Fault fault = fault_of(line, at);
      // A part's last lines have the same time as the resume that ends its faults.
      if (line.has("part_finished") || (fault.kind == FaultKind::resume && fault.node == kNoNode))
        resumed_at_ = at;
      at == resumed_at_ ? sink_.add_behind(fault) : sink_.add(fault);
      note_part(line, fault);
    } else if (kind == LineKind::deliver || kind == LineKind::view) {
      const HistoryEntry entry =
          kind == LineKind::view ? HistoryEntry::view(nodes_of(line, "members")) : message_of(line);
      if (entry.is_view() && !vehicle_.segments.empty()) {
        Nanos& first = line.has("gateways_stay") ? first_new_view_ : first_old_view_;
        first = std::min(first, at);
        if (line.has("gateways_report")) first_reporting_view_ = std::min(first_reporting_view_, at);
      }
      sink_.add(Batch{at, line.count<Position>("pos"), line.count<std::uint32_t>("life"),
                      node_named(line.text("node"))},
                {&entry, 1});
    } else {
      sink_.add(event_of(line, at, static_cast<EventKind>(kind)));
    }
  }

  // Those that the lines show.
  [[nodiscard]] std::vector<Part> parts() const {
    std::vector<Part> parts = parts_;
    // Where an earlier release's parts ended is not shown, so this one ends between two lines.
    std::optional<Nanos> last_old = last_bare_omission_;
    if (first_old_view_ < first_new_view_)
      last_old = std::min(end_.at, first_new_view_ - std::chrono::microseconds(2));
    if (last_old)
      parts.push_back({.version = "0.6.0",
                       .to = *last_old + std::chrono::microseconds(1),
                       .finished = true,
                       .urgent_deadline = vehicle_.urgent_deadline()});
    if (first_new_view_ != kNever && first_reporting_view_ == kNever)
      parts.push_back({.version = "0.7.0",
                       .to = end_.at + std::chrono::microseconds(2),
                       .finished = true,
                       .urgent_deadline = vehicle_.urgent_deadline()});
    for (Part& part : parts) part.gateways_report = part.to > first_reporting_view_;
    std::ranges::sort(parts, {}, &Part::to);
    return parts;
  }

  void finish(bool ended) {
    if (!ended) return sink_.cut_short(end_.at);
    end_.submits_end = end_.at;
    sink_.finish(end_);
  }

 private:
  void note_part(const LineFields& line, const Fault& fault) {
    if (fault.kind == FaultKind::omission && vehicle_.hardware.is_stock() && !line.has("bus_offs_recorded"))
      last_bare_omission_ = std::max(last_bare_omission_.value_or(fault.at), fault.at);
    if (!line.has("part_finished")) return;
    parts_.push_back({.version = "0.7.0",
                      .to = fault.at,
                      .finished = line.flag("part_finished"),
                      .urgent_deadline = line.time("urgent_us"),
                      .protected_deadline = line.time("protected_us")});
  }

  void add_segment_line(const LineFields& line) {
    const std::optional<SegmentId> segment = vehicle_.find_segment(line.text("segment"));
    if (!segment) throw InputError(fmt::format("the vehicle has no segment {:?}", line.text("segment")));
    SegmentLine made{.at = line.time("t"),
                     .segment = *segment,
                     .kind = line.choice<SegmentLine::Kind>("ev", kSegmentLineNames)};
    end_.at = std::max(end_.at, made.at);
    if (made.kind == SegmentLine::Kind::fault) {
      made.fault = fault_of(line, made.at, segment);
    } else if (made.kind != SegmentLine::Kind::end) {
      made.frame = wire::parse_frame(line.text("frame"));
      made.senders = nodes_of(line, "sent_by", segment);
    }
    if (made.kind == SegmentLine::Kind::frame) {
      made.receivers = nodes_of(line, "heard_by", segment);
      made.since = line.time(line.has("queued") ? "queued" : "t");
    } else if (made.kind == SegmentLine::Kind::error) {
      made.since = line.time("start");
      made.error = line.choice<WireError>("error", kWireErrorNames);
    }
    sink_.add_segment_line(made);
  }

  // On a segment, these give stations.
  [[nodiscard]] NodeId node_named(std::string_view name, std::optional<SegmentId> segment = {}) const {
    if (segment) {
      if (const auto station = vehicle_.find_station(*segment, name)) return *station;
    } else if (const auto node = nodes_.find(name); node != nodes_.end()) {
      return node->second;
    }
    throw InputError(fmt::format("the vehicle has no node {:?}", name));
  }

  [[nodiscard]] NodeSet nodes_of(const LineFields& line, std::string_view key,
                                 std::optional<SegmentId> segment = {}) const {
    NodeSet nodes = 0;
    for (const std::string_view name : line.texts(key)) nodes |= only(node_named(name, segment));
    return nodes;
  }

  [[nodiscard]] StreamId stream_of(const LineFields& line) const {
    std::string_view name = line.text("stream");
    std::string of_copy;
    if (line.has("via")) name = of_copy = fmt::format("{}@{}", name, line.text("via"));
    const auto found = streams_.find(name);
    if (found == streams_.end()) throw InputError(fmt::format("the vehicle has no stream {:?}", name));
    return found->second;
  }

  void read_payload(const LineFields& line, auto& into) {
    parse_data(line.text("data"), data_);
    set_payload(into, data_);
    if (into.size == kLong) sink_.add_body(data_);
  }

  [[nodiscard]] HistoryEntry message_of(const LineFields& line) {
    HistoryEntry entry{.stream = stream_of(line), .late = line.flag("late")};
    read_payload(line, entry);
    return entry;
  }

  [[nodiscard]] Event event_of(const LineFields& line, Nanos at, EventKind kind) {
    Event event{.at = at,
                .life = line.count<std::uint32_t>("life"),
                .node = node_named(line.text("node")),
                .kind = kind};
    if (kind == EventKind::excluded) return event;
    event.stream = stream_of(line);
    event.n = line.count<std::uint64_t>("n");
    if (kind == EventKind::submit) read_payload(line, event);
    if (kind == EventKind::refuse) event.reason = line.choice<Refusal>("reason", kRefusalNames);
    if (kind == EventKind::accept) {
      event.position = line.count<Position>("pos");
      event.late = line.flag("late");
    }
    return event;
  }

  [[nodiscard]] Fault fault_of(const LineFields& line, Nanos at,
                               std::optional<SegmentId> segment = {}) const {
    Fault fault{.at = at, .kind = line.choice<FaultKind>("kind", vehicle::kFaultKindNames)};
    for (const char* key : {"frame_error_rate", "factor"}) {
      if (line.has(key)) fault.factor = line.number(key);
    }
    if (fault.kind == FaultKind::repair)
      fault.ends = line.choice<FaultKind>("ends", vehicle::kFaultKindNames);
    if (line.has("frames")) fault.frames = line.count<std::int32_t>("frames");
    if (line.has("until")) fault.until = line.time("until");
    if (line.has("node")) fault.node = node_named(line.text("node"), segment);
    if (line.has("bus")) {
      const auto choice = line.choice<vehicle::BusChoice>("bus", vehicle::kBusChoiceNames);
      if (choice != vehicle::BusChoice::any) fault.buses = buses_of(choice);
    }
    if (line.has("disk")) fault.disk = line.choice<DiskFate>("disk", vehicle::kDiskFateNames);
    if (const std::string_view key = side_key(fault.kind); line.has(key))
      fault.side = nodes_of(line, key, segment);
    if (line.has("class"))
      fault.class_index = static_cast<std::int16_t>(vehicle_.find_class(line.text("class")).value_or(-1));
    return fault;
  }

  const vehicle::Vehicle& vehicle_;
  std::unordered_map<std::string_view, StreamId> streams_;
  std::unordered_map<std::string_view, NodeId> nodes_;
  std::vector<std::uint8_t> data_;
  Sequencer sink_;
  RunEnd end_;
  std::vector<Part> parts_;
  Nanos resumed_at_ = kNever;
  std::optional<Nanos> last_bare_omission_;
  Nanos first_old_view_ = kNever;  // of a vehicle with gateways, as 0.6.0 wrote it
  Nanos first_new_view_ = kNever;
  Nanos first_reporting_view_ = kNever;
};

}  // namespace

void parse_history(std::istream& lines, std::string_view source, const vehicle::Vehicle& vehicle,
                   Observer& observer, bool ended, std::span<const Part> parts) {
  Parser parser(vehicle, observer);
  LineFields fields;
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      fields.read(line);
      parser.add(fields);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", source, number, error.what()));
    }
  }
  if (number == 0) throw InputError(fmt::format("{}: the history is empty", source));
  const std::vector<Part> shown = parser.parts();
  for (const Part& part : parts.empty() ? shown : parts) observer.on_part(part);
  parser.finish(ended);
}

}  // namespace kestrel::record
