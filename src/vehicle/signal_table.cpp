#include "vehicle/signal_table.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>

namespace kestrel::vehicle {
namespace {

constexpr auto kByteOrderNames = std::to_array<std::string_view>({"little", "big"});
constexpr auto kTypeNames = std::to_array<std::string_view>({"unsigned", "signed", "float"});

// TOML's integers end at 2^63 - 1, so a larger one is written in quotes.
std::optional<SignalValue> whole_number(const toml::node& node) {
  if (const auto* text = node.as_string()) return parse_raw(text->get());
  return node.value_exact<std::int64_t>();
}

std::map<SignalValue, std::string> read_labels(const TomlTable& table) {
  std::map<SignalValue, std::string> labels;
  for (const std::string& key : table.keys_in_file_order()) {
    const auto raw = parse_raw(key);
    if (!raw || !labels.emplace(*raw, *table.text(key)).second)
      table.fail(key, "labels takes each raw value once, as in {0 = \"off\", 1 = \"on\"}");
  }
  return labels;
}

std::optional<RawRange> read_range(const toml::node& item) {
  const toml::array* pair = item.as_array();
  if (pair != nullptr && pair->size() != 2) return std::nullopt;
  const auto first = whole_number(pair != nullptr ? pair->front() : item);
  const auto last = whole_number(pair != nullptr ? pair->back() : item);
  return first && last && *first <= *last ? std::optional(RawRange{*first, *last}) : std::nullopt;
}

std::vector<RawRange> read_when(const TomlTable& table) {
  constexpr std::string_view kForm = "when must list raw values and [first, last] ranges, as in [1, [4, 7]]";
  if (table.find("when") == nullptr) return {};
  if (!table.find("when")->is_array()) table.fail("when", kForm);
  std::vector<RawRange> ranges;
  for (const toml::node& item : *table.find("when")->as_array()) {
    const auto range = read_range(item);
    if (!range) table.fail("when", kForm);
    ranges.push_back(*range);
  }
  return ranges;
}

Signal read_signal(const TomlTable& table) {
  table.allow_only({"name", "start_bit", "bits", "byte_order", "type", "scale", "offset", "min", "max",
                    "unit", "initial_raw", "labels", "multiplexer", "when"});
  table.require({"name", "start_bit", "bits"});
  const auto real = [&](std::string_view key, SignalValue absent) -> SignalValue {
    constexpr double kLargest = std::numeric_limits<double>::max();
    if (table.find(key) == nullptr) return absent;
    const auto whole = whole_number(*table.find(key));
    return whole ? *whole : *table.number(key, -kLargest, kLargest);
  };
  Signal signal{.name = checked_name(table, "name", *table.text("name")),
                .start_bit = *table.integer("start_bit", 0, 65535),
                .bits = *table.integer("bits", 1, kMaxSignalBits),
                .byte_order = static_cast<ByteOrder>(table.choice("byte_order", kByteOrderNames).value_or(0)),
                .type = static_cast<SignalType>(table.choice("type", kTypeNames).value_or(0)),
                .scale = static_cast<double>(real("scale", 1)),
                .offset = real("offset", 0),
                .minimum = real("min", 0),
                .maximum = real("max", 0),
                .unit = table.text("unit").value_or(""),
                .initial_raw = real("initial_raw", 0),
                .labels = read_labels(table.table("labels")),
                .multiplexer = table.text("multiplexer").value_or(""),
                .when = read_when(table)};
  signal.initial_raw = signal.signed_raw(signal.initial_raw);
  return signal;
}

std::string toml_number(SignalValue number) {
  const std::string text = number_text(number);
  const bool too_large = number > INT64_MAX && number <= UINT64_MAX;
  return too_large ? toml_string(text) : text;
}

std::string to_toml(const Signal& signal) {
  std::string out = fmt::format("name = {}, start_bit = {}, bits = {}", toml_string(signal.name),
                                signal.start_bit, signal.bits);
  const auto add = [&](bool stated, std::string_view key, std::string_view value) {
    if (stated) out += fmt::format(", {} = {}", key, value);
  };
  const auto add_choice = [&](std::string_view key, auto choice, std::span<const std::string_view> names) {
    const auto index = static_cast<std::size_t>(choice);
    add(index != 0, key, toml_string(names[index]));
  };
  add_choice("byte_order", signal.byte_order, kByteOrderNames);
  add_choice("type", signal.type, kTypeNames);
  add(signal.scale != 1, "scale", toml_number(signal.scale));
  add(signal.offset != 0, "offset", toml_number(signal.offset));
  add(signal.minimum != 0, "min", toml_number(signal.minimum));
  add(signal.maximum != 0, "max", toml_number(signal.maximum));
  add(!signal.unit.empty(), "unit", toml_string(signal.unit));
  add(signal.initial_raw != 0, "initial_raw", toml_number(signal.initial_raw));
  add(!signal.multiplexer.empty(), "multiplexer", toml_string(signal.multiplexer));

  std::vector<std::string> ranges;
  for (const auto [first, last] : signal.when)
    ranges.push_back(first == last ? toml_number(first)
                                   : fmt::format("[{}, {}]", toml_number(first), toml_number(last)));
  add(!ranges.empty(), "when", fmt::format("[{}]", fmt::join(ranges, ", ")));
  std::vector<std::string> labels;
  for (const auto& [raw, label] : signal.labels)
    labels.push_back(fmt::format("{} = {}", number_text(raw), toml_string(label)));
  add(!labels.empty(), "labels", fmt::format("{{{}}}", fmt::join(labels, ", ")));
  return out;
}

}  // namespace

std::vector<Signal> read_signals(const TomlTable& stream, int bytes) {
  const std::vector<TomlTable> tables = stream.tables("signals");
  if (tables.size() > kMaxSignals) stream.fail("signals", fmt::format("more than {} signals", kMaxSignals));
  std::vector<Signal> signals;
  for (const TomlTable& table : tables) signals.push_back(read_signal(table.titled("a signal")));
  for (std::size_t index = 0; index < signals.size(); ++index) {
    if (const auto flaw = signal_flaw(signals[index], signals, bytes))
      tables[index].fail("name", fmt::format("signal {}: {}", toml_string(signals[index].name), *flaw));
  }
  sign_bit_patterns(signals);
  return signals;
}

std::string to_toml(std::span<const Signal> signals) {
  if (signals.empty()) return "";
  std::string out = "signals = [\n";
  for (const Signal& signal : signals) out += fmt::format("  {{{}}},\n", to_toml(signal));
  return out + "]\n";
}

}  // namespace kestrel::vehicle
