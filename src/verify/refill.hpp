// Follows what the disks hold, beside what they would hold after a refill that used all the spare capacity.
// That tells when a message is scarce, how long a disk counts as lost, and whether a new one is whole in
// time.
#pragma once

#include "record/observer.hpp"
#include "verify/check_context.hpp"
#include "verify/copies.hpp"
#include "verify/last_copies.hpp"
#include "verify/refill_pace.hpp"

namespace kestrel::verify {

class Refill {
 public:
  explicit Refill(CheckContext& context);

  void on_delivery(const record::Delivery& delivery);
  void on_accept(const record::Event& accept);
  void on_holding(const record::Holding& holding);
  // Call after the situation has taken note.
  void on_fault(const record::Fault& fault);
  // Those of the cross-link too, which nothing else is told of.
  void on_any_fault(const record::Fault& fault) { pace_.link().on_fault(fault); }
  void on_scarce_line(const record::Fault& line);
  void on_refilled_line(const record::Fault& line);
  // Call whenever the situation has changed, and at next_due().
  void update();
  [[nodiscard]] Nanos next_due() const { return next_due_; }
  // As of the last call of catch_up(), which each fault and most holdings make.
  [[nodiscard]] const Copies& copies() const { return copies_; }
  // Brings those up to now, as things stood until now.
  void catch_up();

  KESTREL_SAVED_EXCEPT((context_, computers_, plain_bits_), copies_, pace_, delivered_, accepted_,
                       era_starts_, used_, retained_from_, accepted_bits_, accepted_bytes_, accepted_frames_,
                       accepts_, correct_, bad_disks_, full_disks_, spare_used_, lost_, lost_below_,
                       disk_faults_, disks_may_be_old_, reported_, unlisted_, next_due_, last_accepts_,
                       last_delivered_, last_copies_);

 private:
  using Position = record::Position;
  struct Pending {
    Position first = 0;
    Position end = 0;

    KESTREL_SAVED(first, end);
  };

  [[nodiscard]] double most_awaiting_accepts() const;
  void take_delivered(NodeId node);
  void take_accepted(Position first, Position end);
  void take_unrecorded();
  // What the ideal refill takes next, if there is anything.
  [[nodiscard]] std::optional<Position> next_to_copy() const;
  // A full disk refuses the write, so the entry only waits for it in memory.
  [[nodiscard]] NodeSet refused_by(const Holders& holders) const {
    return full_disks_ & holders.real & ~holders.synced;
  }
  [[nodiscard]] Nanos time_of_an_entry() const;
  // Those below the retention limit are as long as so many mean entries.
  [[nodiscard]] double last_messages() const;
  // Those disks that the ideal refill has made whole count as lost no longer.
  void count_refilled();
  // Draws the conclusions from copies_, and notes how things stand from now on.
  void assess();

  Link<CheckContext> context_;
  NodeSet computers_;
  Copies copies_;
  RefillPace pace_;

  // Deliveries and accepts are many, so they reach copies_ in batches.
  std::array<Pending, kMaxNodes> delivered_{};
  Pending accepted_;
  std::set<Position> era_starts_{0};
  Position used_ = 0;  // one past the highest delivered
  Position retained_from_ = 0;
  std::vector<double> plain_bits_;             // by stream
  std::map<StreamId, Position> last_accepts_;  // only under a retention limit
  std::vector<Position> last_delivered_;       // likewise, by stream
  LastCopies last_copies_;
  double accepted_bits_ = 0;
  std::uint64_t accepted_bytes_ = 0;
  std::uint64_t accepted_frames_ = 0;
  std::uint64_t accepts_ = 0;

  NodeSet correct_ = 0;  // computers, at the last assessment
  NodeSet bad_disks_ = 0;
  NodeSet full_disks_ = 0;
  Nanos spare_used_{};
  NodeSet lost_ = 0;  // computers whose disks count as lost or old
  std::array<Position, kMaxNodes> lost_below_{};
  bool disk_faults_ = false;       // there have been some
  bool disks_may_be_old_ = false;  // see take_unrecorded
  bool reported_ = false;  // disks say what they hold. They did not up to 0.5.0, and do not in a history.
  NodeSet unlisted_ = 0;   // computers that have not listed their disks since the record broke off
  Nanos next_due_ = kNever;
};

}  // namespace kestrel::verify
