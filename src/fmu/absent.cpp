// In place of load.cpp, for a build that has no FMI Library.
#include "fmu/model.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::fmu {

std::unique_ptr<Model> load(const std::filesystem::path& /*folder*/, int /*version*/) {
  throw vehicle::InputError(
      "Kestrel was built without the FMI Library. Install micromamba, run scripts/setup, and build it again");
}

}  // namespace kestrel::fmu
