// A disk may be swapped whenever its computer is down, so it is looked at before each start.
#pragma once

#include <filesystem>

#include "record/run.hpp"
#include "store/unmarked_disk.hpp"

namespace kestrel::store {

class DiskGuard {
 public:
  // What the bus knows of the run so far. A launcher that was started by hand has none.
  struct Record {
    const KnownEras& eras;
    const vehicle::Vehicle& vehicle;
  };

  DiskGuard(std::filesystem::path folder, record::Lineage lineage, std::optional<Record> record = {})
      : folder_(std::move(folder)), lineage_(std::move(lineage)), record_(record) {}

  // Marks the disk. False, with the reason on standard error, if it is not of this log.
  [[nodiscard]] bool admits(NodeId computer) const;
  // For a disk that the bus has just accepted, or else that `has_served` until now. The mark of that may have
  // gone with a deleted folder.
  void vouch_for(NodeId computer, bool has_served);

 private:
  void require_own(const std::filesystem::path& disk) const;

  std::filesystem::path folder_;
  record::Lineage lineage_;
  std::optional<Record> record_;
  NodeSet unmarkable_ = 0;  // vouched for, and full or failing
};

}  // namespace kestrel::store
