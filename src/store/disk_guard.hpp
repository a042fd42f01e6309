// A disk may be swapped whenever its computer is down, so it is looked at before each start.
#pragma once

#include <filesystem>

#include "record/run.hpp"

namespace kestrel::store {

class DiskGuard {
 public:
  DiskGuard(std::filesystem::path folder, record::Lineage lineage)
      : folder_(std::move(folder)), lineage_(std::move(lineage)) {}

  // Marks the disk. False, with the reason on standard error, if it is not of this log.
  [[nodiscard]] bool admits(NodeId computer) const;
  // For a disk that the bus has just accepted, or else that `has_served` until now. The mark of that may have
  // gone with a deleted folder.
  void vouch_for(NodeId computer, bool has_served);

 private:
  void require_own(const std::filesystem::path& disk) const;

  std::filesystem::path folder_;
  record::Lineage lineage_;
  NodeSet unmarkable_ = 0;  // vouched for, and full or failing
};

}  // namespace kestrel::store
