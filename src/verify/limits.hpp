// Notices when a run passes a stated limit of "always". That explains a breach, and never excuses one.
// Refill watches the limit on lost disks. Those on clock drift and forged frames do not show in a history.
#pragma once

#include <map>

#include "verify/check_context.hpp"

namespace kestrel::verify {

class Limits {
 public:
  explicit Limits(CheckContext& context);

  void on_fault(const record::Fault& fault);
  // Call before the situation takes note.
  void on_new_view(NodeSet members);
  // Call before on_new_view, with the first view of a restart or of what may be one.
  void on_restart(record::Position position, NodeSet members);
  void on_gap_closed(record::Position position) { restarts_.erase(position); }
  // Adds the limit to each later breach of a promise that holds "always".
  void finish();
  // Forgets the restarts before then that can no longer matter.
  void settle(Nanos before);

  KESTREL_SAVED_EXCEPT((context_, computers_), old_, started_at_, restarts_);

 private:
  struct Restart {
    Nanos at{};
    Nanos waits_until{};  // a computer that starts by then is not missing
    NodeSet missing = 0;
    NodeSet old = 0;

    KESTREL_SAVED(at, waits_until, missing, old);
  };

  [[nodiscard]] bool is_past_limit(const Restart& restart) const;

  Link<CheckContext> context_;
  NodeSet computers_;
  NodeSet old_ = 0;  // and not yet back in a view
  std::array<Nanos, kMaxNodes> started_at_{};
  std::map<record::Position, Restart> restarts_;  // those that may be past the limit
};

}  // namespace kestrel::verify
