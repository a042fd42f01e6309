#include <fmt/format.h>

#include "dbc/database.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::dbc {

Attribute Attributes::get(std::string_view name) const {
  const auto found = by_name.find(name);
  return found == by_name.end() ? Attribute{} : found->second;
}

double Attributes::quantity(std::string_view name) const {
  const Attribute attribute = get(name);
  const double value = attribute.value.empty() ? 0 : parse_real(attribute.value).value_or(-1);
  if (value >= 0 && value <= 1e9) return value;
  throw Mistake{attribute.line,
                fmt::format("{} is {}, not a number from 0 to 10^9", name, shown(attribute.value))};
}

std::string Attributes::name_or(std::string_view name, const std::string& short_name) const {
  const Attribute attribute = get(name);
  if (attribute.value.empty() || attribute.is_default) return short_name;
  if (const auto flaw = vehicle::name_flaw(attribute.value))
    throw Mistake{attribute.line, fmt::format("{} is {}, but {}", name, shown(attribute.value), *flaw)};
  return attribute.value;
}

}  // namespace kestrel::dbc
