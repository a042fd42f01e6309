// A run in its canonical order, live from a Sequencer or from a Reader.
#pragma once

#include <span>

#include "record/checkpoint.hpp"

namespace kestrel::record {

// The same entries, late flags included, delivered by several nodes at the same instant.
struct Delivery {
  Nanos at{};
  NodeSet nodes = 0;
  Position first = 0;
  std::span<const HistoryEntry> entries;
};

// Events, deliveries and faults come in time order, faults first within an instant. Attempts come in their
// own order, which is by time on each bus.
class Observer {
 public:
  virtual ~Observer() = default;

  // From a Reader, before all else, for each time that the run was started or resumed.
  virtual void on_part(const Part& /*part*/) {}
  // From a Reader, after those, if the run has reported a breach: see Writer::note_findings.
  virtual void on_findings(ByteSpan /*findings*/) {}
  // From a Reader, wherever it goes on without having passed on what came just before: at the start of a
  // window, and after a gap in the record.
  virtual void on_checkpoint(const Checkpoint& checkpoint) {
    for (NodeId node = 0; node < kMaxNodes; ++node) {
      if (checkpoint.lives[node] > 1) on_life(checkpoint.at, node, checkpoint.lives[node]);
    }
  }
  // Precedes the first line of each of a node's lives after the first.
  virtual void on_life(Nanos /*at*/, NodeId /*node*/, std::uint32_t /*life*/) {}
  // The bytes of a long message. They come just before each event and delivery that has it.
  virtual void on_body(ByteSpan /*body*/) {}
  virtual void on_event(const Event& /*event*/) {}
  virtual void on_delivery(const Delivery& /*delivery*/) {}
  virtual void on_fault(const Fault& /*fault*/) {}
  // After the faults of its instant, and before the nodes' lines. Records up to 0.5.0 have none.
  virtual void on_holding(const Holding& /*holding*/) {}
  // Among the faults of its instant, and so before the nodes' lines.
  virtual void on_segment(const SegmentLine& /*line*/) {}
  virtual void on_attempts(std::span<const Attempt> /*attempts*/) {}
  // The attempts before time 0, at negative times. No promise is judged by them.
  virtual void on_boot(std::span<const Attempt> /*attempts*/) {}
  // From a Reader: a stretch in which a message was scarce has begun, with kNever, or has ended.
  virtual void on_scarce(Nanos /*from*/, Nanos /*until*/) {}
  // Everything before `at` has been passed on.
  virtual void on_progress(Nanos /*at*/) {}
  virtual void on_end(const RunEnd& /*end*/) {}
};

// For an observer that follows faults: ends all that it knows of, and tells it of those that are in force.
inline void restate_faults(const Checkpoint& checkpoint, Observer& observer) {
  observer.on_fault({.at = checkpoint.at, .kind = FaultKind::resume});
  for (Fault fault : checkpoint.faults) {
    fault.at = checkpoint.at;
    observer.on_fault(fault);
  }
}

}  // namespace kestrel::record
