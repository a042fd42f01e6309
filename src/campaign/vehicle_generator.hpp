// Seeded vehicles of many shapes, for campaigns and for comparing protocols.
#pragma once

#include <array>
#include <string_view>

#include "vehicle/random.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

inline constexpr auto kShapeNames = std::to_array<std::string_view>(
    {"hot-senders", "loop-rates", "sporadic", "same-tick", "small-frames", "nodes-64", "streams-1000",
     "nodes-3", "slow-bus", "random", "stock", "fd"});

enum class Phases : std::uint8_t {
  urgent_slots,  // attitude streams are released in small groups at known offsets; other phases are unknown
  unknown,
  same_tick,  // every offset is zero
};

// Times are laid out for 1 Mbit/s and stretched with the bit time.
struct Recipe {
  int nodes = 48;
  int computers = 5;
  int crashes = 2;
  int omissions = 2;
  int bitrate = 1'000'000;
  can::Framing framing{};
  int streams = 100;  // besides the attitude streams
  double load = 0.65;
  Phases phases = Phases::urgent_slots;
  bool round_periods = true;
  double sporadic_share = 0.05;
  double burst_share = 0.1;
  int least_bytes = 2;
  int most_bytes = 8;
  double long_share = 0;  // of the streams, those with messages of over eight bytes
  int hot_senders = 0;    // if not zero, these send nearly everything
  vehicle::Hardware hardware{};
};

// Throws InputError for an unknown shape.
Recipe recipe_of(std::string_view shape, vehicle::Random& random);
// Usually a small vehicle, which runs quickly; now and then a full-size one.
Recipe random_recipe(vehicle::Random& random);

// Plain CAN delivers the attitude class within 1,000 bit times at k = 2. Each slower class gets a deadline
// that it can meet on three quarters of one bus.
vehicle::Vehicle generate_vehicle(const Recipe& recipe, std::string name, vehicle::Random& random);

}  // namespace kestrel::campaign
