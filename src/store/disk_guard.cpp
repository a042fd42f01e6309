#include "store/disk_guard.hpp"

#include <fmt/format.h>

#include "record/chunk_file.hpp"
#include "record/reader.hpp"
#include "store/disk_marks.hpp"
#include "store/unmarked_disk.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::store {

bool DiskGuard::admits(NodeId computer) const {
  const std::filesystem::path disk = disk::disk_folder(folder_, computer);
  if (is_marked(disk, lineage_)) return true;
  try {
    if (kinship_of(disk, lineage_) != Kinship::unmarked) {
      const bool is_own = require_kin(disk, lineage_).kinship == Kinship::own;
      if (is_own && record_ && lineage_of(disk).size() < lineage_.size())
        require_in_record(disk, reach_of(disk), record_->eras, record_->vehicle);
    } else if (!contains(unmarkable_, computer)) {
      require_own(disk);
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "kestrel: a computer stays off: {}\n", error.what());
    return false;
  }
  mark_disk(disk, lineage_);
  return true;
}

void DiskGuard::vouch_for(NodeId computer, bool has_served) try {
  const std::filesystem::path disk = disk::disk_folder(folder_, computer);
  unmarkable_ &= ~only(computer);
  if (is_marked(disk, lineage_)) return;
  if (const Kinship kinship = kinship_of(disk, lineage_);
      kinship != Kinship::unmarked && kinship != Kinship::blank)
    return;
  if (has_served && has_stray_segment(disk)) return;
  mark_disk(disk, lineage_, has_served);
  if (!is_marked(disk, lineage_)) unmarkable_ |= only(computer);
} catch (const std::runtime_error&) {
  return;  // admits() meets the same error, and says so
}

void DiskGuard::require_own(const std::filesystem::path& disk) const {
  if (!exists(folder_ / record::kRecordFile)) {
    throw vehicle::InputError(fmt::format(
        "{} has no mark, or a log file without a label; run `kestrel node` again, so that the bus "
        "holds it against the record",
        disk.string()));
  }
  const record::Reader reader(folder_);
  UnmarkedDisks unmarked;
  unmarked.add(disk, reader.info().vehicle);
  reader.replay(unmarked, {.attempts = false});
  unmarked.finish();
}

}  // namespace kestrel::store
