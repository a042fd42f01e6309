// Labels of 0.6.0 and earlier would vouch for any segment. So a rig's disk that has only those is held
// against the record, entry for entry. The bus cannot read it, and has its launcher sum it up in pieces.
#pragma once

#include "record/reader.hpp"
#include "store/launcher_folder.hpp"
#include "verify/block_digests.hpp"
#include "verify/copies.hpp"

namespace kestrel::sim {

class DiskAudit {
 public:
  explicit DiskAudit(std::filesystem::path run);

  // Otherwise the run's own disks may differ from what some node delivered, and all of them pass.
  [[nodiscard]] bool has_one_order() const { return has_one_order_; }
  // Where the pieces are to end.
  [[nodiscard]] std::set<record::Position> cuts() const { return delivered_.cuts(); }
  // Why that computer's disk must not be used, or an empty string.
  [[nodiscard]] std::string objection_to(NodeId computer, const std::vector<store::Piece>& pieces) const;
  // The part of that which is about entries that the run never had.
  [[nodiscard]] std::string surplus_on(NodeId computer, std::vector<store::Piece> pieces) const;

 private:
  std::filesystem::path run_;
  verify::BlockDigests delivered_;
  verify::Copies copies_;
  bool has_one_order_ = false;
};

}  // namespace kestrel::sim
