#include "record/history_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "record/json_lines.hpp"
#include "record/sequencer.hpp"
#include "vehicle/input_error.hpp"
#include "wire/notation.hpp"

namespace kestrel::record {
namespace {

using nlohmann::json;
using vehicle::InputError;

constexpr double kLatestMicros = 1e15;

// One line's fields. Errors name the field.
class Line {
 public:
  explicit Line(const std::string& text) : fields_(json::parse(text)) {
    if (!fields_.is_object()) throw InputError("the line is not a JSON object");
  }

  [[nodiscard]] bool has(const char* key) const { return fields_.contains(key); }
  [[nodiscard]] std::string text(const char* key) const { return field(key, &json::is_string, "text"); }
  [[nodiscard]] bool flag(const char* key) const { return field(key, &json::is_boolean, "true or false"); }
  [[nodiscard]] double number(const char* key) const { return field(key, &json::is_number, "a number"); }

  template <class Count>
  [[nodiscard]] Count count(const char* key) const {
    constexpr const char* kWanted = "a whole number, 0 or more";
    const json& value = field(key, &json::is_number, kWanted);
    const double rough = value;
    if (rough < 0 || rough != std::floor(rough)) misfit(key, kWanted);
    if (rough >= std::ldexp(1, std::numeric_limits<Count>::digits))
      throw InputError(fmt::format("\"{}\" is too large", key));
    return value;
  }

  [[nodiscard]] Nanos time(const char* key) const {
    const double micros = number(key);
    if (std::abs(micros) > kLatestMicros) throw InputError(fmt::format("\"{}\" is out of range", key));
    return Nanos{std::llround(micros * 1000)};
  }

  [[nodiscard]] std::vector<std::string> texts(const char* key) const {
    const json& list = field(key, &json::is_array, "a list of names");
    if (!std::ranges::all_of(list, &json::is_string))
      throw InputError(fmt::format("\"{}\" must be a list of names", key));
    return list;
  }

  template <class Enum>
  [[nodiscard]] Enum choice(const char* key, std::span<const std::string_view> names) const {
    const auto found = std::ranges::find(names, text(key));
    if (found == names.end()) {
      throw InputError(fmt::format("\"{}\" is {}, but must be one of {}", key, fields_[key].dump(),
                                   fmt::join(names, ", ")));
    }
    return static_cast<Enum>(found - names.begin());
  }

 private:
  [[nodiscard]] const json& field(const char* key, bool (json::*fits)() const noexcept,
                                  const char* wanted) const {
    if (!has(key)) throw InputError(fmt::format("the field \"{}\" is missing", key));
    if (!(fields_[key].*fits)()) misfit(key, wanted);
    return fields_[key];
  }

  [[noreturn]] void misfit(const char* key, const char* wanted) const {
    const json& value = fields_[key];
    throw InputError(fmt::format("\"{}\" is {}, but must be {}", key,
                                 value.is_primitive() ? value.dump() : "a list or object", wanted));
  }

  json fields_;
};

// The kinds of event first, in their order.
enum class LineKind : std::uint8_t { deliver = kEventNames.size(), view, fault };
constexpr auto kLineNames = [] {
  std::array<std::string_view, kEventNames.size() + 3> names{};
  std::ranges::copy(std::array{"deliver", "view", "fault"},
                    std::ranges::copy(kEventNames, names.begin()).out);
  return names;
}();

std::vector<std::uint8_t> parse_data(const std::string& hex) {
  std::vector<std::uint8_t> data(hex.size() / 2);
  bool valid = hex.size() % 2 == 0 && data.size() <= kMaxMessageBytes;
  for (std::size_t index = 0; valid && 2 * index < hex.size(); ++index) {
    const char* digits = &hex[2 * index];
    valid = std::from_chars(digits, digits + 2, data[index], 16).ptr == digits + 2;
  }
  if (!valid) throw InputError(fmt::format("data must be 0 to {} bytes in hex", kMaxMessageBytes));
  return data;
}

class Parser {
 public:
  Parser(const vehicle::Vehicle& vehicle, Observer& observer) : vehicle_(vehicle), sink_({&observer}) {
    for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams) streams_[stream.name] = id++;
  }

  void add(const Line& line) {
    if (line.has("segment")) return add_segment_line(line);
    const auto kind = line.choice<LineKind>("ev", kLineNames);
    const Nanos at = line.time("t");
    end_.at = std::max(end_.at, at);
    if (kind == LineKind::fault) {
      sink_.add(fault_of(line, at));
    } else if (kind == LineKind::deliver || kind == LineKind::view) {
      const HistoryEntry entry =
          kind == LineKind::view ? HistoryEntry::view(nodes_of(line, "members")) : message_of(line);
      sink_.add(Batch{at, line.count<Position>("pos"), line.count<std::uint32_t>("life"),
                      node_named(line.text("node"))},
                {&entry, 1});
    } else {
      sink_.add(event_of(line, at, static_cast<EventKind>(kind)));
    }
  }

  void finish(bool ended) {
    if (!ended) return sink_.cut_short(end_.at);
    end_.submits_end = end_.at;
    sink_.finish(end_);
  }

 private:
  void add_segment_line(const Line& line) {
    const std::optional<SegmentId> segment = vehicle_.find_segment(line.text("segment"));
    if (!segment) throw InputError("the vehicle has no segment " + json(line.text("segment")).dump());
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
  [[nodiscard]] NodeId node_named(const std::string& name, std::optional<SegmentId> segment = {}) const {
    const auto node = segment ? vehicle_.find_station(*segment, name) : vehicle_.find_node(name);
    if (!node) throw InputError("the vehicle has no node " + json(name).dump());
    return *node;
  }

  [[nodiscard]] NodeSet nodes_of(const Line& line, const char* key,
                                 std::optional<SegmentId> segment = {}) const {
    NodeSet nodes = 0;
    for (const std::string& name : line.texts(key)) nodes |= only(node_named(name, segment));
    return nodes;
  }

  [[nodiscard]] StreamId stream_of(const Line& line) const {
    const std::string name = line.text("stream") + (line.has("via") ? '@' + line.text("via") : "");
    const auto found = streams_.find(name);
    if (found == streams_.end()) throw InputError("the vehicle has no stream " + json(name).dump());
    return found->second;
  }

  void read_payload(const Line& line, auto& into) {
    const std::vector<std::uint8_t> data = parse_data(line.text("data"));
    set_payload(into, data);
    if (into.size == kLong) sink_.add_body(data);
  }

  [[nodiscard]] HistoryEntry message_of(const Line& line) {
    HistoryEntry entry{.stream = stream_of(line), .late = line.flag("late")};
    read_payload(line, entry);
    return entry;
  }

  [[nodiscard]] Event event_of(const Line& line, Nanos at, EventKind kind) {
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

  [[nodiscard]] Fault fault_of(const Line& line, Nanos at, std::optional<SegmentId> segment = {}) const {
    Fault fault{.at = at, .kind = line.choice<FaultKind>("kind", vehicle::kFaultKindNames)};
    for (const char* key : {"frame_error_rate", "factor"}) {
      if (line.has(key)) fault.factor = line.number(key);
    }
    if (fault.kind == FaultKind::repair)
      fault.ends = line.choice<FaultKind>("ends", vehicle::kFaultKindNames);
    if (line.has("frames")) fault.frames = line.count<std::int32_t>("frames");
    if (line.has("until")) fault.until = line.time("until");
    if (line.has("node")) fault.node = node_named(line.text("node"), segment);
    if (line.has("bus"))
      fault.buses = (line.choice<BusSet>("bus", vehicle::kBusChoiceNames) + 1) & kBothBuses;
    if (line.has("disk")) fault.disk = line.choice<DiskFate>("disk", vehicle::kDiskFateNames);
    if (const std::string key(side_key(fault.kind)); line.has(key.c_str()))
      fault.side = nodes_of(line, key.c_str(), segment);
    if (line.has("class"))
      fault.class_index = static_cast<std::int16_t>(vehicle_.find_class(line.text("class")).value_or(-1));
    return fault;
  }

  const vehicle::Vehicle& vehicle_;
  std::unordered_map<std::string, StreamId> streams_;
  Sequencer sink_;
  RunEnd end_;
};

}  // namespace

void parse_history(std::istream& lines, std::string_view source, const vehicle::Vehicle& vehicle,
                   Observer& observer, bool ended) {
  Parser parser(vehicle, observer);
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      parser.add(Line(line));
    } catch (const json::exception& error) {
      const std::string_view cause = error.what();  // after the library's own tag
      throw InputError(fmt::format("{}:{}: not JSON: {}", source, number, cause.substr(cause.find(' ') + 1)));
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", source, number, error.what()));
    }
  }
  if (number == 0) throw InputError(fmt::format("{}: the history is empty", source));
  parser.finish(ended);
}

}  // namespace kestrel::record
