// The files that a vehicle's programs need, on their way from the submitter to a worker.
#pragma once

#include <span>

#include "pool/job.hpp"
#include "vehicle/programs.hpp"

namespace kestrel::pool {

std::string sha256_of(std::string_view bytes);
// Throws InputError if it has changed since it was added to the job. `copies` is a folder that has it by its
// hash.
std::string contents_of(const File& file, const std::filesystem::path& copies = {});

// Adds the programs, the arguments that name files, the modules beside Python scripts, and the files and
// folders in `more`. The system's own programs, such as interpreters, stay behind. Throws InputError.
void add_files(Job& job, const vehicle::Programs& programs, std::span<const std::string> more);

// On the submitter's machine. If a program's failure says that it missed a file which is here, but which the
// job lacks: a message that says so. Otherwise empty.
std::string file_left_behind(const Job& job, std::string failure);

// For a runner: the programs, with the paths of their copies. It may add to the PATH.
vehicle::Programs programs_at(const Workplace& place, const Job& job, vehicle::Programs programs);

}  // namespace kestrel::pool
