#include <gtest/gtest.h>

#include "campaign/vehicle_generator.hpp"
#include "deploy/stock_timing.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {
namespace {

// The generator slows a node's streams until they take at most half of its adapter's time.
bool has_a_full_adapter(vehicle::Vehicle made) {
  for (vehicle::Stream& stream : made.streams) stream.period = stream.min_gap.value_or(stream.period);
  return std::ranges::any_of(made.streams, [&](const vehicle::Stream& stream) {
    return deploy::adapter_load(made, stream.sender) > 0.45;
  });
}

TEST(VehicleGenerator, EveryShapeIsAValidVehicleAtItsLoad) {
  for (const std::string_view shape : kShapeNames) {
    for (std::uint64_t seed = 1; seed <= (shape == "random" ? 500 : 5); ++seed) {
      SCOPED_TRACE(std::string(shape) + " " + std::to_string(seed));
      vehicle::Random random(seed);
      const Recipe recipe = recipe_of(shape, random);
      const vehicle::Vehicle made = generate_vehicle(recipe, "made", random);
      ASSERT_EQ(vehicle::parse_vehicle(to_toml(made)), made);
      ASSERT_LE(made.application_load(), recipe.load + 0.001);
      if (shape == "stock" && has_a_full_adapter(made)) continue;
      ASSERT_GE(made.application_load(), recipe.load - 0.02);
    }
  }
}

}  // namespace
}  // namespace kestrel::campaign
