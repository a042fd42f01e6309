// Fetched entries that the checker could not compare with the deliveries, since it has only the sum of a
// wider span. They are compared with the disks, which are themselves compared with that sum.
#pragma once

#include <map>
#include <vector>

#include "disk/range_set.hpp"
#include "record/events.hpp"

namespace kestrel::verify {

class FetchedSpans {
 public:
  void add(const record::Holding& fetched);

  // Give it the log once, in rising positions, between these two. The first returns the parts that it needs.
  disk::RangeSet begin_scan();
  void on_logged(record::Position position, const record::HistoryEntry& entry) {
    if (!edges_.empty()) take(position, entry);
  }
  // Returns those that differ.
  std::vector<record::Holding> end_scan();
  // Entries that the log no longer had, or for which there was no room here.
  [[nodiscard]] std::uint64_t uncompared() const { return uncompared_; }

  KESTREL_SAVED_EXCEPT((edges_, so_far_, before_), spans_, uncompared_);

 private:
  struct Total {
    record::EntrySum sum;
    std::uint64_t entries = 0;
  };

  void take(record::Position position, const record::HistoryEntry& entry);
  void pass_edges(record::Position up_to);

  std::map<std::uint64_t, record::Holding> spans_;  // by their sums, since many fetch the same
  std::uint64_t uncompared_ = 0;
  std::vector<record::Position> edges_;  // that the scan has yet to pass, falling
  Total so_far_;
  std::map<record::Position, Total> before_;  // each of the others
};

}  // namespace kestrel::verify
