// Ties each disk to its log. Every run's positions start alike, so its entries alone do not.
#pragma once

#include <filesystem>

#include "disk/medium.hpp"
#include "record/run.hpp"
#include "store/unmarked_disk.hpp"
#include "verify/disk_log.hpp"

namespace kestrel::store {

enum class Kinship : std::uint8_t {
  blank,
  unmarked,  // as those of 0.4.0 and earlier are, or its mark is damaged, or a segment has no label
  own,
  later,  // it has served a part of the run that the record does not have
  foreign,
};

// Whether the file is a disk's mark or a segment's label, and undamaged.
bool is_mark(const std::filesystem::path& file);

// Each `disk` is the folder of one.
bool is_blank(const std::filesystem::path& disk);
// A failure to write the mark is left for its computer to meet.
// Unless it `has_served` that part, the last word counts once it gains an entry.
void mark_disk(const std::filesystem::path& disk, const record::Lineage& lineage, bool has_served = false);
bool is_marked(const std::filesystem::path& disk, const record::Lineage& lineage);
// One that was put beside a mark from outside, since it has no label at all.
bool has_stray_segment(const std::filesystem::path& disk);
// They list no blocks, as up to 0.6.0, and so would vouch for any files.
bool has_bare_labels(const std::filesystem::path& disk);
// The parts that it has served; empty if it is blank or unmarked.
record::Lineage lineage_of(const std::filesystem::path& disk);
// Also empty if its mark or a label is missing or damaged. What is left can disown a disk, and no more.
record::Lineage proven_lineage_of(const std::filesystem::path& disk);
Kinship kinship_of(const std::filesystem::path& disk, const record::Lineage& lineage);
// Throws disk::VersionError.
std::optional<record::Position> highest_on(const std::filesystem::path& disk);
// Throws vehicle::InputError if it has segments of two logs.
void require_unmixed(const std::filesystem::path& disk);
struct Kin {
  Kinship kinship;
  std::optional<record::Position> highest;
};
// Throws vehicle::InputError if it is later or foreign, and disk::VersionError.
Kin require_kin(const std::filesystem::path& disk, const record::Lineage& lineage);

// Of a disk that is the run's own by its marks. Throws vehicle::InputError if the record rules it out.
void require_in_record(const std::filesystem::path& disk, const Reach& reach, const KnownEras& eras,
                       const vehicle::Vehicle& vehicle);

// Those in a run's folder, rising.
std::vector<std::filesystem::path> disks_in(const std::filesystem::path& run);
// Less those that are no computer's, such as a backup beside one.
std::vector<std::filesystem::path> disks_in_use(const std::filesystem::path& run);
// Leaves out those of other runs, and names them on standard error. Unmarked ones can be told only
// `by_record`.
std::vector<std::shared_ptr<disk::Medium>> own_disks(const std::filesystem::path& run,
                                                     const record::Lineage& lineage, bool by_record = true);
// Where a retention limit has cut the log so far.
record::Position log_start(const std::filesystem::path& run, const vehicle::Vehicle& vehicle);
// The log on its own disks. It has nothing to scan while the disks of other machines have yet to be gathered.
verify::RecoveredLog gathered_log(const std::filesystem::path& run, const record::RunInfo& info,
                                  NodeSet ungathered = 0, const verify::ScanOptions& options = {});

}  // namespace kestrel::store
