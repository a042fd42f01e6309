#include "ground/xtce.hpp"

#include <fmt/format.h>

#include <sstream>
#include <utility>

#include "ground/packets.hpp"
#include "ground/xtce_layout.hpp"
#include "ground/xtce_types.hpp"

namespace kestrel::ground {
namespace {

using vehicle::number_text;
using vehicle::Signal;
using vehicle::Stream;

// The header's names are those that readers of CCSDS packets commonly expect.
constexpr const char* kRootContainer = "CCSDSPacket";
constexpr const char* kApidParameter = "PKT_APID";

// Big-endian ones, one after another.
std::vector<Signal> fields(std::initializer_list<std::pair<const char*, int>> names_and_bits) {
  std::vector<Signal> signals;
  for (int reached = 0; const auto& [name, bits] : names_and_bits) {
    signals.push_back({name, reached ^ 7, bits, vehicle::ByteOrder::big});
    reached += bits;
  }
  return signals;
}

Stream header_layout() {
  Stream header;
  header.bytes = kTelemetryHeaderBytes;
  header.signals = fields({{"VERSION", 3},
                           {"TYPE", 1},
                           {"SEC_HDR_FLG", 1},
                           {kApidParameter, 11},
                           {"SEQ_FLGS", 2},
                           {"SRC_SEQ_CTR", 14},
                           {"PKT_LEN", 16},
                           {"VEHICLE_TIME", 64},
                           {"POSITION", 64}});
  header.signals.end()[-2].unit = "us";
  return header;
}

Stream outcome_layout() {
  Stream outcome;
  outcome.name = "outcome";
  outcome.signals =
      fields({{"apid", 16}, {"count", 16}, {"verdict", 8}, {"reason", 8}, {"late", 8}, {"rejected", 32}});
  for (const Signal& signal : outcome.signals) outcome.bytes += signal.bits / 8;
  const auto label = [&](std::size_t field, auto first, std::span<const std::string_view> names) {
    for (int raw = static_cast<int>(first); const std::string_view name : names)
      outcome.signals[field].labels[raw++] = name;
  };
  label(2, Verdict{}, kVerdictNames);
  label(3, Reason::none, std::array<std::string_view, 1>{"none"});
  label(3, reason_of(Refusal{}), kRefusalNames);
  label(3, Reason::sender_down, kReasonNames);
  return outcome;
}

void locate(pugi::xml_node entry, std::size_t header_bytes, const Place& place) {
  add_element(add_element(entry, "LocationInContainerInBits", {{"referenceLocation", "containerStart"}}),
              "FixedValue")
      .text() = 8 * header_bytes + place.first_bit;
}

class Telemetry {
 public:
  explicit Telemetry(pugi::xml_node root)
      : types_(add_element(root, "ParameterTypeSet")),
        parameters_(add_element(root, "ParameterSet")),
        containers_(add_element(root, "ContainerSet")) {
    add_entries(add_element(containers_, "SequenceContainer",
                            {{"name", container_names_.take(kRootContainer)}, {"abstract", "true"}}),
                header_layout());
  }

  void add(const Stream& stream, Apid apid) {
    const pugi::xml_node container =
        add_element(containers_, "SequenceContainer",
                    {{"name", container_names_.take(stream.name)}, {"shortDescription", stream.name}});
    add_entries(container, stream);
    const pugi::xml_node base = add_element(container, "BaseContainer", {{"containerRef", kRootContainer}});
    add_element(
        add_element(base, "RestrictionCriteria"), "Comparison",
        {{"parameterRef", kApidParameter}, {"value", std::to_string(apid)}, {"useCalibratedValue", "false"}});
  }

  void add_remarks(std::vector<std::string>& to) const {
    for (const XtceNames* names : {&container_names_, &parameter_names_})
      std::ranges::copy(names->remarks(), std::back_inserter(to));
  }

 private:
  // Its type is to have the same name.
  pugi::xml_node add_parameter(pugi::xml_node entries, const Stream& stream, const std::string& name) {
    last_name_ = parameter_names_.take(stream.name.empty() ? name : stream.name + '_' + name);
    add_element(parameters_, "Parameter",
                {{"name", last_name_}, {"parameterTypeRef", last_type()}, {"shortDescription", name}});
    return add_element(entries, "ParameterRefEntry", {{"parameterRef", last_name_}});
  }
  [[nodiscard]] std::string last_type() const { return last_name_ + "_Type"; }

  void add_entries(pugi::xml_node container, const Stream& stream) {
    const pugi::xml_node entries = add_element(container, "EntryList");
    if (stream.signals.empty()) {
      if (stream.bytes == 0) return;
      add_parameter(entries, stream, "data");
      return add_binary_type(types_, Use::parameter, last_type(), stream.bytes);
    }
    std::vector<const Signal*> signals;
    for (const Signal& signal : stream.signals) signals.push_back(&signal);
    const std::vector<Place> places = lay_out(signals, stream.bytes, true);
    for (const Place& place : places) {
      const Signal spare = fields({{"spare", place.bits}})[0];
      const Signal& signal = place.signal != nullptr ? *place.signal : spare;
      const pugi::xml_node entry = add_parameter(entries, stream, signal.name);
      names_[&signal] = last_name_;
      (is_enumeration(signal, Use::parameter) ? add_enumerated_type : add_number_type)(types_, Use::parameter,
                                                                                       last_type(), signal);
      if (!place.in_sequence) set_apart(entry, stream, place);
    }
    names_.clear();
  }

  void set_apart(pugi::xml_node entry, const Stream& stream, const Place& place) const {
    locate(entry, kTelemetryHeaderBytes, place);
    std::vector<const Signal*> selected;  // outermost first, since a reader may lack the others' multiplexers
    for (const Signal* one = place.signal; !one->multiplexer.empty();
         one = find_signal(stream.signals, one->multiplexer))
      selected.insert(selected.begin(), one);
    if (selected.empty()) return;
    pugi::xml_node all = add_element(add_element(entry, "IncludeCondition"), "BooleanExpression");
    if (selected.size() > 1) all = add_element(all, "ANDedConditions");
    for (const Signal* one : selected) {
      const std::string& multiplexer = names_.at(find_signal(stream.signals, one->multiplexer));
      const pugi::xml_node any = one->when.size() > 1 ? add_element(all, "ORedConditions") : all;
      for (const vehicle::RawRange range : one->when) add_range(any, multiplexer, range);
    }
  }

  static void add_range(pugi::xml_node parent, const std::string& parameter, vehicle::RawRange range) {
    const auto compare = [&](const char* how, vehicle::SignalValue raw) {
      const pugi::xml_node condition = add_element(parent, "Condition");
      add_element(condition, "ParameterInstanceRef",
                  {{"parameterRef", parameter}, {"useCalibratedValue", "false"}});
      add_element(condition, "ComparisonOperator").text() = how;
      add_element(condition, "Value").text() = number_text(raw).c_str();
    };
    if (range.first == range.last) return compare("==", range.first);
    // The schema lets no conjunction hold another.
    if (!std::string_view(parent.name()).ends_with("ANDedConditions"))
      parent = add_element(parent, "ANDedConditions");
    compare(">=", range.first);
    compare("<=", range.last);
  }

  pugi::xml_node types_;
  pugi::xml_node parameters_;
  pugi::xml_node containers_;
  XtceNames parameter_names_;
  XtceNames container_names_;
  std::string last_name_;
  std::map<const Signal*, std::string> names_;  // of one stream's parameters
};

class Commands {
 public:
  explicit Commands(pugi::xml_node root)
      : types_(add_element(root, "ArgumentTypeSet")), commands_(add_element(root, "MetaCommandSet")) {}

  // Returns whether its signals are arguments.
  bool add(const Stream& stream, Apid apid) {
    const std::vector<Case> cases = stream.signals.empty() ? std::vector<Case>() : cases_of(stream);
    for (const Case& one : cases) {
      begin(stream, apid, one.suffix);
      for (const Place& place : lay_out_command(one.arguments, stream.bytes)) {
        const pugi::xml_node entry =
            place.signal != nullptr ? add_signal(*place.signal) : add_fixed("fixed", one.data, place);
        if (!place.in_sequence) locate(entry, kPrimaryHeaderBytes, place);
      }
    }
    begin(stream, apid, cases.empty() ? "" : "_bytes");
    if (stream.bytes == 0) {
      add_fixed("spare", Packet{0}, {nullptr, 0, 8});
    } else {
      add_argument("data");
      add_binary_type(types_, Use::argument, last_type_, stream.bytes);
    }
    return !cases.empty();
  }

  // The schema allows no empty set.
  void finish(std::vector<std::string>& remarks) const {
    std::ranges::copy(command_names_.remarks(), std::back_inserter(remarks));
    if (types_.first_child().empty()) types_.parent().remove_child(types_);
  }

 private:
  void begin(const Stream& stream, Apid apid, const std::string& suffix) {
    name_ = command_names_.take(stream.name + suffix);
    command_ = add_element(commands_, "MetaCommand", {{"name", name_}, {"shortDescription", stream.name}});
    arguments_ = {};
    argument_names_ = {};
    entries_ =
        add_element(add_element(command_, "CommandContainer", {{"name", name_ + "_Command"}}), "EntryList");
    Packet header;
    put_command_header(header, apid, stream.bytes);
    for (int first = 0; const char* word : {"packet_id", "sequence", "length"})
      add_fixed(word, header, {nullptr, std::exchange(first, first + 16), 16});
  }

  pugi::xml_node add_fixed(const char* name, ByteSpan bytes, const Place& place) {
    const Signal bits{name, place.first_bit ^ 7, place.bits, vehicle::ByteOrder::big};
    const auto value = static_cast<std::uint64_t>(vehicle::decode_raw({&bits, 1}, bytes).at(0).value);
    return add_element(entries_, "FixedValueEntry",
                       {{"name", argument_names_.take(name)},
                        {"binaryValue", fmt::format("{:0{}X}", value, (place.bits + 7) / 8 * 2)},
                        {"sizeInBits", std::to_string(place.bits)}});
  }

  pugi::xml_node add_argument(const std::string& wanted) {
    if (arguments_.empty()) arguments_ = command_.prepend_move(add_element(command_, "ArgumentList"));
    const std::string name = argument_names_.take(wanted);
    last_type_ = type_names_.take(fmt::format("{}_{}_Argument", name_, name));
    add_element(arguments_, "Argument",
                {{"name", name}, {"argumentTypeRef", last_type_}, {"shortDescription", wanted}});
    return add_element(entries_, "ArgumentRefEntry", {{"argumentRef", name}});
  }

  pugi::xml_node add_signal(const Signal& signal) {
    const pugi::xml_node entry = add_argument(signal.name);
    (is_enumeration(signal, Use::argument) ? add_enumerated_type : add_number_type)(types_, Use::argument,
                                                                                    last_type_, signal);
    return entry;
  }

  pugi::xml_node types_;
  pugi::xml_node commands_;
  XtceNames command_names_;
  XtceNames type_names_;
  // Of the command that is being written.
  std::string name_;
  pugi::xml_node command_;
  pugi::xml_node arguments_;
  pugi::xml_node entries_;
  XtceNames argument_names_;
  std::string last_type_;
};

}  // namespace

Description describe_in_xtce(const vehicle::Vehicle& vehicle) {
  pugi::xml_document document;
  const pugi::xml_node system = add_element(
      document, "SpaceSystem",
      {{"xmlns:xtce", "http://www.omg.org/spec/XTCE/20180204"}, {"name", XtceNames().take(vehicle.name)}});
  Telemetry telemetry(add_element(system, "TelemetryMetaData"));
  telemetry.add(outcome_layout(), kOutcomeApid);
  std::optional<Commands> commands;
  Description description;
  std::vector<std::string> straddlers;
  const Apids apids(vehicle);
  for (StreamId id = 0; id < vehicle.streams.size(); ++id) {
    const Stream& stream = vehicle.streams[id];
    if (!stream.is_declared() || stream.retired) continue;
    telemetry.add(stream, apids.of(id));
    for (const Signal& signal : stream.signals) {
      if (straddles(signal)) straddlers.push_back(fmt::format("{} of {}", signal.name, stream.name));
    }
    if (!stream.ground) continue;
    if (!commands) commands.emplace(add_element(system, "CommandMetaData"));
    if (!commands->add(stream, apids.of(id)) && !stream.signals.empty()) {
      description.remarks.push_back(
          fmt::format("the multiplexers of {} have over {} settings, so its command takes only bytes",
                      stream.name, kMostCases));
    }
  }
  telemetry.add_remarks(description.remarks);
  if (commands) commands->finish(description.remarks);
  if (!straddlers.empty()) {
    description.remarks.push_back(fmt::format(
        "{} little-endian signals, such as {}, cross a byte's edge and are no whole bytes. They are written "
        "as Yamcs reads them, and other readers of XTCE may get them wrong",
        straddlers.size(), straddlers.front()));
  }
  std::ostringstream text;
  document.save(text, "  ");
  description.xml = text.str();
  return description;
}

}  // namespace kestrel::ground
