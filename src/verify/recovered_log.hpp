#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "record/events.hpp"

namespace kestrel::verify {

// The agreed log as recovered from the disks alone.
struct RecoveredLog {
  using Visit = std::function<void(record::Position, const record::HistoryEntry&)>;
  // In rising positions; a position that two disks disagree on comes twice. If empty, no disks are checked.
  std::function<void(const Visit&)> scan;
  record::Position retained_from = 0;  // under the user's retention limit
  // The same before the record was read. The disks of a run that is still going have moved on since.
  std::optional<record::Position> retained_earlier{};
  // Reads it afresh, since they may also move on during a scan.
  std::function<record::Position()> retained_now{};
  // By the dates on the disks, which in a backup may be newer than the record.
  std::function<Nanos()> written_until{};
  // A scan has met read errors, which may pass.
  std::shared_ptr<const bool> unread{};
};

}  // namespace kestrel::verify
