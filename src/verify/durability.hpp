// Every accepted message is on the disks at its position, and the disks hold nothing else there.
#pragma once

#include "verify/block_digests.hpp"
#include "verify/check_context.hpp"
#include "verify/recovered_log.hpp"
#include "verify/young_accepts.hpp"

namespace kestrel::verify {

class Durability {
 public:
  explicit Durability(CheckContext& context);

  void on_delivered(record::Position position, const record::HistoryEntry& entry);
  void on_accept(const record::Event& accept, const record::HistoryEntry& content, Nanos submitted);
  // The disks cannot show at the end what they lacked of a stretch that a retention limit has since passed.
  // So a loss is noted when a computer lists its disk, and judged when the limit reaches it. See
  // Refill::unheld.
  using Ranges = std::map<record::Position, record::Position>;
  void on_inventory(const Ranges& unheld);
  void on_dropped(record::Position limit, const Ranges& unheld);
  [[nodiscard]] const BlockDigests& accepted() const { return accepted_; }
  void finish(const RecoveredLog& log);

  KESTREL_SAVED_EXCEPT((context_), accepted_, delivered_, young_, drops_, losses_);

 private:
  struct Loss {
    record::Position end = 0;
    Nanos at{};

    KESTREL_SAVED(end, at);
  };

  // Where the log must begin at the latest.
  [[nodiscard]] record::Position first_promised(const RecoveredLog& log) const;
  void report(Promise promise, const char* check, const BlockDigests::Discrepancy& found, const char* what,
              Nanos at = kNever);

  Link<CheckContext> context_;
  BlockDigests accepted_;
  BlockDigests delivered_;
  YoungAccepts young_;
  std::deque<record::Position> drops_;       // the latest retention limits that disks have set
  std::map<record::Position, Loss> losses_;  // by their first positions
};

}  // namespace kestrel::verify
