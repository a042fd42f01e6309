#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "disk/range_set.hpp"
#include "record/events.hpp"

namespace kestrel::verify {

// Entries of the log, taken together.
struct Summed {
  record::EntrySum sum;
  std::uint64_t count = 0;
};

// Below `end`, a verdict has found the disks to be as the record says.
struct CheckedLog {
  record::Position end = 0;
  std::uint64_t version = 0;  // see disk::AgreedLog::version_below
  Summed accepted{};          // see BlockDigests::compared
  Summed delivered{};
};

// The agreed log as recovered from the disks alone.
struct RecoveredLog {
  using Visit = std::function<void(record::Position, const record::HistoryEntry&)>;
  // Those parts, in rising positions; a position that two disks disagree on comes twice. If empty, the disks
  // are checked only by `stream_ends`.
  std::function<void(const disk::RangeSet&, const Visit&)> scan;
  record::Position retained_from = 0;  // under the user's retention limit
  // The same before the record was read. The disks of a run that is still going have moved on since.
  std::optional<record::Position> retained_earlier{};
  // Reads it afresh, since they may also move on during a scan.
  std::function<record::Position()> retained_now{};
  // By the dates on the disks, which in a backup may be newer than the record.
  std::function<Nanos()> written_until{};
  // A scan has met read errors, which may pass.
  std::shared_ptr<const bool> unread{};
  // By stream: just after the last of its messages that some disk can read, or 0. Those in a hole that all
  // have closed do not count, nor those at the given positions.
  std::function<std::vector<record::Position>(const disk::RangeSet&)> stream_ends{};
  // What an earlier verdict has checked, and has not changed since.
  CheckedLog checked{};
  // What this one may note for the next. The checker adds the sums, or clears it if it finds anything
  // wrong.
  std::shared_ptr<CheckedLog> to_note{};
};

}  // namespace kestrel::verify
