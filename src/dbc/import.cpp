#include "dbc/import.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "can/frame.hpp"
#include "dbc/signals.hpp"
#include "dbc/timing.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::dbc {
namespace {

using namespace std::chrono_literals;
using vehicle::InputError;

class Importer {
 public:
  Importer(const Database& database, const ImportOptions& options)
      : database_(database), options_(options), remarks_(database.remarks) {}

  Import run() {
    vehicle_.name = options_.name;
    vehicle_.bitrate = options_.segment ? options_.bitrate.value_or(vehicle::kMaxBitrate)
                                        : choose_bitrate(options_.bitrate, vehicle::kMinBitrate, "--bitrate");
    choose_framing();
    choose_removal();
    check_long_node_names();
    add_computers();
    if (options_.segment) add_segment(*options_.segment);
    for (const Message& message : database_.messages) import_message(message);
    add_listeners();
    assign_classes();
    if (vehicle_.application_load() > 1) {
      remark(0, fmt::format(
                    "the streams need {:.0f}% of the bus, so this vehicle cannot run; raise --bitrate or "
                    "the periods",
                    100 * vehicle_.application_load()));
    }
    std::ranges::stable_sort(remarks_, {}, &Remark::line);
    return {std::move(vehicle_), database_.messages.size(), std::move(remarks_)};
  }

 private:
  void remark(int line, std::string text) { remarks_.push_back({line, false, std::move(text)}); }
  void leave_out(const Message& message, std::string_view reason) {
    remarks_.push_back({message.line, true, fmt::format("{} is left out: {}", message.name, reason)});
  }

  // Tools write the attribute and keep BS_ only as they found it, but a default may never have been looked
  // at.
  int choose_bitrate(std::optional<int> given, int least, std::string_view option) {
    if (given) return *given;
    struct Stated {
      std::string_view name;
      Attribute attribute;
      double rate;
    };
    const Attribute attribute = database_.attributes.get(kBitrate);
    std::array stated{
        Stated{kBitrate, attribute, database_.attributes.quantity(kBitrate)},
        Stated{"BS_", database_.bit_timing, parse_real(database_.bit_timing.value).value_or(-1)}};
    if (attribute.is_default) std::swap(stated[0], stated[1]);
    const auto usable = [&](const Stated& one) {
      return one.rate >= least && one.rate <= vehicle::kMaxBitrate;
    };
    const auto* chosen = std::ranges::find_if(stated, usable);
    const int bitrate = chosen != stated.end() ? static_cast<int>(chosen->rate) : vehicle::kMaxBitrate;
    for (const Stated& one : stated) {
      if (one.attribute.value.empty() || one.rate == 0 || one.rate == bitrate) continue;
      const std::string used =
          bitrate == vehicle::kMaxBitrate ? "1 Mbit/s" : fmt::format("{} bit/s", bitrate);
      remark(one.attribute.line,
             fmt::format("{} {} {}; using {}, unless {} gives another", one.name,
                         one.rate < 0 ? shown(one.attribute.value) : one.attribute.value,
                         usable(one) ? "is not the file's only bit rate"
                                     : fmt::format("is outside {} kbit/s to 1 Mbit/s", least / 1000),
                         used, option));
    }
    return bitrate;
  }

  static bool is_marked_fd(const Message& message) {
    // The numbers are those of the usual labels, for a file that does not list them.
    const std::string format = message.attributes.get(kFrameFormat).value;
    return format.ends_with("_FD") || parse_real(format) == 14 || parse_real(format) == 15;
  }

  void choose_framing() {
    constexpr int kUsualDataBitrate = 2'000'000;
    const int bitrate = vehicle_.bitrate;
    if (!options_.data_bitrate &&
        (options_.segment || std::ranges::none_of(database_.messages, is_marked_fd)))
      return;
    const Attribute stated = database_.attributes.get(kDataBitrate);
    double rate = options_.data_bitrate ? *options_.data_bitrate : parse_real(stated.value).value_or(-1);
    if (rate == 0) return;
    if (rate < 0 || rate > vehicle::kMaxDataBitrate || std::fmod(rate, bitrate) != 0) {
      const std::string rule =
          fmt::format("a whole multiple of {} bit/s, up to {}", bitrate, vehicle::kMaxDataBitrate);
      if (options_.data_bitrate) throw InputError("--data-bitrate must be 0, or " + rule);
      rate = kUsualDataBitrate - kUsualDataBitrate % bitrate;
      remark(stated.line, fmt::format("there are CAN FD messages, but no {} that is {}; using {}, unless "
                                      "--data-bitrate gives another",
                                      kDataBitrate, rule, rate));
    }
    vehicle_.framing = vehicle::default_framing(static_cast<int>(rate) / bitrate);
  }

  // Life-signs go as often as the removal time demands, and at the default they would fill a slow bus.
  void choose_removal() {
    const auto longest = std::chrono::floor<std::chrono::milliseconds>(vehicle_.longest_removal());
    if (longest <= vehicle_.bound.removal) return;
    vehicle_.bound.removal = longest;
    remark(0, fmt::format(
                  "removal_ms is {}, so that life-signs take no more of this bus than of one at 1 Mbit/s",
                  longest.count()));
  }

  [[nodiscard]] std::string long_node_name(const std::string& name) const {
    const auto found = database_.node_attributes.find(name);
    return found == database_.node_attributes.end() ? name : found->second.name_or(kNodeLongName, name);
  }

  void check_long_node_names() {
    std::set<std::string> taken(database_.nodes.begin(), database_.nodes.end());
    for (const auto& [name, attributes] : database_.node_attributes) {
      if (long_node_name(name) == name || taken.insert(long_node_name(name)).second) continue;
      throw Mistake{attributes.get(kNodeLongName).line,
                    fmt::format("a second node is named {}", long_node_name(name))};
    }
  }

  [[nodiscard]] std::string usable_name(const std::string& given) const {
    std::string name = long_node_name(given);
    if (!vehicle::node_name_flaw(name)) return name;
    std::replace(name.begin(), name.end(), '/', '_');
    return "node-" + name;
  }

  [[nodiscard]] bool is_in_file(const std::string& name) const {
    return std::ranges::any_of(database_.nodes, [&](const std::string& known) {
      return known == name || long_node_name(known) == name;
    });
  }

  // By its short or long name. Nothing if the vehicle is full.
  std::optional<NodeId> node(const std::string& given) {
    const std::string name = usable_name(given);
    const auto flaw = vehicle::node_name_flaw(long_node_name(given));
    if (!vehicle_.find_node(name) && vehicle_.nodes.size() < kMaxNodes) {
      vehicle_.nodes.push_back({.name = name, .role = "ecu", .program = {}});
      if (flaw) remark(0, fmt::format("node {} becomes {}: {}", given, name, *flaw));
    }
    return vehicle_.find_node(name);
  }

  void add_computers() {
    std::vector<std::string> names = options_.computers;
    if (names.size() > kMaxComputers) throw InputError(fmt::format("more than {} computers", kMaxComputers));
    if (names.empty()) names = {"computer-1", "computer-2", "computer-3"};
    for (const std::string& name : names) {
      vehicle_.nodes[node(name).value()].role = "computer";
      if (!is_in_file(name)) {
        remark(0, fmt::format("added the computer {}; --computers can name the file's own nodes", name));
      }
    }
    if (vehicle_.nodes.size() < 3) throw InputError("--computers needs at least three different names");
    vehicle_.bound.crashes = (static_cast<int>(vehicle_.nodes.size()) - 1) / 2;
  }

  void add_segment(const std::string& name) {
    vehicle::Segment& segment = vehicle_.segments.emplace_back();
    segment.name = name;
    segment.bitrate =
        choose_bitrate(options_.segment_bitrate, vehicle::kLeastSegmentBitrate, "--segment-bitrate");
    segment.omissions = vehicle_.bound.omissions;
    segment.command_timeout = segment.usual_timeout();
    if (options_.gateways.size() > 2) throw InputError("--gateways takes one node or two");
    if (options_.gateways.empty()) segment.gateways = {0, 1};
    for (const std::string& gateway : options_.gateways) segment.gateways.push_back(node(gateway).value());
    for (const std::string& given : options_.plain) {
      if (!is_in_file(given)) throw InputError(fmt::format("--plain: the file has no node {}", given));
      if (vehicle_.find_node(usable_name(given)))
        throw InputError(fmt::format("--plain: {} is a computer or a gateway", given));
    }
    for (const std::string& given : options_.plain.empty() ? database_.nodes : options_.plain) {
      if (!vehicle_.find_node(usable_name(given)) && !device(given))
        segment.devices.push_back({usable_name(given)});
    }
  }

  [[nodiscard]] std::optional<vehicle::Station> device(const std::string& given) const {
    return vehicle_.segments.empty() ? std::nullopt : vehicle_.find_device(usable_name(given));
  }

  // A message crosses the gateway if a device sends it, or receives any of its signals.
  [[nodiscard]] std::optional<vehicle::Mapping> mapping_of(const Message& message) const {
    vehicle::Mapping mapping{.stream = static_cast<StreamId>(vehicle_.streams.size())};
    if (const auto sender = device(first_sender(message))) {
      mapping.device = sender->station;
      return mapping;
    }
    mapping.command = std::ranges::any_of(message.receivers,
                                          [&](const std::string& name) { return device(name).has_value(); });
    return mapping.command ? std::optional(mapping) : std::nullopt;
  }

  void add_listeners() {
    for (const std::string& name : database_.nodes) {
      if (!device(name) && !node(name))
        remark(0,
               fmt::format("node {} sends no stream and is dropped: the limit is {} nodes", name, kMaxNodes));
    }
  }

  std::optional<vehicle::CanId> can_id_of(const Message& message) {
    const std::uint32_t value = message.id & ~kExtendedFlag;
    if (message.id > vehicle::kLastBaseId && message.id == value) {
      remark(message.line,
             fmt::format("{} has identifier {}, over 11 bits without the extended flag; write {} (bit 31 "
                         "set) if it has 29 bits",
                         message.name, message.id, message.id | kExtendedFlag));
    }
    if (value <= vehicle::kLastExtendedId) return vehicle::CanId{value, message.id > vehicle::kLastBaseId};
    remark(message.line,
           fmt::format("{} has an identifier of over 29 bits, so it gets no can_id", message.name));
    return std::nullopt;
  }

  std::string stream_name(const Message& message) {
    const std::string base = message.attributes.name_or(kLongName, message.name);
    std::string name = base;
    for (int copy = 2; !stream_names_.insert(name).second; ++copy) name = fmt::format("{}-{}", base, copy);
    if (name != base)
      remark(message.line, fmt::format("a second message is named {}, and becomes {}", base, name));
    return name;
  }

  [[nodiscard]] const std::string& first_sender(const Message& message) const {
    return message.senders.empty() ? options_.default_sender : message.senders[0];
  }

  NodeId sender_of(const Message& message) {
    const std::string& name = first_sender(message);
    if (std::any_of(message.senders.begin(), message.senders.end(),
                    [&](auto& other) { return other != name; })) {
      remark(message.line,
             fmt::format("{} has several senders; the stream goes to the first, {}", message.name, name));
    }
    if (device(name)) return vehicle_.segments[0].gateways[0];
    const auto sender = node(name);
    if (!sender) throw Mistake{message.line, fmt::format("more than {} senders and computers", kMaxNodes)};
    return *sender;
  }

  void import_message(const Message& message) {
    const auto can_id = can_id_of(message);
    const int first_line = can_id ? lines_.emplace(*can_id, message.line).first->second : message.line;
    if (first_line != message.line)
      return leave_out(message, fmt::format("line {} has the same identifier", first_line));
    if (message.bytes > kMaxMessageBytes)
      return leave_out(message, fmt::format("over {} bytes ({})", kMaxMessageBytes, message.bytes));
    const std::optional<vehicle::Mapping> mapping = mapping_of(message);
    if (mapping && (!can_id || message.bytes > sizeof(can::Bytes)))
      return leave_out(message, "it is no classic frame, so a segment cannot carry it");
    const auto timing = timing_of(message, options_.default_period, remarks_);
    if (!timing) return;
    if (vehicle_.streams.size() == kMaxStreams)
      throw Mistake{message.line, fmt::format("more than {} streams", kMaxStreams)};
    if (!vehicle_.framing.fd() && message.bytes > sizeof(can::Bytes)) {
      remark(message.line,
             fmt::format("{} has {} bytes, and goes whole in {} classic frames", message.name, message.bytes,
                         can::Framing{}.frames_for(static_cast<int>(message.bytes))));
    } else if (!vehicle_.framing.fd() && is_marked_fd(message)) {
      remark(message.line,
             fmt::format("{} is marked CAN FD, but fits a classic frame and becomes one", message.name));
    }
    if (mapping) vehicle_.segments[0].mappings.push_back(*mapping);
    vehicle::Stream& stream = vehicle_.streams.emplace_back();
    stream.name = stream_name(message);
    stream.sender = sender_of(message);
    stream.bytes = static_cast<int>(message.bytes);
    stream.period = timing->period;
    stream.min_gap = timing->min_gap;
    stream.can_id = can_id;
    stream.signals = usable_signals(message, remarks_);
  }

  // A stream gets the slowest class whose deadline is within its period, or else the most urgent.
  static std::size_t class_for(const std::vector<vehicle::MessageClass>& classes, Nanos period) {
    std::size_t index = 0;
    while (index + 1 < classes.size() && classes[index + 1].deadline <= period) ++index;
    return index;
  }

  [[nodiscard]] std::vector<vehicle::MessageClass> default_classes() const {
    std::vector<vehicle::MessageClass> ladder;
    for (const int ms : {5, 10, 20, 50, 100, 500})
      ladder.push_back({fmt::format("within-{}ms", ms), ms * 1ms});
    std::set<std::size_t> wanted;
    for (const auto& stream : vehicle_.streams) wanted.insert(class_for(ladder, stream.period));
    if (wanted.empty()) return {ladder.back()};
    std::vector<vehicle::MessageClass> used;
    used.reserve(wanted.size());
    for (const std::size_t index : wanted) used.push_back(ladder[index]);
    return used;
  }

  void assign_classes() {
    auto& classes = vehicle_.classes;
    classes = options_.classes.empty() ? default_classes() : options_.classes;
    std::stable_sort(classes.begin(), classes.end(),
                     [](auto& one, auto& other) { return one.deadline < other.deadline; });
    for (auto& stream : vehicle_.streams)
      stream.class_index = static_cast<int>(class_for(classes, stream.period));
  }

  const Database& database_;
  const ImportOptions& options_;
  vehicle::Vehicle vehicle_;
  std::vector<Remark> remarks_;
  std::set<std::string> stream_names_;
  std::map<vehicle::CanId, int> lines_;  // of the first message with each identifier
};

}  // namespace

Import import_vehicle(std::string_view text, std::string_view source, const ImportOptions& options) {
  constexpr std::string_view kAdvice = "name another with --encoding, such as GBK, or CP932 for Shift-JIS";
  const vehicle::Decoded as_utf8 = vehicle::to_utf8(text, "UTF-8");
  Import result;
  try {
    Database database = parse_database(text);
    if (!as_utf8.is_whole) {
      database.remarks.push_back(
          {as_utf8.last_line(), false,
           fmt::format("this is not UTF-8, so the encoding Windows-1252 is assumed; {}", kAdvice)});
    }
    result = Importer(database, options).run();
  } catch (const Mistake& mistake) {
    if (as_utf8.is_whole) throw InputError(fmt::format("{}:{}: {}", source, mistake.line, mistake.cause));
    // Half of a character may look like a backslash or a bracket, and derail any later line.
    throw InputError(
        fmt::format("{}:{}: the file is not UTF-8, and cannot be read in the assumed encoding, Windows-1252 "
                    "({}); {}",
                    source, mistake.line, mistake.cause, kAdvice));
  }
  // The vehicle reader is the one judge of names and ranges.
  if (result.vehicle.application_load() <= 1)
    vehicle::parse_vehicle(to_toml(result.vehicle), "imported vehicle");
  return result;
}

}  // namespace kestrel::dbc
