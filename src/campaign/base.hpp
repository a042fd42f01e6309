// What every run of a campaign has besides its drawn faults: the user's scenario, and values that vary by
// seed.
#pragma once

#include <nlohmann/json.hpp>

#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

// One of the plant's inputs, which each run holds at a value from this range.
struct Variation {
  std::string name;
  double low = 0;
  double high = 0;

  // It does not depend on what else is varied.
  [[nodiscard]] double value_for(std::uint64_t seed) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Variation, name, low, high)

// From words of the form NAME=LOW..HIGH. Throws InputError.
std::vector<Variation> parse_variations(const std::vector<std::string>& words,
                                        const vehicle::Vehicle& vehicle);

// Puts both under a scenario that has been drawn. A force of `base` overrides a variation while it lasts.
void add_base(vehicle::Scenario& drawn, const std::optional<vehicle::Scenario>& base,
              const std::vector<Variation>& variations, const vehicle::Vehicle& vehicle, std::uint64_t seed);

}  // namespace kestrel::campaign
