#include "campaign/fault_choice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "vehicle/input_error.hpp"

namespace kestrel::campaign {

using vehicle::FaultKind;

Kinds every_kind() {
  Kinds kinds(vehicle::kScenarioKinds.begin(), vehicle::kScenarioKinds.end());
  kinds.erase(FaultKind::restart);
  kinds.erase(FaultKind::repair);
  return kinds;
}

Kinds kinds_named(std::span<const std::string> names) {
  Kinds all = every_kind();
  if (names.empty()) return all;
  Kinds named;
  for (const std::string& name : names) {
    const auto kind = std::ranges::find_if(all, [&](FaultKind one) { return name_of(one) == name; });
    if (kind == all.end())
      throw vehicle::InputError(fmt::format("--kinds: {:?} is not one of {}", name, names_of(all)));
    named.insert(*kind);
  }
  return named;
}

std::string names_of(const Kinds& kinds) {
  std::vector<std::string_view> names;
  names.reserve(kinds.size());
  for (const FaultKind kind : kinds) names.push_back(name_of(kind));
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace kestrel::campaign
