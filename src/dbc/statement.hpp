// One statement of a DBC file, and its words as text and numbers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "vehicle/signal.hpp"

namespace kestrel::dbc {

// Something in the file that the vehicle lacks, or has in another form.
struct Remark {
  int line = 0;  // 0 for the file as a whole
  bool left_out = false;
  std::string text;
};

// What cannot be read. Whoever knows the file's name adds it.
struct Mistake {
  int line = 0;
  std::string cause;
};

// The getters throw Mistake, and `what` names the word in it.
struct Statement {
  int line = 0;
  // Views into the file: the keyword, then words and strings (without their quotes). No punctuation.
  std::vector<std::string_view> words;
  bool ends_in_quotes = false;

  // In UTF-8, whether the file is in that or in Windows-1252.
  [[nodiscard]] std::string text(std::size_t index, std::string_view what) const;
  [[nodiscard]] std::string name(std::size_t index, std::string_view what) const;
  [[nodiscard]] std::uint32_t count(std::size_t index, std::string_view what) const;
  [[nodiscard]] vehicle::SignalValue number(std::size_t index, std::string_view what) const;
  void expect(bool holds, std::string_view form) const;
};

// Nothing unless the whole word is such a number.
std::optional<std::int64_t> parse_integer(std::string_view word);
std::optional<double> parse_real(std::string_view word);
// The start of a word, in quotes, safe to print.
std::string shown(std::string_view word);

}  // namespace kestrel::dbc
