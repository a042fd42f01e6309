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
// `fly_first` makes the submitter's first flights. What those leave behind is not taken for the user's files.
void add_files(Job& job, const vehicle::Programs& programs, std::span<const std::string> more,
               const std::function<void()>& fly_first);

// After flights on the submitter that began then. A file that is no code, and that has been written since, is
// taken for the programs' output, so a change to it is no edit.
void note_outputs(Job& job, std::filesystem::file_time_type began);

// On the submitter's machine. If a program's failure says that it missed a file which is here, but which the
// job lacks: a message that says so. Otherwise empty.
std::string file_left_behind(const Job& job, std::string failure);

// For a runner: the programs, with the paths of their copies. It may add to the PATH.
vehicle::Programs programs_at(const Workplace& place, const Job& job, vehicle::Programs programs);

}  // namespace kestrel::pool
