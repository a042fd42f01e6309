#include "dbc/statement.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <utility>

#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::dbc {
namespace {

template <class Number>
std::optional<Number> parse(std::string_view word) {
  if (word.starts_with('+')) word.remove_prefix(1);
  Number value = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
  return error == std::errc{} && end == word.end() && std::isfinite(value) ? std::optional(value)
                                                                           : std::nullopt;
}

}  // namespace

std::optional<std::int64_t> parse_integer(std::string_view word) { return parse<std::int64_t>(word); }
std::optional<double> parse_real(std::string_view word) { return parse<double>(word); }

std::string shown(std::string_view word) { return fmt::format("{:?}", word.substr(0, 60)); }

std::string Statement::text(std::size_t index, std::string_view what) const {
  std::string bytes(words[index]);
  for (std::size_t at = 0; (at = bytes.find("\\\"", at)) != std::string::npos;) bytes.erase(at++, 1);
  for (const char* encoding : {"UTF-8", "CP1252"}) {
    if (auto decoded = vehicle::to_utf8(bytes, encoding); decoded.is_whole) return std::move(decoded.text);
  }
  throw Mistake{line, fmt::format("the {} {} is neither UTF-8 nor Windows-1252, and needs --encoding", what,
                                  shown(bytes))};
}

std::string Statement::name(std::size_t index, std::string_view what) const {
  std::string found = text(index, what);
  if (const auto flaw = vehicle::name_flaw(found))
    throw Mistake{line, fmt::format("the {} is {}, but {}", what, shown(found), *flaw)};
  return found;
}

std::uint32_t Statement::count(std::size_t index, std::string_view what) const {
  const auto value = parse_integer(words[index]);
  if (value && std::in_range<std::uint32_t>(*value)) return static_cast<std::uint32_t>(*value);
  throw Mistake{line, fmt::format("the {} {} is not a decimal number below 2^32", what, shown(words[index]))};
}

vehicle::SignalValue Statement::number(std::size_t index, std::string_view what) const {
  if (const auto value = vehicle::parse_number(words[index])) return *value;
  throw Mistake{line, fmt::format("the {} {} is not a number", what, shown(words[index]))};
}

void Statement::expect(bool holds, std::string_view form) const {
  if (!holds) throw Mistake{line, fmt::format("expected {}", form)};
}

}  // namespace kestrel::dbc
