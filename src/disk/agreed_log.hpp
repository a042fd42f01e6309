// The agreed log as the disks alone tell it: the union of what they hold, streamed in order of position.
#pragma once

#include "disk/disk_log.hpp"

namespace kestrel::disk {

struct LoggedEntry {
  Position position = 0;
  Entry entry;                    // as the first disk that holds it has it
  int copies = 0;                 // disks that hold just that
  std::optional<Entry> conflict;  // what another disk holds there instead: agreement was broken
  bool is_last_message = false;   // each of those disks has dropped what was around it
};

class AgreedLog {
 public:
  // Changes nothing on the disks. For a part, it takes the catalogues' word for where that lies, and reads no
  // other segment. Throws VersionError.
  explicit AgreedLog(const std::vector<std::shared_ptr<Medium>>& disks, std::optional<Range> part = {});

  // Before the first next(): it then also gives each stream's last message, where that is below a disk's
  // retention limit.
  void add_last_messages();
  // From now on next() gives that part.
  void seek(Range part);
  // The next position that any disk holds. A long message's bytes last until the next call.
  std::optional<LoggedEntry> next();
  // The highest retention limit of any disk: positions below it may be missing by the user's choice.
  [[nodiscard]] Position retained_from() const;
  // Anywhere, and not only in the part.
  [[nodiscard]] RangeSet held() const;
  [[nodiscard]] bool holds_any() const { return !held().empty(); }
  // By stream: just after the last of its messages that some disk can read, or 0. Those in a hole that all
  // have closed do not count, nor those at these positions.
  [[nodiscard]] std::vector<Position> stream_ends(RangeSet except);
  // The next start changes no segment that holds anything below there, unless its disk is far behind.
  [[nodiscard]] Position settled_end() const;
  // It differs once such a segment has been changed, added or removed. Nothing if the media cannot tell.
  [[nodiscard]] std::optional<std::uint64_t> version_below(Position end) const;
  // Some of a disk could not be read.
  [[nodiscard]] bool may_hold_more() const;

 private:
  struct Reader {
    std::unique_ptr<DiskLog> log;
    Position position = 0;  // of ahead[taken]
    std::vector<Entry> ahead;
    std::size_t taken = 0;
    std::vector<Position> last_messages{};

    bool fill();
  };

  std::vector<Reader> readers_;
  Position end_;
};

}  // namespace kestrel::disk
