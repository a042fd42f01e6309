// With no further fault, a replaced disk is whole within 1 s plus 1.25 times what the spare capacity needs to
// copy the log. A cross-link has a time of its own, and the earlier counts.
#pragma once

#include "verify/check_context.hpp"
#include "verify/copies.hpp"
#include "verify/last_copies.hpp"
#include "verify/link_pace.hpp"

namespace kestrel::verify {

class RefillPace {
 public:
  explicit RefillPace(CheckContext& context) : context_(context) {}

  void on_replaced(NodeSet nodes);
  // A further fault gives each disk all of its time again.
  void start_over();
  // Returns the disks that have become whole. `last_messages`: below the retention limit, in mean entries.
  NodeSet judge(const Copies& copies, const LastCopies& last_copies, Nanos time_of_an_entry,
                double bytes_of_an_entry, double last_messages);
  LinkPace& link() { return link_; }
  // Whether some disk's time is running out.
  [[nodiscard]] bool running() const { return running_; }

  KESTREL_SAVED_EXCEPT((context_), replaced_, late_, replaced_at_, correct_, fit_, running_, since_,
                       spare_then_, needed_, copied_at_, link_);

 private:
  // Those that could be refilled now.
  [[nodiscard]] NodeSet fit() const;
  // A later resume may have added a link, or changed its rate.
  [[nodiscard]] const vehicle::Vehicle& vehicle_now() const;
  // `although`: why it should have been whole.
  void report(NodeSet nodes, const Copies& copies, const LastCopies& last_copies, Nanos since,
              const std::string& although);

  Link<CheckContext> context_;
  NodeSet replaced_ = 0;  // and not yet whole
  NodeSet late_ = 0;
  std::array<Nanos, kMaxNodes> replaced_at_{};
  NodeSet correct_ = 0;
  NodeSet fit_ = 0;
  bool running_ = false;

  Nanos since_{};
  Nanos spare_then_{};
  std::optional<Nanos> needed_;  // of the spare time, to copy the log as it was then
  Nanos copied_at_ = kNever;     // by the spare capacity
  LinkPace link_;
};

}  // namespace kestrel::verify
