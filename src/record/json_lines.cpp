#include "record/json_lines.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <nlohmann/json.hpp>
#include <system_error>

#include "vehicle/segment_report.hpp"
#include "wire/notation.hpp"

namespace kestrel::record {
namespace {

constexpr std::size_t kFlushBytes = 1 << 16;

// Rounding down never makes a delivery that met a whole-microsecond deadline seem to miss it.
std::int64_t micros(Nanos at) { return std::chrono::floor<std::chrono::microseconds>(at).count(); }

std::vector<std::string> quoted_names(const auto& things) {
  std::vector<std::string> names;
  names.reserve(things.size());
  for (const auto& thing : things) names.push_back(nlohmann::json(thing.name).dump());
  return names;
}

void append_number(std::string& out, std::string_view label, std::integral auto value) {
  const fmt::format_int digits(value);
  out.append(label).append(digits.data(), digits.size());
}

void append_hex(std::string& out, std::string_view label, ByteSpan data) {
  std::array<char, 2 * kMaxMessageBytes> digits;
  for (std::size_t index = 0; index < data.size(); ++index) {
    digits[2 * index] = "0123456789abcdef"[data[index] >> 4];
    digits[2 * index + 1] = "0123456789abcdef"[data[index] & 15];
  }
  out.append(label).append(digits.data(), 2 * data.size()) += '"';
}

void append_nodes(std::string& out, NodeSet nodes, std::span<const std::string> names) {
  out += '[';
  for_each_node(nodes, [&](NodeId node) {
    if (out.back() != '[') out += ',';
    out += node < names.size() ? names[node] : fmt::format("\"#{}\"", node);
  });
  out += ']';
}

void append_report(std::string& out, const vehicle::SegmentReport& report,
                   std::span<const std::string> lanes) {
  using enum vehicle::SegmentReport::Kind;
  out.append(R"(,"report":{"kind":")").append(name_of(report.kind, vehicle::kReportKindNames)) += '"';
  if (report.has_fate()) append_number(out, R"(,"through":)", report.through);
  if (report.is_of_commands()) {
    append_number(out, R"(,"licence":)", report.licence);
  } else if (report.kind == gaps) {
    out += R"(,"counts":{)";
    report.for_each_gap([&](std::size_t lane, std::uint32_t count) {
      if (lane >= lanes.size()) return;
      append_number(out.append(out.back() == '{' ? "" : ",").append(lanes[lane]), ":", count);
    });
    out += '}';
  } else if (report.kind != absence && !report.yields && !report.takes && report.lane < lanes.size()) {
    out.append(R"(,"stream":)").append(lanes[report.lane]);
    if (report.kind == gap || report.kind == backlog) append_number(out, R"(,"count":)", report.count);
  }
  out += report.yields ? R"(,"yields":true})" : report.takes ? R"(,"takes":true})" : "}";
}

std::string_view opening(const HistoryEntry& entry) {
  return entry.is_view() ? R"({"ev":"view")" : R"({"ev":"deliver")";
}

std::string_view closing(bool late) { return late ? ",\"late\":true}\n" : ",\"late\":false}\n"; }

std::string_view closing(const HistoryEntry& entry) { return entry.is_view() ? "}\n" : closing(entry.late); }

}  // namespace

LineFormat::LineFormat(const vehicle::Vehicle& vehicle)
    : nodes_(quoted_names(vehicle.nodes)),
      streams_(quoted_names(vehicle.streams)),
      classes_(quoted_names(vehicle.classes)),
      report_lanes_(vehicle.streams.size()) {
  for (const vehicle::Stream& stream : vehicle.streams)
    signals_.push_back({stream.signals, quoted_names(stream.signals)});
  for (std::size_t id = 0; id < vehicle.streams.size(); ++id) {
    if (vehicle.streams[id].is_copy)
      streams_[id] = streams_[id + 1] + R"(,"via":)" + nodes_[vehicle.streams[id].sender];
  }
  for (const vehicle::Segment& segment : vehicle.segments) {
    Segment& names =
        segments_.emplace_back(Segment{R"(,"segment":)" + nlohmann::json(segment.name).dump(), {}});
    for (const NodeId gateway : segment.gateways) names.stations.push_back(nodes_[gateway]);
    for (std::size_t station = 0; station < segment.gateways.size(); ++station) {
      for (const vehicle::Mapping& mapping : segment.mappings)
        report_lanes_[segment.reports + station].push_back(streams_[mapping.stream]);
    }
    std::ranges::copy(quoted_names(segment.devices), std::back_inserter(names.stations));
  }
}

void LineFormat::append_signals(std::string& out, StreamId stream, std::span<const std::uint8_t> data) const {
  const auto& [layouts, names, last_data, last_text] = signals_.at(stream);
  if (layouts.empty()) return;
  if (!last_text.empty() && std::ranges::equal(data, last_data)) {
    out += last_text;
    return;
  }
  const std::size_t start = out.size();
  out += R"(,"signals":{)";
  for (const auto [signal, raw] : vehicle::decode_raw(layouts, data)) {
    if (out.back() != '{') out += ',';
    out.append(names[signal - layouts.data()]) += ':';
    if (signal->is_whole() || signal->is_wide()) {
      out += signal->text_of(raw);
    } else {
      out += nlohmann::json(static_cast<double>(signal->value_of(raw))).dump();  // null unless it is finite
    }
  }
  out += '}';
  last_data.assign(data.begin(), data.end());
  last_text.assign(out, start);
}

void LineFormat::append_payload(std::string& out, const auto& line) const {
  const ByteSpan data = bodies.payload(line);
  if (data.size() < line.size) return append_hex(out, R"(,"digest":")", line.data);
  append_hex(out, R"(,"data":")", data);
  append_signals(out, line.stream, data);
}

void LineFormat::append_origin(std::string& out, Nanos at, NodeId node, std::uint32_t life) const {
  append_number(out, R"(,"t":)", micros(at));
  out.append(R"(,"node":)").append(nodes_.at(node));
  append_number(out, R"(,"life":)", life);
}

void LineFormat::append_content(std::string& out, Position position, const HistoryEntry& entry) const {
  append_number(out, R"(,"pos":)", position);
  if (entry.is_view()) {
    out += R"(,"members":)";
    append_nodes(out, entry.members(), nodes_);
    if (!segments_.empty() && gateways_stay) out += R"(,"gateways_stay":true)";
    if (!segments_.empty() && gateways_report) out += R"(,"gateways_report":true)";
  } else {
    out.append(R"(,"stream":)").append(streams_.at(entry.stream));
    append_payload(out, entry);
    if (const std::vector<std::string>& lanes = report_lanes_.at(entry.stream); !lanes.empty())
      append_report(out, vehicle::SegmentReport::from(entry.data, position), lanes);
  }
}

void LineFormat::append(std::string& out, const Batch& by, Position position,
                        const HistoryEntry& entry) const {
  out += opening(entry);
  append_origin(out, by.at, by.node, by.life);
  append_content(out, position, entry);
  out += closing(entry);
}

void LineFormat::append_logged(std::string& out, Position position, const HistoryEntry& entry) const {
  out += opening(entry);
  append_content(out, position, entry);
  out += "}\n";
}

void LineFormat::append(std::string& out, const Event& event) const {
  out.append(R"({"ev":")").append(name_of(event.kind, kEventNames)) += '"';
  append_origin(out, event.at, event.node, event.life);
  if (event.kind != EventKind::excluded) {
    out.append(R"(,"stream":)").append(streams_.at(event.stream));
    append_number(out, R"(,"n":)", event.n);
  }
  if (event.kind == EventKind::submit) append_payload(out, event);
  if (event.kind == EventKind::accept) append_number(out, R"(,"pos":)", event.position);
  if (event.kind == EventKind::refuse) {
    out.append(R"(,"reason":")").append(name_of(event.reason, kRefusalNames)) += '"';
  }
  out += event.kind == EventKind::accept ? closing(event.late) : "}\n";
}

void LineFormat::append(std::string& out, const SegmentLine& line) const {
  const Segment& segment = segments_.at(line.segment);
  if (line.kind == SegmentLine::Kind::fault)
    return append_fault(out, line.fault, segment.stations, segment.field);
  out.append(R"({"ev":")").append(name_of(line.kind, kSegmentLineNames)) += '"';
  append_number(out, R"(,"t":)", micros(line.at));
  out += segment.field;
  if (line.kind != SegmentLine::Kind::end) {
    out.append(R"(,"frame":")").append(wire::format_frame(line.frame)).append(R"(","sent_by":)");
    append_nodes(out, line.senders, segment.stations);
  }
  if (line.kind == SegmentLine::Kind::frame) {
    append_nodes(out.append(R"(,"heard_by":)"), line.receivers, segment.stations);
    if (line.since != line.at) append_number(out, R"(,"queued":)", micros(line.since));
  } else if (line.kind == SegmentLine::Kind::error) {
    append_number(out, R"(,"start":)", micros(line.since));
    out.append(R"(,"error":")").append(name_of(line.error, kWireErrorNames)) += '"';
  }
  out += "}\n";
}

void LineFormat::append_fault(std::string& out, const Fault& fault, std::span<const std::string> names,
                              std::string_view place) const {
  const auto to = std::back_inserter(out);
  fmt::format_to(to, R"({{"ev":"fault","t":{},"kind":"{}"{})", micros(fault.at), name_of(fault.kind), place);
  if (fault.kind == FaultKind::repair) fmt::format_to(to, R"(,"ends":"{}")", name_of(fault.ends));
  if (fault.node != kNoNode) out.append(R"(,"node":)").append(names[fault.node]);
  if (fault.buses != 0) fmt::format_to(to, R"(,"bus":"{}")", vehicle::name_of_buses(fault.buses));
  if (fault.until < kNever) append_number(out, R"(,"until":)", micros(fault.until));
  if (fault.side != 0) {
    fmt::format_to(to, R"(,"{}":)", side_key(fault.kind));
    append_nodes(out, fault.side, names);
  }
  if (fault.kind == FaultKind::burst) append_number(out, R"(,"frames":)", fault.frames);
  if (fault.class_index >= 0) out.append(R"(,"class":)").append(classes_.at(fault.class_index));
  if (fault.kind == FaultKind::surge) fmt::format_to(to, R"(,"factor":{})", fault.factor);
  if (fault.kind == FaultKind::noise) fmt::format_to(to, R"(,"frame_error_rate":{})", fault.factor);
  if (fault.disk != DiskFate::kept || fault.kind == FaultKind::crash || fault.kind == FaultKind::restart) {
    fmt::format_to(to, R"(,"disk":"{}")", name_of(fault.disk, vehicle::kDiskFateNames));
  }
  if (fault.lines_may_be_missing) out += R"(,"lines_may_be_missing":true)";
  out += "}\n";
}

HistoryPrinter::HistoryPrinter(const vehicle::Vehicle& vehicle, std::FILE* out)
    : format_(vehicle), out_(out), stock_(vehicle.hardware.is_stock()) {
  lives_.fill(1);
}

void HistoryPrinter::on_life(Nanos /*at*/, NodeId node, std::uint32_t life) { lives_[node] = life; }

void HistoryPrinter::on_event(const Event& event) {
  format_.append(text_, event);
  if (text_.size() > kFlushBytes) flush();
}

// An info that is amended as the next part starts is a Part too, with no length and no end.
void HistoryPrinter::on_part(const Part& part) {
  if (part.is_before("0.7.0")) old_until_ = std::max(old_until_, part.to);
  if (!part.gateways_report) unreported_until_ = std::max(unreported_until_, part.to);
  if (Part& known = parts_[micros(part.to)]; !known.finished) known = part;
}

void HistoryPrinter::on_progress(Nanos at) {
  format_.bodies.clear();
  parts_.erase(parts_.begin(), parts_.lower_bound(micros(at)));
}

// With what the checker would otherwise need the run's folder for. Earlier releases' lines stay as they were.
void HistoryPrinter::on_fault(const Fault& fault) {
  format_.append(text_, fault);
  const auto found = parts_.lower_bound(micros(fault.at));
  if (found == parts_.end() || found->second.is_before("0.7.0")) return;
  const auto& [end, part] = *found;
  const auto add = [&](std::string_view fields) { text_.insert(text_.rfind('}'), fields); };
  if (stock_ && fault.kind == FaultKind::omission) add(R"(,"bus_offs_recorded":true)");
  if (fault.kind == FaultKind::power_cycle && end == micros(fault.at) && parts_.rbegin()->first != end) {
    add(fmt::format(R"(,"part_finished":{},"urgent_us":{},"protected_us":{})", part.finished,
                    part.urgent_deadline / std::chrono::duration<double, std::micro>(1),
                    part.protected_deadline / std::chrono::duration<double, std::micro>(1)));
  }
}

void HistoryPrinter::on_segment(const SegmentLine& line) {
  format_.append(text_, line);
  if (text_.size() > kFlushBytes) flush();
}

// The lines of one delivery differ only in their origin and their content, so each is formatted once.
void HistoryPrinter::on_delivery(const Delivery& delivery) {
  const std::size_t count = delivery.entries.size();
  contents_.resize(std::max(contents_.size(), count));
  for (std::size_t index = 0; index < count; ++index) {
    contents_[index].clear();
    format_.gateways_stay = delivery.at > old_until_;
    format_.gateways_report = delivery.at > unreported_until_;
    format_.append_content(contents_[index], delivery.first + index, delivery.entries[index]);
    contents_[index] += closing(delivery.entries[index]);
  }
  for_each_node(delivery.nodes, [&](NodeId node) {
    origin_.clear();
    format_.append_origin(origin_, delivery.at, node, lives_[node]);
    for (std::size_t index = 0; index < count; ++index) {
      text_.append(opening(delivery.entries[index])).append(origin_).append(contents_[index]);
    }
  });
  if (text_.size() > kFlushBytes) flush();
}

void HistoryPrinter::flush() {
  if (std::fwrite(text_.data(), 1, text_.size(), out_) != text_.size() || std::fflush(out_) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the history");
  }
  text_.clear();
}

}  // namespace kestrel::record
