// Names this program's version and the files that a result came from, as `sha256sum` would hash them.
#pragma once

#include <filesystem>

#include "record/run.hpp"

namespace kestrel::provenance {

std::string version();

// The file that execvp would find, or else the name itself.
std::string on_path(const std::string& name);
// Whether execvp would find it, and may run it.
bool can_run(const std::string& program);
// Whether it is a program, a script or an FMU, and so nothing that a program would write.
bool is_code(const std::filesystem::path& file);
// The hash is empty for what cannot be read again, such as a pipe.
record::Input input(std::string role, const std::filesystem::path& file);
// Every file that a `program` names, and the Python modules beside it that it imports.
std::vector<record::Input> programs_of(const vehicle::Vehicle& vehicle);
// The vehicle, the scenario if there is one, and those.
record::Provenance of_run(const std::filesystem::path& vehicle_file, const vehicle::Vehicle& vehicle,
                          const std::filesystem::path& scenario_file);

}  // namespace kestrel::provenance
