#include "store/disk_marks.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "disk/disk_log.hpp"
#include "disk/label.hpp"
#include "record/reader.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"
#include "verify/disk_log.hpp"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

using disk::kMarkFile;

// The lineage of a disk with segments of two logs.
const record::Lineage kMixed{"mixed"};
constexpr std::string_view kIsMixed =
    "has log files of two runs; if a backup was unpacked over this folder, unpack it into an empty one";

struct DiskMark {
  record::Lineage lineage;
  record::Position end = 0;  // of its entries, when the last part was added
  bool adopted = false;      // it had no mark until then
  bool doubted = false;      // the mark or a label is missing or damaged. This is not stored.
  fs::path intruder{};       // a segment that belies its label. Likewise.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskMark, lineage, end, adopted)

std::uint64_t checksum_of(const nlohmann::json& mark) {
  const std::string text = mark.dump();
  return XXH3_64bits(text.data(), text.size());
}

DiskMark read_mark_file(const fs::path& path) {
  if (std::error_code unreadable; !is_regular_file(path, unreadable)) return {};
  try {
    std::string line;
    std::getline(std::ifstream(path), line);
    const auto file = nlohmann::json::parse(line);
    return file.at("xxh3") == checksum_of(file.at("mark")) ? file.at("mark").get<DiskMark>() : DiskMark{};
  } catch (const std::exception&) {
    return {};  // damage must not disown a disk
  }
}

void replace_first_line(const fs::path& path, const std::string& line) {
  std::ifstream file(path, std::ios::binary);
  file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  vehicle::write_text(path, line + std::string(std::istreambuf_iterator(file), {}));
}

bool is_used_segment(const fs::path& file) {
  std::error_code unreadable;
  return file.extension() == ".klog" && file_size(file, unreadable) > 0 && !unreadable;
}

// Those whose labels are looked at. A backup that is unpacked over a disk replaces a stretch of its segments,
// so of a long log its ends and an even sample will do.
std::vector<fs::path> used_segments(const fs::path& disk) {
  constexpr std::size_t kSample = 256;
  std::vector<disk::SegmentId> ids;
  try {
    ids = disk::segments_in(disk);
  } catch (const disk::ReadError&) {
    return {};
  }
  std::vector<fs::path> segments;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (index >= kSample && index + kSample < ids.size() && index % (ids.size() / kSample) != 0) continue;
    if (fs::path file = disk::segment_file(disk, ids[index]); is_used_segment(file))
      segments.push_back(std::move(file));
  }
  return segments;
}

bool begins_with(const record::Lineage& lineage, const record::Lineage& start) {
  return std::ranges::mismatch(start, lineage).in1 == start.end();
}

// With what the segments' labels add to it.
DiskMark read_mark(const fs::path& disk) {
  DiskMark mark = read_mark_file(disk / kMarkFile);
  bool doubted = mark.lineage.empty();
  const std::vector<fs::path> segments = used_segments(disk);
  for (std::size_t left = segments.size(); const fs::path& segment : segments) {
    // What the samples miss is found by whoever reads it.
    constexpr std::size_t kReadWhole = 16;
    if (disk::belies_label(segment, left-- <= kReadWhole)) return {.lineage = kMixed, .intruder = segment};
    const DiskMark labelled = read_mark_file(disk::label_of(segment));
    const record::Lineage& label = labelled.lineage;
    doubted |= label.empty() && exists(segment);  // its computer may just have dropped it
    if (begins_with(mark.lineage, label)) continue;
    if (!begins_with(label, mark.lineage)) return {kMixed};
    mark = labelled;
  }
  mark.doubted = doubted;
  return mark;
}

std::string why_mixed(const fs::path& disk) {
  const fs::path intruder = read_mark(disk).intruder;
  if (intruder.empty()) return fmt::format("{} {}", disk.string(), kIsMixed);
  return fmt::format("{} {}; move it away, and its computer is refilled from the others", intruder.string(),
                     disk::kBeliesLabel);
}

record::Position end_of(const fs::path& disk) {
  if (is_blank(disk)) return 0;
  const auto highest = disk::DiskLog(disk::file_medium(disk), {.read_only = true, .trusts_catalogues = true})
                           .held_below(std::numeric_limits<record::Position>::max());
  return highest ? highest->end : 0;
}

// By its entries: a segment's size grows only in steps, and damage changes its bytes.
bool served_last_part(const fs::path& disk, const DiskMark& mark) {
  try {
    return end_of(disk) > mark.end;
  } catch (const std::runtime_error&) {
    return true;  // whoever reads it meets the same error
  }
}

record::Lineage parts_served(const fs::path& disk, DiskMark mark) {
  if (is_blank(disk)) return {};
  // A launcher marks its disks for a resume that the bus may yet refuse, and then no record has that part.
  if (mark.lineage.size() > 1 && !served_last_part(disk, mark))
    mark.lineage.resize(mark.adopted ? 0 : mark.lineage.size() - 1);
  return mark.lineage;
}

// Nothing if the record is missing or damaged, since the disks can be read without it.
std::optional<KnownEras> eras_in_record(const fs::path& run) {
  try {
    KnownEras eras;
    const record::Reader reader(run);
    reader.replay(eras, {.attempts = false, .from = reader.checkpoint_before(kNever)});
    return eras;
  } catch (const vehicle::InputError&) {
    return std::nullopt;
  }
}

// The length of the lineage of the part that was running then.
std::size_t words_at(const fs::path& run, Nanos at) {
  const record::Reader reader(run);
  const auto part = std::ranges::lower_bound(reader.parts(), at, {}, &record::Part::to);
  return part == reader.parts().end() ? SIZE_MAX : std::max<std::size_t>(part->words, 1);
}

// Less its last parts, if they added nothing to the log. A bus that ran without its computers has not seen
// their disks, and so must not disown them.
record::Lineage lineage_of_log(const fs::path& run, record::Lineage lineage) {
  const std::vector<fs::path> disks = disks_in_use(run);
  const auto is_current = [&](const fs::path& disk) { return is_marked(disk, lineage) || is_blank(disk); };
  if (lineage.size() <= 1 || std::ranges::all_of(disks, is_current)) return lineage;
  std::size_t words = 0;
  for (const fs::path& disk : disks) {
    const Kinship kinship = kinship_of(disk, lineage);
    if (kinship == Kinship::own || kinship == Kinship::later)
      words = std::max(words, lineage_of(disk).size());
  }
  if (words >= lineage.size()) return lineage;
  if (const auto eras = eras_in_record(run))
    lineage.resize(std::min(lineage.size(), std::max(words, words_at(run, eras->last_delivery()))));
  return lineage;
}

// Up to 0.4.0 a record does not say so, but such a run's summary does not judge its disks. A killed one has
// no summary, and shows only by having no disks at all.
NodeSet remote_disks_of(const fs::path& run, const record::RunInfo& info) {
  if (!info.lineage.empty()) return info.remote_disks;
  const auto summary = nlohmann::json::parse(std::ifstream(run / "summary.json"), nullptr, false);
  if (summary.is_discarded()) return disks_in(run).empty() ? info.vehicle.computers() : 0;
  const auto verdict = "/promises/durability/verdict"_json_pointer;
  return summary.contains(verdict) && summary[verdict] == "not judged" ? info.vehicle.computers() : 0;
}

}  // namespace

bool is_mark(const fs::path& file) {
  return file.native().ends_with(kMarkFile) && !read_mark_file(file).lineage.empty();
}

bool is_blank(const fs::path& disk) {
  std::error_code unreadable;
  return std::ranges::none_of(fs::directory_iterator(disk, unreadable), is_used_segment);
}

void mark_disk(const fs::path& disk, const record::Lineage& lineage, bool has_served) {
  if (is_marked(disk, lineage)) return;
  try {
    const nlohmann::json mark =
        has_served ? DiskMark{lineage}
                   : DiskMark{lineage, end_of(disk), !is_blank(disk) && proven_lineage_of(disk).empty()};
    fs::create_directories(disk);
    // A label may have the word of a resume that was refused. It goes first, so that no crash leaves a
    // mixture.
    std::vector<fs::path> unlabelled;
    const std::vector<fs::path> segments = used_segments(disk);
    for (const fs::path& segment : segments) {
      const record::Lineage label = read_mark_file(disk::label_of(segment)).lineage;
      if (label.empty() || !begins_with(lineage, label))
        fs::remove(disk::label_of(unlabelled.emplace_back(segment)));
    }
    // The log's first sync covers the mark's name too.
    const std::string line = nlohmann::json{{"mark", mark}, {"xxh3", checksum_of(mark)}}.dump() + '\n';
    vehicle::write_text(disk / kMarkFile, line);
    std::ranges::for_each(unlabelled, disk::make_label);
    for (const fs::path& segment : segments) {
      if (!disk::Label(segment).lists_blocks()) disk::complete_label(segment);
    }
    // This part will add to it, and so will that of any copy which is resumed separately.
    if (!segments.empty()) replace_first_line(disk::label_of(segments.back()), line);
  } catch (const std::runtime_error&) {
    return;
  }
}

bool is_marked(const fs::path& disk, const record::Lineage& lineage) {
  const DiskMark mark = read_mark(disk);
  return mark.lineage == lineage && (lineage.empty() || !mark.doubted);
}

bool has_stray_segment(const fs::path& disk) {
  return exists(disk / kMarkFile) && !std::ranges::all_of(used_segments(disk), [](const fs::path& segment) {
           return exists(disk::label_of(segment));
         });
}

bool has_bare_labels(const fs::path& disk) {
  const std::vector<fs::path> segments = used_segments(disk);
  return std::ranges::none_of(segments, [](const fs::path& one) { return disk::Label(one).lists_blocks(); });
}

record::Lineage lineage_of(const fs::path& disk) { return parts_served(disk, read_mark(disk)); }

record::Lineage proven_lineage_of(const fs::path& disk) {
  const DiskMark mark = read_mark(disk);
  return mark.doubted ? record::Lineage() : parts_served(disk, mark);
}

Kinship kinship_of(const fs::path& disk, const record::Lineage& lineage) {
  if (is_blank(disk)) return Kinship::blank;
  const DiskMark mark = read_mark(disk);
  const record::Lineage served = parts_served(disk, mark);
  if (served.empty()) return Kinship::unmarked;
  const auto [its, ours] = std::ranges::mismatch(served, lineage);
  if (its == served.end()) return mark.doubted ? Kinship::unmarked : Kinship::own;
  return ours == lineage.end() ? Kinship::later : Kinship::foreign;
}

std::optional<record::Position> highest_on(const fs::path& disk) {
  const record::Position end = end_of(disk);
  return end > 0 ? std::optional(end - 1) : std::nullopt;
}

void require_unmixed(const fs::path& disk) {
  if (lineage_of(disk) == kMixed) throw vehicle::InputError(why_mixed(disk));
}

Kin require_kin(const fs::path& disk, const record::Lineage& lineage) {
  const Kinship kinship = kinship_of(disk, lineage);
  if (kinship == Kinship::foreign) require_unmixed(disk);
  if (kinship == Kinship::foreign && lineage_of(disk).front() != lineage.front()) {
    throw vehicle::InputError(
        fmt::format("{} is a disk of another run; move it away, and its computer is refilled from the others",
                    disk.string()));
  }
  if (kinship == Kinship::later || kinship == Kinship::foreign) {
    throw vehicle::InputError(fmt::format(
        "{} is a disk of another run, or the record is older than the disk's last resume; if a backup was "
        "unpacked over this folder, unpack it into an empty one",
        disk.string()));
  }
  return {kinship, highest_on(disk)};
}

void require_in_record(const fs::path& disk, const Reach& reach, const KnownEras& eras,
                       const vehicle::Vehicle& vehicle) {
  if (!eras.rules_out(lineage_of(disk).size(), reach, vehicle)) return;
  throw vehicle::InputError(
      fmt::format("the record is older than some entries on {}; if a backup was unpacked over this folder, "
                  "unpack it into "
                  "an empty one, and if that disk is of the run which was backed up, move it away",
                  disk.string()));
}

std::vector<fs::path> disks_in(const fs::path& run) {
  std::error_code missing;
  std::vector<fs::path> disks(fs::directory_iterator(disk::disk_folder(run, 0).parent_path(), missing), {});
  std::ranges::sort(disks);
  return disks;
}

std::vector<fs::path> disks_in_use(const fs::path& run) {
  std::vector<fs::path> disks;
  for_each_node(~NodeSet{0}, [&](NodeId node) {
    fs::path disk = disk::disk_folder(run, node);
    if (std::error_code unreadable; exists(symlink_status(disk, unreadable)))
      disks.push_back(std::move(disk));
  });
  return disks;
}

std::vector<std::shared_ptr<disk::Medium>> own_disks(const fs::path& run, const record::Lineage& lineage,
                                                     bool by_record) {
  std::vector<std::shared_ptr<disk::Medium>> media;
  record::Lineage longest = by_record ? lineage_of_log(run, lineage) : lineage;
  std::optional<KnownEras> eras;
  const auto is_stray = [&](const Stretch& one) { return !eras->may_have(one) && !eras->is_beyond(one); };
  for (const fs::path& disk : disks_in_use(run)) {
    const Kinship kinship = kinship_of(disk, longest);
    if (kinship == Kinship::later) longest = lineage_of(disk);  // two copies may each have gone on
    const std::size_t parts = kinship == Kinship::own ? lineage_of(disk).size() : longest.size();
    const bool is_older = parts < longest.size();
    if ((kinship == Kinship::unmarked || is_older) && by_record && !eras) eras = eras_in_record(run);
    if (kinship == Kinship::foreign && lineage_of(disk) == kMixed) {
      fmt::print(stderr, "kestrel: this disk counts as blank: {}\n", why_mixed(disk));
    } else if (kinship == Kinship::foreign ||
               (is_older && eras && eras->is_of_an_original(parts, reach_of(disk))) ||
               (kinship == Kinship::unmarked && eras && std::ranges::any_of(stretches_on(disk), is_stray))) {
      fmt::print(stderr, "kestrel: {}: this disk is of another run, and counts as blank\n", disk.string());
    } else {
      media.push_back(disk::file_medium(disk));
    }
  }
  return media;
}

record::Position log_start(const fs::path& run, const vehicle::Vehicle& vehicle) {
  return vehicle.hardware.disk_retention ? verify::disk_log(run).retained_from : 0;
}

verify::RecoveredLog gathered_log(const fs::path& run, const record::RunInfo& info, NodeSet ungathered,
                                  const verify::ScanOptions& options) {
  const NodeSet remote = remote_disks_of(run, info);
  const record::Lineage lineage = remote != 0 ? lineage_of_log(run, info.lineage) : info.lineage;
  NodeSet awaited = ungathered;
  for_each_node(remote, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(run, node);
    // A copy that was made before the last resume is out of date.
    const bool stale = lineage.size() > std::max<std::size_t>(read_mark(disk).lineage.size(), 1);
    if (!exists(disk) || (stale && kinship_of(disk, lineage) != Kinship::foreign)) awaited |= only(node);
  });
  // Up to f may be gone for good, and the rest must then have everything.
  if (awaited != 0 && (awaited == remote || std::popcount(awaited) > info.vehicle.bound.crashes)) return {};
  return verify::disk_log(own_disks(run, lineage), options);
}

}  // namespace kestrel::store
