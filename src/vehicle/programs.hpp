// Where the programs that a vehicle file names are found.
#pragma once

#include <filesystem>
#include <string>

#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

// Visits the words of each node's program, and of the plant's.
template <class MaybeConstVehicle, class Visit>
void for_each_program(MaybeConstVehicle& vehicle, Visit visit) {
  for (auto& node : vehicle.nodes) {
    if (!node.program.empty()) visit(node.program);
  }
  if (vehicle.plant) visit(vehicle.plant->program);
}

// In that order.
using Programs = std::vector<std::vector<std::string>>;
Programs programs_in(const Vehicle& vehicle);
void set_programs(Vehicle& vehicle, const Programs& programs);

// A vehicle whose programs are still named as in its file, so that it can be taken to another folder.
struct PortableVehicle {
  Vehicle vehicle;
  std::filesystem::path folder;  // which those names are relative to. Absolute.

  // A program whose name has a slash, or is that of a file in the folder, gets its absolute path.
  [[nodiscard]] Vehicle located() const;
};

// The folder is the file's own, unless it has an [origin].
PortableVehicle load_portable_vehicle(const std::filesystem::path& file);

// The [origin] for a copy of a vehicle file that is saved in `copy_folder`. With it the copy finds the
// programs if it has been moved together with them, or else from the working directory. `folder` may be
// empty.
std::string origin_table(const std::filesystem::path& folder, const std::filesystem::path& copy_folder);

}  // namespace kestrel::vehicle
