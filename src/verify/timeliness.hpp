// Deadlines, late flags, refusals and the time to accept, under a protocol with an agreed log.
#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "verify/chains.hpp"
#include "verify/submits.hpp"

namespace kestrel::verify {

// The time to an accept must hold a stretch of so many syncs in which f+1 disks can be reached and written.
inline constexpr int kSyncsToAccept = 3;

class Timeliness {
 public:
  Timeliness(CheckContext& context, Submits& submits)
      : context_(context),
        submits_(submits),
        chains_(context),
        urgent_deadline_(context.vehicle.urgent_deadline()) {}

  void on_delivery(Nanos at, NodeSet nodes, record::Position position, const record::HistoryEntry& entry,
                   Slot& slot);
  // A new message ends these nodes' being behind and, if on time and of the most urgent class, their grace.
  void on_caught_up(Nanos at, NodeSet nodes, StreamId stream, Nanos submitted);
  // Whether it would, if it is new to a node.
  [[nodiscard]] bool ends_a_grace(Nanos at, StreamId stream, Nanos submitted) const;
  void on_outcome(const record::Event& event, Message& message);
  // Call once the deadline and the time to accept have both passed, or the run has ended.
  void settle(record::Position position, const Slot& slot);
  void settle_refusals(Nanos before);
  void settle_slow_accepts(Nanos before);
  Chains& chains() { return chains_; }
  // Whether a delivery at `at`, if past its deadline, must say so.
  [[nodiscard]] bool must_flag(NodeId sender, Nanos submitted, Nanos at) const;

  KESTREL_SAVED_EXCEPT((context_, submits_, urgent_deadline_), chains_, refusals_, slow_accepts_);

 private:
  struct Refused {
    record::Event event;
    Nanos submitted{};
    bool of_member = false;

    KESTREL_SAVED(event, submitted, of_member);
  };

  void raise_worst_figures(Nanos at, NodeSet nodes, const Slot& slot);
  void on_flagged(Nanos at, NodeSet members, record::Position position, Slot& slot);
  void report_missing_flag(Nanos at, NodeSet nodes, record::Position position,
                           const record::HistoryEntry& entry, const Slot& slot);
  // False if it is too early to say.
  bool judge_accept(record::Position position, const Slot& slot, Nanos before);
  // Soon after the time allowed for recovery, a deadline tests Recovery too.
  [[nodiscard]] bool tests_recovery(Nanos submitted) const;
  // Whether the run, the stream and the sender gave no excuse until then.
  [[nodiscard]] bool has_deadline(const Slot& slot, Nanos until) const;
  [[nodiscard]] Conditions since_submit(const Slot& slot, Nanos until) const;
  [[nodiscard]] bool sender_unhindered(const Slot& slot, Nanos until) const;
  [[nodiscard]] bool sender_in_grace(const Slot& slot) const;
  void compare_sender_flags(Nanos at, Message& message, bool late);
  void breach(const char* check, Nanos at, record::Position position, const Slot& slot,
              const std::string& what);
  template <class Describe>
  void report(const char* check, Nanos submitted, Nanos at, Describe describe);

  Link<CheckContext> context_;
  Link<Submits> submits_;
  Chains chains_;
  Nanos urgent_deadline_;  // past the recorded parts
  std::deque<Refused> refusals_;
  std::vector<std::pair<record::Position, Slot>> slow_accepts_;
};

}  // namespace kestrel::verify
