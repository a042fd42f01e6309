// Every accepted message is on the disks at its position, and the disks hold nothing else there.
#pragma once

#include "verify/block_digests.hpp"
#include "verify/check_context.hpp"
#include "verify/recovered_log.hpp"

namespace kestrel::verify {

class Durability {
 public:
  explicit Durability(CheckContext& context) : context_(context) {}

  void on_delivered(record::Position position, const record::HistoryEntry& entry) {
    delivered_.add(position, entry);
  }
  void on_accept(const record::Event& accept, const record::HistoryEntry& content);
  void finish(const RecoveredLog& log);

 private:
  void report(Promise promise, const char* check, const BlockDigests::Discrepancy& found, const char* what);

  CheckContext& context_;
  BlockDigests accepted_;
  BlockDigests delivered_;
};

}  // namespace kestrel::verify
