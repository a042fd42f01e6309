#include "verify/disk_log.hpp"

#include <utility>

#include "disk/agreed_log.hpp"
#include "disk/disk_log.hpp"
#include "record/bodies.hpp"

namespace kestrel::verify {

record::HistoryEntry recorded(const disk::Entry& entry) {
  record::HistoryEntry line{.stream = entry.stream};
  record::set_payload(line, entry.bytes());
  return line;
}

RecoveredLog disk_log(const std::vector<std::shared_ptr<disk::Medium>>& disks) {
  auto opened = std::make_shared<std::optional<disk::AgreedLog>>(disks);
  const auto unread = std::make_shared<bool>();
  // Each further reading of crosswise buses scans it afresh.
  const auto scan = [disks, opened, unread](const RecoveredLog::Visit& visit) {
    disk::AgreedLog log = *opened ? *std::exchange(*opened, std::nullopt) : disk::AgreedLog(disks);
    while (const auto logged = log.next()) {
      visit(logged->position, recorded(logged->entry));
      if (logged->conflict) visit(logged->position, recorded(*logged->conflict));
    }
    *unread |= log.may_hold_more();
  };
  const auto written_until = [disks] {
    std::chrono::seconds date{};
    for (const auto& medium : disks)
      date = std::max(date, disk::DiskLog(medium, {.read_only = true, .trusts_catalogues = true}).date());
    return date + std::chrono::seconds(1);
  };
  return {scan,
          (*opened)->retained_from(),
          {},
          [disks] { return disk::AgreedLog(disks).retained_from(); },
          written_until,
          unread};
}

RecoveredLog disk_log(const std::filesystem::path& directory) {
  return disk_log(disk::disks_of_run(directory));
}

}  // namespace kestrel::verify
