// Notices when a run passes a stated limit of "always". That explains a breach, and never excuses one.
// The other two limits, on clock drift and forged frames, do not show in a history.
#pragma once

#include <map>
#include <vector>

#include "verify/check_context.hpp"

namespace kestrel::verify {

class Limits {
 public:
  explicit Limits(CheckContext& context);

  // `entries`: how many the log has had so far.
  void on_fault(const record::Fault& fault, std::uint64_t entries);
  // Call before the situation takes note.
  void on_new_view(NodeSet members, std::uint64_t entries);
  // Call before on_new_view, with the first view of a restart or of what may be one.
  void on_restart(record::Position position, NodeSet members);
  void on_gap_closed(record::Position position) { restarts_.erase(position); }
  // Adds the limit to each later breach of a promise that holds "always".
  void finish();

 private:
  // Entries that the same disks would hold, had refills been as fast as they can be.
  struct Stock {
    NodeSet holders = 0;
    double entries = 0;
  };

  struct Restart {
    Nanos at{};
    Nanos waits_until{};  // a computer that starts by then is not missing
    NodeSet missing = 0;
    NodeSet old = 0;
  };

  void catch_up(std::uint64_t entries);
  void refill(double entries);
  void add(NodeSet holders, double entries);
  void pass(Nanos at, std::string limit);

  Link<CheckContext> context_;
  NodeSet computers_;
  double refill_per_second_;
  std::vector<Stock> stocks_;
  NodeSet writing_;  // since the last catch-up
  Nanos spare_{};    // bus time, until then
  std::uint64_t entries_ = 0;
  NodeSet ever_harmed_ = 0;
  NodeSet harmed_ = 0;  // lost or old, and not yet back in a view
  NodeSet old_ = 0;
  std::array<Nanos, kMaxNodes> started_at_{};
  std::map<record::Position, Restart> restarts_;  // those that may be past the limit
};

}  // namespace kestrel::verify
