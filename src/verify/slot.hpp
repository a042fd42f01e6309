// What the checker knows about each recent position.
#pragma once

#include <array>

#include "record/events.hpp"

namespace kestrel::verify {

struct Slot {
  record::HistoryEntry entry;  // as first delivered
  NodeId first_node = kNoNode;
  bool matched = false;    // a message whose submit is known
  bool undecided = false;  // a message that several submits would explain
  bool flagged = false;
  bool flagged_between_members = false;
  Nanos first_at{};
  Nanos last_at = kLongAgo;        // at a node that had been correct since the submit
  Nanos last_bound_at = kLongAgo;  // at one that had been bound by deadlines
  Nanos submitted{};
  Nanos deadline = kNever;
  Nanos accepted_at = kNever;
  NodeSet on_time = 0;
  std::uint32_t life = 0;
  std::uint32_t n = 0;

  [[nodiscard]] bool filled() const { return first_node != kNoNode; }
};

inline constexpr record::Position kPageSlots = 256;
using Page = std::array<Slot, kPageSlots>;

}  // namespace kestrel::verify
