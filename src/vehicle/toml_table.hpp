// Typed, range-checked access to TOML tables, with errors that name the file and line. Internal to vehicle/.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

toml::table parse_toml(std::string_view text, std::string_view source);
[[noreturn]] void fail_at(const toml::source_region& where, std::string_view cause);

// Every getter returns nothing for an absent key, and throws InputError for a wrong type or range.
class TomlTable {
 public:
  // `title` names the table in messages, as in "a [[stream]]".
  TomlTable(const toml::table& table, std::string title) : table_(&table), title_(std::move(title)) {}

  [[nodiscard]] TomlTable titled(std::string title) const { return {*table_, std::move(title)}; }
  void allow_only(const std::vector<std::string_view>& keys) const;
  void require(const std::vector<std::string_view>& keys) const;
  // At the key's line, or the table's if the key is absent.
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;
  [[nodiscard]] Origin origin() const;

  [[nodiscard]] const toml::node* find(std::string_view key) const { return table_->get(key); }
  [[nodiscard]] std::vector<std::string> keys_in_file_order() const;
  [[nodiscard]] std::optional<bool> flag(std::string_view key) const;
  [[nodiscard]] std::optional<std::string> text(std::string_view key) const;
  // A list of strings, or one string.
  [[nodiscard]] std::vector<std::string> texts(std::string_view key) const;
  [[nodiscard]] std::optional<double> number(std::string_view key, double low, double high) const;
  template <class Integer>
  [[nodiscard]] std::optional<Integer> integer(std::string_view key, Integer low, Integer high) const {
    const auto value = whole_number(key, low, high);
    return value ? std::optional<Integer>(*value) : std::nullopt;
  }
  [[nodiscard]] std::optional<Nanos> time(std::string_view key, Nanos unit, Nanos least = {}) const;
  // The same, for one that may be as long as a run.
  [[nodiscard]] std::optional<Nanos> long_time(std::string_view key, Nanos unit, Nanos least = {}) const;
  // The index of the value in `names`.
  [[nodiscard]] std::optional<std::size_t> choice(std::string_view key,
                                                  std::span<const std::string_view> names) const;
  // Empty if absent.
  [[nodiscard]] TomlTable table(std::string_view key) const;
  [[nodiscard]] std::vector<TomlTable> tables(std::string_view key) const;

 private:
  [[nodiscard]] std::optional<std::int64_t> whole_number(std::string_view key, std::int64_t low,
                                                         std::int64_t high) const;
  [[noreturn]] void wrong_type(std::string_view key, std::string_view wanted) const;

  const toml::table* table_;
  std::string title_;
};

// Returns `name`, found under `key`, if it is fit to be one.
std::string checked_name(const TomlTable& table, std::string_view key, std::string name);
// Resolve `name`, found under `key`, and the name under "class".
NodeId node_named(const Vehicle& vehicle, const TomlTable& table, std::string_view key,
                  std::string_view name);
int class_named(const Vehicle& vehicle, const TomlTable& table, std::string_view key = "class");
SegmentId segment_named(const Vehicle& vehicle, const TomlTable& table, std::string_view key);

// Values as TOML text.
std::string toml_string(std::string_view text);
std::string toml_list(const std::vector<std::string>& texts);
std::string toml_key(std::string_view key);
std::string toml_time(Nanos time, Nanos unit);

}  // namespace kestrel::vehicle
