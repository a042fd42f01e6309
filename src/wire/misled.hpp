// Finds, from the wire alone, the nodes that it has misled.
//
// A node differs if the wire gives it other contents, or another verdict, for one frame than it gives most of
// the computers that hear it. That counts as *misled* only where the gates do not promise otherwise:
//
//   - Two injected events fall in the frame or the 16 bits after it; or one does, and the node or the sender
//     is error-passive. A flip is one event on however many buses, and includes the sender's crash.
//   - They are not just flips in the last two bits, unless the node lacks its link to a working bus.
//   - They are not just flips on one bus, while the other has no fault and every node has both links.
//
// Stock adapters have no gates, so with those one event in the last two bits is enough too.
#pragma once

#include <vector>

#include "wire/report.hpp"

namespace kestrel::wire {

class MisledWatch {
 public:
  static constexpr int kBitsAfter = 16;

  // A flipped bit, a fault of a cable that begins or ends, or a node that is switched on or off.
  struct Event {
    Nanos at{};
    NodeSet passive = 0;
    NodeSet switched = 0;
    BusSet flipped = 0;
    // At a flip.
    NodeSet unlinked = 0;         // from a working bus
    bool spare_is_sound = false;  // the other bus has no fault, and every node has both links
  };
  struct Passage {
    Nanos start{};
    Nanos end{};
    NodeSet senders = 0;
    NodeSet audience = 0;  // senders too
  };

  MisledWatch(Nanos bit_time, NodeSet computers, bool stock = false)
      : bit_time_(bit_time), computers_(computers), stock_(stock) {}

  void on_event(const Event& event);
  // Those who keep an undisturbed frame need not be told.
  void on_kept(can::FrameView frame, const Passage& passage, NodeSet keepers);
  // Those nodes have found an error in the frame that began then. One that has been cut off meanwhile may
  // keep it all the same.
  void on_dropped(Nanos start, NodeSet nodes);
  void judge(Nanos now, std::vector<Misled>& misled) {
    if (!open_.empty()) judge_open(now, misled);
  }

 private:
  struct Version {
    can::AnyFrame frame;
    NodeSet keepers = 0;
  };
  struct Open : Passage {
    std::vector<Version> versions;
  };

  void judge_open(Nanos now, std::vector<Misled>& misled);
  [[nodiscard]] NodeSet differing(const Open& frame, NodeSet audience) const;
  [[nodiscard]] NodeSet excusable(const Open& frame, const std::vector<Event>& events) const;

  Nanos bit_time_{};
  NodeSet computers_ = 0;
  bool stock_;
  std::vector<Event> events_;
  std::vector<Open> open_;
  Passage dropped_;  // the last such frame, with those nodes as its audience
};

}  // namespace kestrel::wire
