// The agreed log as the disks alone tell it: the union of what they hold, streamed in order of position.
#pragma once

#include "disk/disk_log.hpp"

namespace kestrel::disk {

struct LoggedEntry {
  Position position = 0;
  Entry entry;                    // as the first disk that holds it has it
  int copies = 0;                 // disks that hold just that
  std::optional<Entry> conflict;  // what another disk holds there instead: agreement was broken
};

class AgreedLog {
 public:
  // Changes nothing on the disks. For a part, it takes the catalogues' word for where that lies, and reads no
  // other segment. Throws VersionError.
  explicit AgreedLog(const std::vector<std::shared_ptr<Medium>>& disks, std::optional<Range> part = {});

  // The next position that any disk holds. A long message's bytes last until the next call.
  std::optional<LoggedEntry> next();
  // The highest retention limit of any disk: positions below it may be missing by the user's choice.
  [[nodiscard]] Position retained_from() const;
  // Anywhere, and not only in the part.
  [[nodiscard]] bool holds_any() const;
  // Some of a disk could not be read.
  [[nodiscard]] bool may_hold_more() const;

 private:
  struct Reader {
    std::unique_ptr<DiskLog> log;
    Position position = 0;  // of ahead[taken]
    std::vector<Entry> ahead;
    std::size_t taken = 0;

    bool fill();
  };

  std::vector<Reader> readers_;
  Position end_;
};

}  // namespace kestrel::disk
