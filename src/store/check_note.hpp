// How far a run's last verdict has compared its disks with its record, so that a resume need not read that
// again. It is only a shortcut: without it, all is read.
#pragma once

#include <filesystem>

#include "verify/recovered_log.hpp"

namespace kestrel::store {

inline constexpr const char* kCheckNote = "checked";

// Nothing if it is missing or damaged.
std::optional<verify::CheckedLog> read_check_note(const std::filesystem::path& run);
// If it can.
void write_check_note(const std::filesystem::path& run, const verify::CheckedLog& checked);

}  // namespace kestrel::store
