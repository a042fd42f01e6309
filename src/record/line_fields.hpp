// The fields of one line of JSON. A history has millions of lines, so this uses RapidJSON, which reads them
// several times as fast as the library that serves everywhere else.
#pragma once

#include <limits>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "can/units.hpp"

namespace kestrel::record {

// Its calls throw vehicle::InputError, which names the field. What they return lasts until the next read.
class LineFields {
 public:
  LineFields();
  ~LineFields();

  // In place of the last one.
  void read(std::string_view line);

  [[nodiscard]] bool has(std::string_view key) const;
  [[nodiscard]] bool is_null(std::string_view key) const;
  [[nodiscard]] std::string_view text(std::string_view key) const;
  [[nodiscard]] std::vector<std::string_view> texts(std::string_view key) const;
  [[nodiscard]] bool flag(std::string_view key) const;
  [[nodiscard]] double number(std::string_view key) const;
  // It is given in microseconds.
  [[nodiscard]] Nanos time(std::string_view key) const;
  template <class Count>
  [[nodiscard]] Count count(std::string_view key) const {
    return static_cast<Count>(count_up_to(key, std::numeric_limits<Count>::max()));
  }
  template <class Enum>
  [[nodiscard]] Enum choice(std::string_view key, std::span<const std::string_view> names) const {
    return static_cast<Enum>(index_among(key, names));
  }

 private:
  struct Parsed;

  [[nodiscard]] std::uint64_t count_up_to(std::string_view key, std::uint64_t most) const;
  [[nodiscard]] std::size_t index_among(std::string_view key, std::span<const std::string_view> names) const;

  std::unique_ptr<Parsed> parsed_;
};

}  // namespace kestrel::record
