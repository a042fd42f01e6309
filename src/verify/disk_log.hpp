// The one place where the checker meets the disk format.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "disk/medium.hpp"
#include "disk/range_set.hpp"
#include "verify/checker.hpp"

namespace kestrel::verify {

// The log on a run's disks: what `kestrel log` prints.
RecoveredLog disk_log(const std::vector<std::shared_ptr<disk::Medium>>& disks);
RecoveredLog disk_log(const std::filesystem::path& directory);

// A disk's entry as a record would have it.
record::HistoryEntry recorded(const disk::Entry& entry);

}  // namespace kestrel::verify
