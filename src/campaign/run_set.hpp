// A set of runs or seeds, most of which follow one another.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

namespace kestrel::campaign {

class RunSet {
 public:
  RunSet() = default;
  RunSet(std::uint64_t first, std::uint64_t count) { add(first, count); }
  // The reverse of text().
  static RunSet parse(const std::string& text);

  void add(std::uint64_t first, std::uint64_t count = 1);
  RunSet& operator+=(const RunSet& other);
  [[nodiscard]] RunSet shifted(std::uint64_t by) const;
  [[nodiscard]] RunSet common_with(const RunSet& other) const;
  [[nodiscard]] std::uint64_t first() const { return lasts_.begin()->first; }  // of a set that has any
  [[nodiscard]] bool contains(std::uint64_t number) const;
  [[nodiscard]] std::uint64_t size() const;
  void for_each(const auto& visit) const {
    for (const auto& [first, last] : lasts_) {
      for (std::uint64_t step = 0; step <= last - first; ++step) visit(first + step);
    }
  }
  // "3 7-9 12".
  [[nodiscard]] std::string text() const;

  friend void to_json(nlohmann::json& json, const RunSet& set) { json = set.text(); }
  friend void from_json(const nlohmann::json& json, RunSet& set) { set = parse(json); }

 private:
  std::map<std::uint64_t, std::uint64_t> lasts_;  // of each stretch, by its first. No two touch.
};

}  // namespace kestrel::campaign
