// Finds the submit behind a position, and passes its deliveries on to be timed. A delivery names only its
// stream and its data, which may well repeat. If several submits fit, the position waits for their outcomes.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "verify/timeliness.hpp"

namespace kestrel::verify {

class Matching {
 public:
  Matching(CheckContext& context, Submits& submits, Timeliness& timeliness, Slots& slots)
      : context_(context), submits_(submits), timeliness_(timeliness), slots_(slots) {}

  // Call for the first delivery of each message. The slot must be kept while it is `undecided`.
  void add(record::Position position, Slot& slot, bool may_wait);
  void on_delivery(Nanos at, NodeSet nodes, record::Position position, const record::HistoryEntry& entry,
                   Slot& slot);
  // One of the stream's messages has an outcome.
  void reconsider(StreamId stream) { decide(stream, kLongAgo); }
  // Decides what crashes have settled, and whatever was first delivered before `stale`.
  void sweep(Nanos stale);

  KESTREL_SAVED_EXCEPT((context_, submits_, timeliness_, slots_, candidates_), doubts_, may_end_graces_,
                       put_off_);

 private:
  struct Sighting {
    Nanos at{};
    NodeSet nodes = 0;
    record::HistoryEntry entry;

    KESTREL_SAVED(at, nodes, entry);
  };
  struct Doubt {
    record::Position position = 0;
    std::vector<Sighting> sightings;

    KESTREL_SAVED(position, sightings);
  };

  [[nodiscard]] Slot& slot_of(const Doubt& doubt) const { return *slots_->find(doubt.position); }
  void decide(StreamId stream, Nanos stale);
  void time_what_was_put_off();
  // Fills candidates_, oldest first.
  void find_candidates(record::Position position, const Slot& slot);
  [[nodiscard]] const Message* oldest_at(record::Position position, const Message& taken,
                                         const std::deque<Doubt>& doubts) const;
  [[nodiscard]] Message* likeliest(const Doubt& doubt) const;
  void attach(record::Position position, Slot& slot, Message* message);
  Message* explain(record::Position position, const Slot& slot);

  Link<CheckContext> context_;
  Link<Submits> submits_;
  Link<Timeliness> timeliness_;
  Link<Slots> slots_;
  std::map<StreamId, std::deque<Doubt>> doubts_;
  std::vector<Message*> candidates_;
  // Positions in doubt that would end a node's grace if they are new. Until that is known, the deliveries of
  // later positions cannot be timed.
  std::set<record::Position> may_end_graces_;
  std::map<record::Position, std::vector<Sighting>> put_off_;
};

}  // namespace kestrel::verify
