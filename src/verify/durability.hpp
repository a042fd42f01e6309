// Every accepted message is on the disks at its position, and the disks hold nothing else there. The
// disks are read when the run ends. What leaves one sooner is judged as it goes, by what its computer read
// back. So is what nodes fetch from them.
#pragma once

#include "verify/block_digests.hpp"
#include "verify/check_context.hpp"
#include "verify/fetched_spans.hpp"
#include "verify/latest_fetches.hpp"
#include "verify/losses.hpp"
#include "verify/recovered_log.hpp"
#include "verify/young_accepts.hpp"

namespace kestrel::verify {

class Durability {
 public:
  explicit Durability(CheckContext& context);

  void on_delivered(record::Position position, const record::HistoryEntry& entry);
  void on_accept(const record::Event& accept, const record::HistoryEntry& content, Nanos submitted);
  // `copies` must be as they were before a drop, and as they are after anything else.
  void on_holding(const record::Holding& holding, const Copies& copies);
  void on_replaced(NodeSet disks, const Copies& copies);
  [[nodiscard]] const BlockDigests& accepted() const { return accepted_; }
  [[nodiscard]] const BlockDigests& delivered() const { return delivered_; }
  [[nodiscard]] const std::vector<record::Position>& stream_ends() const { return latest_.ends(); }
  void finish(const RecoveredLog& log);

  KESTREL_SAVED_EXCEPT((context_), accepted_, delivered_, delivered_first_, delivered_end_, young_, drops_,
                       lost_, disks_, read_backs_, fetched_, latest_, old_end_, dropped_to_, void_, strays_,
                       calm_from_);

 private:
  struct Disk {
    record::Position limit = 0;
    // If it has fallen behind with its drops, what it had up to here is not forgotten.
    record::Position remembered_to = 0;
    record::Holding uncompared{};  // what it has read back of a span

    KESTREL_SAVED(limit, remembered_to, uncompared);
  };

  void note_losses(const Copies& copies);
  void judge_drop(const record::Holding& dropped, const Copies& copies);
  void forget_dropped(const record::Holding& dropped);
  void judge_read_backs(record::Position up_to);
  void judge_last_messages(const RecoveredLog& log, record::Position dropped_to);
  void note_strays(const record::Holding& dropped, const Copies& copies);
  void follow_strays(const record::Holding& holding);
  void void_strays(Nanos now);
  [[nodiscard]] bool is_void(record::Position position) const;
  void judge_fetched(const record::Holding& fetched);
  void report_fetched(const record::Holding& fetched, const BlockDigests::Discrepancy& found);
  // Where the log must begin at the latest.
  [[nodiscard]] record::Position first_promised(const RecoveredLog& log) const;
  void report(Promise promise, const char* check, const BlockDigests::Discrepancy& found,
              std::string_view what, Nanos at = kNever);

  Link<CheckContext> context_;
  BlockDigests accepted_;
  BlockDigests delivered_;
  record::Position delivered_first_ = ~record::Position{0};
  record::Position delivered_end_ = 0;
  YoungAccepts young_;
  std::deque<record::Position> drops_;  // the latest retention limits that disks have set
  Losses lost_;
  std::map<NodeId, Disk> disks_;
  std::deque<record::Holding> read_backs_;  // and fetches, waiting for their entries to reach delivered_
  FetchedSpans fetched_;
  LatestFetches latest_;
  record::Position old_end_ = 0;  // of what releases before 0.8.0 accepted, which dropped last messages
  record::Position dropped_to_ = 0;
  // First and end of what was delivered, never accepted, and on no disk when the limit passed it, or for long
  // since. An old disk may bring it back, but it is no stream's last message.
  std::map<record::Position, record::Position> void_;
  Nanos calm_from_{};  // since when every computer has worked, and no disk has been refilled
  Copies strays_;      // the rest of that kind. Each is marked as `accepted`, and `real` has who may hold it.
};

}  // namespace kestrel::verify
