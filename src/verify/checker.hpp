// Judges a run against the promises, from what applications sent and got and from the disks.
#pragma once

#include <memory>
#include <vector>

#include "record/observer.hpp"
#include "verify/block_digests.hpp"
#include "verify/copies.hpp"
#include "verify/recovered_log.hpp"
#include "verify/scarcity.hpp"
#include "verify/verdict.hpp"

namespace kestrel::verify {

// The published protocols do not.
bool keeps_log(std::string_view protocol);

class Reading;

// Where the buses are crosswise the product may keep either segment, so both readings of the run are judged.
class Checker final : public record::Observer {
 public:
  // `log_from`: where the log on the disks begins so far. Up to 0.5.0, a retention limit could cut it
  // anywhere.
  explicit Checker(const record::RunInfo& info, record::Position log_from = 0);
  ~Checker() override;

  // Asks for Verdict::watched to have message `n` of this stream, of every life. Call before the first event.
  void watch(StreamId stream, std::uint64_t n);
  // For the record, until finish().
  void tell_of_scarcity(const Scarcity::Listener& listener);

  // Saves all that it knows, which on_checkpoint takes in place of its own. Call between two lines.
  void fill(record::Checkpoint& checkpoint) const;

  void on_checkpoint(const record::Checkpoint& checkpoint) override;
  void on_part(const record::Part& part) override;
  void on_findings(ByteSpan findings) override;
  void on_life(Nanos at, NodeId node, std::uint32_t life) override;
  void on_event(const record::Event& event) override;
  void on_delivery(const record::Delivery& delivery) override;
  void on_fault(const record::Fault& fault) override;
  void on_holding(const record::Holding& holding) override;
  void on_segment(const record::SegmentLine& line) override;
  void on_attempts(std::span<const record::Attempt> attempts) override;
  void on_progress(Nanos at) override { progress_ = at; }
  void on_end(const record::RunEnd& end) override;

  // For progress lines: the findings so far, with those that the run had reported before. Valid until the
  // next call.
  [[nodiscard]] const Verdict& so_far() const;
  // Only what this checker has found itself.
  [[nodiscard]] const Verdict& own_verdict() const;
  // What has been accepted at each position. The protocol must keep a log.
  [[nodiscard]] const BlockDigests& accepted() const;
  // Likewise what has been delivered, once it has finished without a log.
  [[nodiscard]] const BlockDigests& delivered() const;
  // By stream: just after its last accepted message.
  [[nodiscard]] const std::vector<record::Position>& stream_ends() const;
  [[nodiscard]] const Copies& copies() const;
  [[nodiscard]] const record::SavedEnds& saved_ends() const;
  // A disk has lost what it had synced, and no injected fault explains that.
  [[nodiscard]] bool has_seen_real_damage() const;
  // Call once, after the last event.
  [[nodiscard]] Verdict finish(const RecoveredLog& log);

  KESTREL_SAVED_EXCEPT((readings_, parts_, reported_, with_reported_), parts_told_, chosen_at_, progress_);

 private:
  void advance(Nanos to);
  // Advances every reading. Returns where they stopped short for a choice, or kNever.
  Nanos next_choice(Nanos to);
  void keep_best(std::size_t count, bool and_restless = false);

  std::vector<std::unique_ptr<Reading>> readings_;
  std::vector<record::Part> parts_;
  std::optional<Findings> reported_;
  mutable Verdict with_reported_;
  std::size_t parts_told_ = 0;  // to the readings
  Nanos chosen_at_ = kLongAgo;
  Nanos progress_{};
};

}  // namespace kestrel::verify
