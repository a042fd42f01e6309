#include "verify/disk_log.hpp"

#include <utility>

#include "disk/agreed_log.hpp"
#include "disk/disk_log.hpp"
#include "record/bodies.hpp"
#include "verify/log_scan.hpp"

namespace kestrel::verify {

record::HistoryEntry recorded(const disk::Entry& entry) {
  record::HistoryEntry line{.stream = entry.stream};
  record::set_payload(line, entry.bytes());
  return line;
}

RecoveredLog disk_log(const std::vector<std::shared_ptr<disk::Medium>>& disks, const ScanOptions& options) {
  const std::optional<CheckedLog>& checked = options.checked;
  const auto part = [](bool is_known) { return is_known ? std::optional(disk::Range{}) : std::nullopt; };
  auto opened = std::make_shared<disk::AgreedLog>(disks, part(checked.has_value()));
  const bool is_known =
      checked && opened->retained_from() == 0 && opened->version_below(checked->end) == checked->version;
  if (checked && !is_known) *opened = disk::AgreedLog(disks);
  const auto to_note = std::make_shared<CheckedLog>();
  if (const record::Position end = opened->retained_from() == 0 ? opened->settled_end() : 0; end != 0) {
    if (const auto version = opened->version_below(end)) *to_note = {end, *version};
  }

  const auto open_twin = [disks, part = part(is_known)]() -> std::optional<disk::AgreedLog> {
    std::vector<std::shared_ptr<disk::Medium>> twins;
    for (const auto& medium : disks) {
      if (!twins.emplace_back(medium->twin())) return std::nullopt;
    }
    return disk::AgreedLog(twins, part);
  };
  const auto unread = std::make_shared<bool>();
  const auto scan = [opened, open_twin, unread, threads = options.threads](const disk::RangeSet& parts,
                                                                           const RecoveredLog::Visit& visit) {
    *unread |= scan_log(*opened, open_twin, threads, parts, visit);
  };
  const auto written_until = [disks] {
    std::chrono::seconds date{};
    for (const auto& medium : disks)
      date = std::max(date, disk::DiskLog(medium, {.read_only = true, .trusts_catalogues = true}).date());
    return date + std::chrono::seconds(1);
  };
  return {scan,
          opened->retained_from(),
          {},
          [disks] { return disk::AgreedLog(disks).retained_from(); },
          written_until,
          unread,
          [disks](const disk::RangeSet& except) { return disk::AgreedLog(disks).stream_ends(except); },
          is_known ? *checked : CheckedLog{},
          to_note};
}

RecoveredLog disk_log(const std::filesystem::path& directory) {
  return disk_log(disk::disks_of_run(directory));
}

}  // namespace kestrel::verify
