#include "vehicle/toml_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "vehicle/vehicle_file.hpp"

namespace kestrel::vehicle {
namespace {

// About 11 days: short enough that a double holds every nanosecond.
constexpr Nanos kLongestTime = std::chrono::seconds(1'000'000);
// About three years, of which it holds every microsecond.
constexpr Nanos kLongestRun = std::chrono::seconds(100'000'000);
// toml++ recurses once for each part of a dotted key, without a limit of its own, in each of up to 256
// nested values.
constexpr int kMostKeyParts = 16;

double in_units(Nanos time, Nanos unit) {
  return static_cast<double>(time.count()) / static_cast<double>(unit.count());
}

// The length of the comment or string that `text` starts with, or else 1.
std::size_t token_length(std::string_view text) {
  const char quote = text[0];
  if (quote == '#') return std::min(text.find('\n'), text.size());
  if (quote != '"' && quote != '\'') return 1;
  const std::string closer(text.starts_with(std::string(3, quote)) ? 3 : 1, quote);
  std::size_t end = closer.size();
  while (end < text.size() && !text.substr(end).starts_with(closer)) {
    if (closer.size() == 1 && text[end] == '\n') return end;
    end += quote == '"' && text[end] == '\\' ? 2 : 1;
  }
  // A long string may end in quotes of its own.
  return std::min(closer.size() == 1 ? end + 1 : text.find_first_not_of(quote, end), text.size());
}

void refuse_deep_keys(std::string_view text, std::string_view source) {
  int parts = 1;
  for (std::size_t at = 0; at < text.size(); at += token_length(text.substr(at))) {
    if (text[at] == '\n' || text[at] == ',' || text[at] == '=') parts = 1;
    if (text[at] == '.' && ++parts > kMostKeyParts) {
      throw InputError(fmt::format("{}:{}: more than {} dotted parts in a key, or text that needs quotes",
                                   source, 1 + std::ranges::count(text.substr(0, at), '\n'), kMostKeyParts));
    }
  }
}

std::string prefix_of(const toml::source_region& where) {
  return fmt::format("{}:{}: ", where.path ? *where.path : "input", std::max(where.begin.line, 1U));
}

}  // namespace

toml::table parse_toml(std::string_view text, std::string_view source) {
  refuse_deep_keys(text, source);
  try {
    return toml::parse(text, source);
  } catch (const toml::parse_error& error) {
    fail_at(error.source(), error.description());
  }
}

void fail_at(const toml::source_region& where, std::string_view cause) {
  throw InputError(prefix_of(where).append(cause));
}

Origin TomlTable::origin() const { return {prefix_of(table_->source())}; }

void TomlTable::fail(std::string_view key, std::string_view cause) const {
  const toml::node* value = find(key);
  fail_at(value != nullptr ? value->source() : table_->source(), cause);
}

void TomlTable::wrong_type(std::string_view key, std::string_view wanted) const {
  std::ostringstream found;
  found << find(key)->type();
  fail(key, fmt::format("{} must be {}, but this value's type is {}", toml_key(key), wanted, found.str()));
}

void TomlTable::allow_only(const std::vector<std::string_view>& keys) const {
  const auto is_allowed = [&](std::string_view key) { return std::ranges::find(keys, key) != keys.end(); };
  if (std::all_of(table_->begin(), table_->end(), [&](const auto& item) { return is_allowed(item.first); }))
    return;
  for (const std::string& key : keys_in_file_order()) {
    if (is_allowed(key)) continue;
    fail(key, fmt::format("unknown key {} in {}, which takes {}", toml_string(key), title_,
                          fmt::join(keys, ", ")));
  }
}

void TomlTable::require(const std::vector<std::string_view>& keys) const {
  for (const std::string_view key : keys) {
    if (find(key) == nullptr) fail(key, fmt::format("{} needs the key \"{}\"", title_, key));
  }
}

std::vector<std::string> TomlTable::keys_in_file_order() const {
  std::vector<std::string> keys;
  for (const auto& entry : *table_) keys.emplace_back(entry.first.str());
  std::ranges::sort(keys, [&](const std::string& one, const std::string& other) {
    return find(one)->source().begin < find(other)->source().begin;
  });
  return keys;
}

std::optional<bool> TomlTable::flag(std::string_view key) const {
  if (find(key) == nullptr) return std::nullopt;
  if (!find(key)->is_boolean()) wrong_type(key, "true or false");
  return find(key)->value<bool>();
}

std::optional<std::string> TomlTable::text(std::string_view key) const {
  if (find(key) == nullptr) return std::nullopt;
  if (!find(key)->is_string()) wrong_type(key, "a string in quotes");
  return find(key)->value<std::string>();
}

std::vector<std::string> TomlTable::texts(std::string_view key) const {
  if (find(key) == nullptr) return {};
  if (const auto* one = find(key)->as_string()) return {one->get()};
  if (!find(key)->is_array()) wrong_type(key, "a list of strings");
  std::vector<std::string> items;
  for (const toml::node& item : *find(key)->as_array()) {
    if (!item.is_string()) fail_at(item.source(), fmt::format("{} must hold only strings in quotes", key));
    items.push_back(item.as_string()->get());
  }
  return items;
}

std::optional<double> TomlTable::number(std::string_view key, double low, double high) const {
  if (find(key) == nullptr) return std::nullopt;
  if (!find(key)->is_number()) wrong_type(key, "a number");
  const double value = find(key)->is_integer() ? static_cast<double>(find(key)->as_integer()->get())
                                               : find(key)->value_or(HUGE_VAL);
  if (!(value >= low && value <= high)) {
    fail(key, fmt::format("{} is {}, but must be from {} to {}", toml_key(key), value, low, high));
  }
  return value;
}

std::optional<std::int64_t> TomlTable::whole_number(std::string_view key, std::int64_t low,
                                                    std::int64_t high) const {
  if (find(key) == nullptr) return std::nullopt;
  if (!find(key)->is_number()) wrong_type(key, "a whole number");
  const double real = find(key)->value_or(0.0);
  if (!(std::abs(real) < 0x1p62) || real != std::trunc(real)) {
    fail(key, fmt::format("{} is {}, but must be a whole number from {} to {}", key, real, low, high));
  }
  const auto value = find(key)->is_integer() ? find(key)->as_integer()->get() : std::llround(real);
  if (value < low || value > high) {
    fail(key, fmt::format("{} is {}, but must be from {} to {}", key, value, low, high));
  }
  return value;
}

std::optional<Nanos> TomlTable::time(std::string_view key, Nanos unit, Nanos least) const {
  const auto value = number(key, in_units(least, unit), in_units(kLongestTime, unit));
  if (!value) return std::nullopt;
  return Nanos{std::llround(*value * static_cast<double>(unit.count()))};
}

// Rounded to what a double holds, so that it is the same once it has been written and read again.
std::optional<Nanos> TomlTable::long_time(std::string_view key, Nanos unit, Nanos least) const {
  const auto value = number(key, in_units(least, unit), in_units(kLongestRun, unit));
  if (!value || *value <= in_units(kLongestTime, unit)) return time(key, unit, least);
  return std::chrono::microseconds(std::llround(*value * in_units(unit, std::chrono::microseconds(1))));
}

std::optional<std::size_t> TomlTable::choice(std::string_view key,
                                             std::span<const std::string_view> names) const {
  const auto value = text(key);
  if (!value) return std::nullopt;
  const auto found = std::ranges::find(names, *value);
  if (found == names.end()) {
    fail(key, fmt::format("unknown {} {}; choose from {}", key, toml_string(*value), fmt::join(names, ", ")));
  }
  return found - names.begin();
}

TomlTable TomlTable::table(std::string_view key) const {
  static const toml::table kEmpty;
  const std::string title = fmt::format("[{}]", key);
  if (find(key) == nullptr) return {kEmpty, title};
  if (!find(key)->is_table()) wrong_type(key, "a table written " + title);
  return {*find(key)->as_table(), title};
}

std::vector<TomlTable> TomlTable::tables(std::string_view key) const {
  if (find(key) == nullptr) return {};
  const std::string title = fmt::format("a [[{}]]", key);
  const toml::array* array = find(key)->as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    wrong_type(key, fmt::format("tables written [[{}]]", key));
  }
  std::vector<TomlTable> items;
  for (const toml::node& item : *array) items.emplace_back(*item.as_table(), title);
  return items;
}

std::string checked_name(const TomlTable& table, std::string_view key, std::string name) {
  if (const auto flaw = name_flaw(name)) table.fail(key, *flaw);
  return name;
}

NodeId node_named(const Vehicle& vehicle, const TomlTable& table, std::string_view key,
                  std::string_view name) {
  if (const auto node = vehicle.find_node(name)) return *node;
  if (vehicle.find_device(name))
    table.fail(key, toml_string(name) + " is a plain device, and is not on the main buses");
  table.fail(key, fmt::format("unknown node {}: vehicle {} has no [[node]] of that name", toml_string(name),
                              toml_string(vehicle.name)));
}

SegmentId segment_named(const Vehicle& vehicle, const TomlTable& table, std::string_view key) {
  const std::string name = table.text(key).value();
  if (const auto segment = vehicle.find_segment(name)) return *segment;
  table.fail(key, fmt::format("unknown segment {}: vehicle {} has no [[segment]] of that name",
                              toml_string(name), toml_string(vehicle.name)));
}

int class_named(const Vehicle& vehicle, const TomlTable& table, std::string_view key) {
  std::vector<std::string_view> names(vehicle.classes.size());
  std::ranges::transform(vehicle.classes, names.begin(), &MessageClass::name);
  return static_cast<int>(table.choice(key, names).value());
}

std::string toml_string(std::string_view text) {
  // Nearly all are plain names, and a stream is slow to make.
  const auto is_plain = [](char one) { return one >= ' ' && one <= '~' && one != '"' && one != '\\'; };
  if (std::ranges::all_of(text, is_plain)) return fmt::format("\"{}\"", text);
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string toml_list(const std::vector<std::string>& texts) {
  std::vector<std::string> quoted(texts.size());
  std::ranges::transform(texts, quoted.begin(), toml_string);
  return fmt::format("[{}]", fmt::join(quoted, ", "));
}

std::string toml_key(std::string_view key) {
  const auto bare = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_' || letter == '-';
  };
  return !key.empty() && std::ranges::all_of(key, bare) ? std::string(key) : toml_string(key);
}

std::string toml_time(Nanos time, Nanos unit) { return fmt::format("{}", in_units(time, unit)); }

}  // namespace kestrel::vehicle
