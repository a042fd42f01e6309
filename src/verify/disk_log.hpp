// The one place where the checker meets the disk format.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "disk/medium.hpp"
#include "disk/range_set.hpp"
#include "verify/checker.hpp"

namespace kestrel::verify {

struct ScanOptions {
  std::optional<CheckedLog> checked{};  // by an earlier verdict. It may be out of date.
  std::size_t threads = 1;
};

// The log on a run's disks: what `kestrel log` prints.
RecoveredLog disk_log(const std::vector<std::shared_ptr<disk::Medium>>& disks,
                      const ScanOptions& options = {});
RecoveredLog disk_log(const std::filesystem::path& directory);

// A disk's entry as a record would have it.
record::HistoryEntry recorded(const disk::Entry& entry);

}  // namespace kestrel::verify
