#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "dbc/database.hpp"
#include "trace/dbc_names.hpp"
#include "trace/delivered.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::trace {
namespace {

using dbc::kExtendedFlag;
using dbc::kNobody;
using vehicle::number_text;
using vehicle::Signal;
using vehicle::Stream;

constexpr int kStandardFd = 14;  // values of VFrameFormat. The extended form of each follows it.

std::vector<std::string> names_of(auto&& items) {
  std::vector<std::string> names;
  for (const auto& item : items) names.push_back(item.name);
  return names;
}

// A stream without signals of its own still shows its bytes.
std::vector<Signal> signals_of(const Stream& stream) {
  std::vector<Signal> signals = stream.signals;
  for (int byte = 0; stream.signals.empty() && byte < stream.bytes; byte += 8)
    signals.push_back(
        {byte == 0 ? "data" : fmt::format("data_{}", byte), 8 * byte, 8 * std::min(stream.bytes - byte, 8)});
  return signals;
}

// One multiplexer, with one value for each signal under it, needs no SG_MUL_VAL_.
bool has_extended_multiplexing(const std::vector<Signal>& signals) {
  std::set<std::string> multiplexers;
  for (const Signal& signal : signals) {
    if (signal.multiplexer.empty()) continue;
    multiplexers.insert(signal.multiplexer);
    if (signal.when.size() != 1 || signal.when[0].first != signal.when[0].last) return true;
  }
  return multiplexers.size() > 1;
}

// A multiplexer's value is written as its bit pattern. A range across 0 thus falls in two.
std::vector<vehicle::RawRange> patterns_of(const Signal& signal, const Signal& multiplexer) {
  const vehicle::SignalValue span = std::ldexp(1.0L, multiplexer.bits);
  std::vector<vehicle::RawRange> ranges;
  for (const auto [first, last] : signal.when) {
    if (last >= 0) ranges.push_back({std::max(first, 0.0L), last});
    if (first < 0) ranges.push_back({first + span, std::min(last, -1.0L) + span});
  }
  return ranges;
}

class Writer {
 public:
  explicit Writer(const vehicle::Vehicle& vehicle)
      : vehicle_(vehicle),
        messages_named_(
            names_.symbols(names_of(vehicle.streams | std::views::filter(&Stream::is_declared)), "stream")) {
    auto nodes = names_of(vehicle.nodes);
    for (const vehicle::Segment& segment : vehicle.segments)
      std::ranges::copy(names_of(segment.devices), std::back_inserter(nodes));
    const Symbols symbols = names_.symbols(nodes, "node");
    for (const std::string& name : nodes) {
      const auto& [brief, whole] = symbols.at(name);
      if (!whole.empty()) attribute(dbc::kNodeLongName, "BU_ " + brief, '"' + whole + '"');
      nodes_.push_back(brief);
      senders_[name] = brief;
    }
  }

  void add(const Stream& stream, vehicle::CanId can_id, const std::string& sender) {
    const std::uint32_t id = can_id.value | (can_id.extended ? kExtendedFlag : 0);
    const std::string subject = fmt::format("BO_ {}", id);
    const auto& [brief, whole] = messages_named_.at(stream.name);
    const double period_ms = std::chrono::duration<double, std::milli>(stream.period).count();
    const std::size_t length = frame_length(stream.bytes);
    messages_ += fmt::format("{} {}: {} {}\n", subject, brief, length, senders_.at(sender));
    comments_ += fmt::format("CM_ {} \"{}, class {}, every {} ms{}\";\n", subject, quotable(stream.name),
                             quotable(vehicle_.classes[stream.class_index].name), period_ms,
                             stream.min_gap ? " on average" : "");
    if (!whole.empty()) attribute(dbc::kLongName, subject, '"' + whole + '"');
    // Some tools would cut a fraction off the usual attribute.
    attribute(period_ms == std::floor(period_ms) ? dbc::kCycleTime : dbc::kExactCycleTime, subject,
              fmt::format("{:.{}f}", period_ms, period_ms == std::floor(period_ms) ? 0 : 6));
    attribute(dbc::kFrameFormat, subject,
              std::to_string((length > 8 ? kStandardFd : 0) + (can_id.extended ? 1 : 0)));
    has_fd_ |= length > 8;
    add_signals(stream, id);
    messages_ += '\n';
  }

  [[nodiscard]] std::vector<std::string> remarks() const { return names_.remarks(); }

  [[nodiscard]] std::string text() const {
    std::string formats = R"("StandardCAN","ExtendedCAN")";
    for (int value = 2; value < kStandardFd; ++value) formats += R"(,"reserved")";
    return fmt::format(R"(VERSION ""

NS_ :
	CM_
	BA_DEF_
	BA_
	VAL_
	BA_DEF_DEF_
	SIG_VALTYPE_
	SG_MUL_VAL_

BS_:

BU_: {0}

{1}{2}BA_DEF_ "BusType" STRING;
BA_DEF_ "Baudrate" INT 0 1000000;
BA_DEF_ "BaudrateCANFD" INT 0 10000000;
BA_DEF_ BU_ "{3}" STRING;
BA_DEF_ BO_ "{4}" STRING;
BA_DEF_ BO_ "{5}" INT 0 2147483647;
BA_DEF_ BO_ "{6}" FLOAT 0 2147483647;
BA_DEF_ BO_ "{7}" ENUM {8},"StandardCAN_FD","ExtendedCAN_FD";
BA_DEF_ SG_ "{9}" STRING;
BA_DEF_ SG_ "{10}" FLOAT -1E+308 1E+308;
BA_DEF_DEF_ "BusType" "";
BA_DEF_DEF_ "Baudrate" 1000000;
BA_DEF_DEF_ "BaudrateCANFD" 0;
BA_DEF_DEF_ "{3}" "";
BA_DEF_DEF_ "{4}" "";
BA_DEF_DEF_ "{5}" 0;
BA_DEF_DEF_ "{6}" 0;
BA_DEF_DEF_ "{7}" "StandardCAN";
BA_DEF_DEF_ "{9}" "";
BA_DEF_DEF_ "{10}" 0;
BA_ "BusType" "{11}";
BA_ "Baudrate" {12};
BA_ "BaudrateCANFD" {17};
{13}{14}{15}{16})",
                       fmt::join(nodes_, " "), messages_, comments_, dbc::kNodeLongName, dbc::kLongName,
                       dbc::kCycleTime, dbc::kExactCycleTime, dbc::kFrameFormat, formats,
                       dbc::kSignalLongName, dbc::kSignalStartValue, has_fd_ ? "CAN FD" : "CAN",
                       vehicle_.bitrate, attributes_, labels_, floats_, multiplexing_,
                       vehicle_.framing.ratio * vehicle_.bitrate);
  }

 private:
  void attribute(std::string_view name, std::string_view subject, std::string_view value) {
    attributes_ += fmt::format("BA_ \"{}\" {} {};\n", name, subject, value);
  }

  void add_signals(const Stream& stream, std::uint32_t id) {
    const std::vector<Signal> signals = signals_of(stream);
    Symbols names = names_.symbols(names_of(signals), fmt::format("in {:?}, signal", stream.name));
    std::set<std::string> multiplexers;
    for (const Signal& signal : signals) multiplexers.insert(signal.multiplexer);
    const bool extended = has_extended_multiplexing(signals);
    for (const Signal& signal : signals) {
      const auto& [name, whole] = names[signal.name];
      std::string role;
      if (const Signal* multiplexer = find_signal(signals, signal.multiplexer)) {
        std::vector<std::string> ranges;
        const auto patterns = patterns_of(signal, *multiplexer);
        for (const auto [first, last] : patterns)
          ranges.push_back(number_text(first) + '-' + number_text(last));
        role = 'm' + number_text(patterns.at(0).first);
        if (std::ranges::any_of(signal.when, [](vehicle::RawRange range) { return range.first < 0; })) {
          fmt::print(
              stderr,
              "kestrel: in {:?}, {:?} is under negative values of {:?}, which DBC has only as bit patterns; "
              "canmatrix leaves it out, unless the multiplexer is unsigned\n",
              stream.name, signal.name, multiplexer->name);
        }
        if (extended) {
          multiplexing_ += fmt::format("SG_MUL_VAL_ {} {} {} {};\n", id, name, names[multiplexer->name].brief,
                                       fmt::join(ranges, ", "));
        }
      }
      if (multiplexers.contains(signal.name)) role += 'M';
      add_signal(signal, id, name, role);
      if ((whole.empty() ? name : whole) != signal.name)
        comments_ += fmt::format("CM_ SG_ {} {} \"{}\";\n", id, name, quotable(signal.name));
      if (!whole.empty())
        attribute(dbc::kSignalLongName, fmt::format("SG_ {} {}", id, name), '"' + whole + '"');
    }
  }

  void add_signal(const Signal& signal, std::uint32_t id, const std::string& name, const std::string& role) {
    using vehicle::SignalType;
    messages_ += fmt::format(
        " SG_ {}{}{} : {}|{}@{}{} ({},{}) [{}|{}] \"{}\" {}\n", name, role.empty() ? "" : " ", role,
        signal.start_bit, signal.bits, signal.byte_order == vehicle::ByteOrder::big ? 0 : 1,
        signal.type == SignalType::unsigned_integer ? '+' : '-', signal.scale, number_text(signal.offset),
        number_text(signal.minimum), number_text(signal.maximum), names_.text(signal.unit, "unit"), kNobody);
    if (signal.initial_raw != 0)
      attribute(dbc::kSignalStartValue, fmt::format("SG_ {} {}", id, name), number_text(signal.initial_raw));
    if (signal.type == SignalType::ieee_float)
      floats_ += fmt::format("SIG_VALTYPE_ {} {} : {};\n", id, name, signal.bits / 32);
    if (signal.labels.empty()) return;
    labels_ += fmt::format("VAL_ {} {}", id, name);
    for (const auto& [raw, label] : signal.labels)
      labels_ += fmt::format(" {} \"{}\"", number_text(raw), names_.text(label, "label"));
    labels_ += " ;\n";
  }

  const vehicle::Vehicle& vehicle_;
  std::vector<std::string> nodes_;
  std::map<std::string, std::string> senders_;  // those symbols, by name
  DbcNames names_;
  Symbols messages_named_;
  bool has_fd_ = false;
  // The file's sections, in the order that strict readers want.
  std::string messages_;
  std::string comments_;
  std::string attributes_;
  std::string labels_;
  std::string floats_;
  std::string multiplexing_;
};

}  // namespace

void write_dbc(const record::Reader& run, const Window& window, std::FILE* out) {
  const vehicle::Vehicle& vehicle = run.info().vehicle;
  const std::vector<vehicle::CanId> ids = identifiers_of(vehicle);
  Writer writer(vehicle);
  std::set<vehicle::CanId> written;
  for (StreamId index = 0; index < vehicle.streams.size(); ++index) {
    const Stream& stream = vehicle.streams[index];
    if (!stream.is_declared() ||
        (window.segment && vehicle.segments[*window.segment].mapping_of(index) == nullptr))
      continue;
    const vehicle::CanId id = window.segment ? stream.can_id.value_or(ids[index]) : ids[index];
    if (!written.insert(id).second) continue;
    if (stream.bytes <= static_cast<int>(kLongestFdFrame)) {
      writer.add(stream, id, vehicle.sender_name(index));
    } else {
      fmt::print(stderr, "kestrel: {:?} fits no frame, and is left out\n", stream.name);
    }
  }
  for (const std::string& remark : writer.remarks()) fmt::print(stderr, "kestrel: {}\n", remark);
  const std::string text = writer.text();
  const vehicle::Decoded usual = vehicle::convert(text, "UTF-8", "CP1252");
  if (!usual.is_whole)
    fmt::print(stderr, "kestrel: some text does not fit Windows-1252, so the file is UTF-8\n");
  fmt::print(out, "{}", usual.is_whole ? usual.text : text);
}

}  // namespace kestrel::trace
