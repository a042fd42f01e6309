#include "campaign/base.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "vehicle/input_error.hpp"
#include "vehicle/random.hpp"

namespace kestrel::campaign {
namespace {

// Not a number, unless all of the text is one.
double number_in(const std::string& text) {
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  return !text.empty() && *end == '\0' ? number : NAN;
}

Variation parse_variation(const std::string& word) {
  const std::size_t equals = word.rfind('=');
  const std::size_t dots = word.find("..", equals);
  // "0...5" could end in 5 or in .5.
  if (dots != std::string::npos && word.find("...", equals) == std::string::npos) {
    Variation variation{word.substr(0, equals), number_in(word.substr(equals + 1, dots - equals - 1)),
                        number_in(word.substr(dots + 2))};
    if (std::isfinite(variation.high - variation.low) && variation.low <= variation.high) return variation;
  }
  throw vehicle::InputError(
      fmt::format("--vary takes NAME=LOW..HIGH, such as inertia=0.9..1.1, not {:?}", word));
}

}  // namespace

double Variation::value_for(std::uint64_t seed) const {
  vehicle::Random random(seed, XXH3_64bits(name.data(), name.size()));
  return std::lerp(low, high, random.unit());
}

std::vector<Variation> parse_variations(const std::vector<std::string>& words,
                                        const vehicle::Vehicle& vehicle) {
  std::vector<Variation> variations;
  for (const std::string& word : words) {
    const Variation variation = parse_variation(word);
    if (!vehicle.plant) throw vehicle::InputError("--vary needs a vehicle file that has a [plant]");
    if (vehicle.plant->find(variation.name).value_or(SIZE_MAX) >= vehicle.plant->inputs)
      throw vehicle::InputError(
          fmt::format("--vary: {:?} is not among the inputs of the [plant]", variation.name));
    if (std::ranges::count(variations, variation.name, &Variation::name) != 0)
      throw vehicle::InputError(fmt::format("--vary names {:?} twice", variation.name));
    variations.push_back(variation);
  }
  return variations;
}

void add_base(vehicle::Scenario& drawn, const std::optional<vehicle::Scenario>& base,
              const std::vector<Variation>& variations, const vehicle::Vehicle& vehicle, std::uint64_t seed) {
  for (const Variation& variation : variations)
    drawn.forces.push_back(
        {vehicle.plant.value().find(variation.name).value(), variation.value_for(seed), {}, {}});
  if (!base) return;
  drawn.payload = base->payload;
  drawn.age = base->age;
  drawn.faults.insert(drawn.faults.begin(), base->faults.begin(), base->faults.end());
  drawn.forces.insert(drawn.forces.end(), base->forces.begin(), base->forces.end());
}

}  // namespace kestrel::campaign
