#include "ground/xtce_types.hpp"

#include <fmt/format.h>

#include "ground/xtce_layout.hpp"
#include "vehicle/xml_text.hpp"

namespace kestrel::ground {
namespace {

using vehicle::number_text;
using vehicle::SignalType;

constexpr int kWidestEnumeration = 8;  // bits, since it lists every value
constexpr int kSpecialValues = 5;      // as J1939 keeps in a byte

bool is_scaled(const vehicle::Signal& signal) { return signal.scale != 1 || signal.offset != 0; }

// XTCE's integers are signed, and have 64 bits.
bool can_list(const vehicle::Signal& signal, vehicle::SignalValue raw) {
  return signal.type != SignalType::ieee_float && signal.holds_raw(raw) && raw <= INT64_MAX;
}

pugi::xml_node add_type(pugi::xml_node set, Use use, std::string_view kind, const std::string& name,
                        const std::string& unit = {}) {
  const pugi::xml_node type = add_element(
      set, fmt::format("{}{}Type", kind, use == Use::parameter ? "Parameter" : "Argument"), {{"name", name}});
  const pugi::xml_node units = add_element(type, "UnitSet");
  if (!unit.empty()) add_element(units, "Unit").text() = vehicle::xml_text(unit).c_str();
  return type;
}

pugi::xml_node add_encoding(pugi::xml_node type, const vehicle::Signal& signal) {
  const bool is_float = signal.type == SignalType::ieee_float;
  const char* form = signal.type == SignalType::signed_integer ? "twosComplement" : "unsigned";
  pugi::xml_node encoding = add_element(
      type, is_float ? "FloatDataEncoding" : "IntegerDataEncoding",
      {{"sizeInBits", std::to_string(signal.bits)}, {"encoding", is_float ? "IEEE754_1985" : form}});
  if (is_swapped(signal)) encoding.append_attribute("byteOrder") = "leastSignificantByteFirst";
  return encoding;
}

// A parameter's calibrator turns the raw value into the true one, and an argument's does the reverse.
void add_calibrator(pugi::xml_node encoding, Use use, const vehicle::Signal& signal) {
  const vehicle::Scaling by = signal.scaling();
  const std::array<vehicle::SignalValue, 2> terms =
      use == Use::parameter ? std::array<vehicle::SignalValue, 2>{signal.offset, signal.scale}
                            : std::array{-by.offset / by.scale, by.power / by.scale};
  const pugi::xml_node sum = add_element(add_element(encoding, "DefaultCalibrator"), "PolynomialCalibrator");
  for (int exponent = 0; const vehicle::SignalValue term : terms)
    add_element(sum, "Term", {{"coefficient", number_text(term)}, {"exponent", std::to_string(exponent++)}});
}

}  // namespace

pugi::xml_node add_element(pugi::xml_node parent, std::string_view name, Attributes attributes) {
  pugi::xml_node element = parent.append_child(fmt::format("xtce:{}", name).c_str());
  for (const auto& [key, value] : attributes)
    element.append_attribute(key) = vehicle::xml_text(value).c_str();
  return element;
}

std::string XtceNames::take(std::string_view wanted) {
  std::string stem = vehicle::xml_text(std::string(wanted));
  const auto is_barred = [](char letter) {
    return std::string_view("./:[] \t\r\n").find(letter) != std::string_view::npos;
  };
  std::ranges::replace_if(stem, is_barred, '_');
  std::string name = stem;
  for (int number = 2; !taken_.insert(name).second; ++number) name = fmt::format("{}_{}", stem, number);
  if (name != stem && !stem.ends_with("_spare"))
    remarks_.push_back(
        fmt::format("{:?} is {} in the XTCE, since another has the name {}", wanted, name, stem));
  return name;
}

// A number's special values stand alone, or at an end of its range. A parameter must list every value, so it
// must be narrow, and its states numbered from the start.
bool is_enumeration(const vehicle::Signal& signal, Use use) {
  const auto [low, high] = signal.raw_range();
  const int special = signal.bits >= kWidestEnumeration ? kSpecialValues : 0;
  const vehicle::SignalValue first_state = use == Use::parameter || low == 0 ? 0 : low + special;
  const vehicle::SignalValue last_state = use == Use::parameter ? 2 : high - special;
  const auto states = std::ranges::count_if(signal.labels, [&](const auto& label) {
    return label.first >= first_state && label.first <= last_state && can_list(signal, label.first);
  });
  return states >= std::min(signal.bits, 2) && (use == Use::argument || signal.bits <= kWidestEnumeration) &&
         !is_scaled(signal) && signal.unit.empty();
}

void add_number_type(pugi::xml_node set, Use use, const std::string& name, const vehicle::Signal& signal) {
  const bool is_whole = signal.type != SignalType::ieee_float && !is_scaled(signal);
  pugi::xml_node type = add_type(set, use, is_whole ? "Integer" : "Float", name, signal.unit);
  std::vector<std::string> labels;
  for (const auto& [raw, label] : signal.labels)
    labels.push_back(fmt::format("{} is {}", number_text(raw), label));
  if (!labels.empty()) {
    type.prepend_move(add_element(type, "LongDescription")).text() =
        vehicle::xml_text(fmt::format("Raw values: {}", fmt::join(labels, "; "))).c_str();
  }
  type.append_attribute("sizeInBits") = is_whole && signal.bits <= 32 ? 32 : 64;
  if (is_whole) type.append_attribute("signed") = signal.type == SignalType::signed_integer;
  const pugi::xml_node encoding = add_encoding(type, signal);
  if (is_scaled(signal)) add_calibrator(encoding, use, signal);
  // So that an operator's value is not cut to its bits.
  auto [low, high] = signal.raw_range();
  if (use == Use::parameter || !can_list(signal, high)) return;
  if (signal.scale < 0) std::swap(low, high);
  add_element(add_element(type, "ValidRangeSet"), "ValidRange",
              {{"minInclusive", signal.text_of(low)}, {"maxInclusive", signal.text_of(high)}});
}

void add_enumerated_type(pugi::xml_node set, Use use, const std::string& name,
                         const vehicle::Signal& signal) {
  const pugi::xml_node type = add_type(set, use, "Enumerated", name);
  add_encoding(type, signal);
  const pugi::xml_node list = add_element(type, "EnumerationList");
  auto labels = signal.labels;
  // A reader rejects a packet with a value that is not listed, while an operator should have only the labels.
  const auto [low, high] = signal.raw_range();
  if (use == Use::parameter) {
    for (auto raw = static_cast<int>(low); raw <= high; ++raw)
      labels.try_emplace(raw, fmt::format("raw {}", raw));
  }
  for (const auto& [raw, label] : labels) {
    if (can_list(signal, raw))
      add_element(list, "Enumeration", {{"value", number_text(raw)}, {"label", label}});
  }
}

void add_binary_type(pugi::xml_node set, Use use, const std::string& name, int bytes) {
  const pugi::xml_node encoding = add_element(add_type(set, use, "Binary", name), "BinaryDataEncoding");
  add_element(add_element(encoding, "SizeInBits"), "FixedValue").text() = 8 * bytes;
}

}  // namespace kestrel::ground
