// Labels of 0.6.0 and earlier would vouch for any segment. So a rig's disk that has only those is held
// against the record, entry for entry. The bus cannot read it, and has its launcher sum it up in pieces.
#pragma once

#include "record/reader.hpp"
#include "store/launcher_folder.hpp"
#include "verify/block_digests.hpp"

namespace kestrel::sim {

// What the run has delivered. Nothing if it has broken its one order, since its own disks may then differ
// from that.
std::optional<verify::BlockDigests> one_order_of(const record::Reader& reader);

class DiskAudit {
 public:
  explicit DiskAudit(std::filesystem::path run);

  // Where the pieces are to end.
  [[nodiscard]] std::set<record::Position> cuts() const { return delivered_.cuts(); }
  // Why that computer's disk must not be used, or an empty string.
  [[nodiscard]] std::string objection_to(NodeId computer, const std::vector<store::Piece>& pieces) const;

 private:
  std::filesystem::path run_;
  verify::BlockDigests delivered_;
};

}  // namespace kestrel::sim
