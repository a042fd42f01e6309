#include "vehicle/packed.hpp"

#include <gtest/gtest.h>

#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::vehicle {
namespace {

const std::filesystem::path kRoot = KESTREL_SOURCE_DIR;

TEST(PackedVehicle, ComesBackWhole) {
  bool states = false;
  bool segments = false;
  bool plants = false;
  bool labels = false;
  for (const char* folder : {"vehicles", "examples"}) {
    for (const auto& file : std::filesystem::recursive_directory_iterator(kRoot / folder)) {
      if (file.path().parent_path() != kRoot / "vehicles" && file.path().filename() != "vehicle.toml")
        continue;
      if (file.path().extension() != ".toml") continue;
      const Vehicle vehicle = parse_vehicle(read_text(file.path()));
      EXPECT_EQ(unpack_vehicle(pack_vehicle(vehicle)), vehicle) << file.path();
      states |= !vehicle.states.empty();
      segments |= !vehicle.segments.empty();
      plants |= vehicle.plant.has_value();
      for (const Stream& stream : vehicle.streams) {
        for (const Signal& signal : stream.signals) labels |= !signal.labels.empty();
      }
    }
  }
  EXPECT_TRUE(states && segments && plants && labels);
}

TEST(PackedVehicle, IsRefusedIfCutAnywhere) {
  const std::string whole = pack_vehicle(load_vehicle(kRoot / "vehicles/six-nodes.toml"));
  for (std::size_t size = 0; size < whole.size(); ++size)
    EXPECT_THROW(unpack_vehicle(whole.substr(0, size)), InputError) << size;
}

}  // namespace
}  // namespace kestrel::vehicle
