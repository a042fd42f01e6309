// What the checker knows about each recent position.
#pragma once

#include <array>
#include <map>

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
  std::uint64_t n = 0;

  [[nodiscard]] bool filled() const { return first_node != kNoNode; }

  KESTREL_SAVED(entry, first_node, matched, undecided, flagged, flagged_between_members, first_at, last_at,
                last_bound_at, submitted, deadline, accepted_at, on_time, life, n);
};

inline constexpr record::Position kPageSlots = 256;
using Page = std::array<Slot, kPageSlots>;

class Slots {
 public:
  Slots() = default;
  Slots(const Slots&) = delete;
  Slots& operator=(const Slots& other) {
    if (this != &other) pages_ = other.pages_;
    last_page_ = {};
    return *this;
  }

  Slot* find(record::Position position) {
    const record::Position number = position / kPageSlots;
    if (last_page_.second == nullptr || last_page_.first != number) {
      const auto page = pages_.find(number);
      if (page == pages_.end()) return nullptr;
      last_page_ = {number, &page->second};
    }
    return &(*last_page_.second)[position % kPageSlots];
  }
  Slot& add(record::Position position) { return pages_[position / kPageSlots][position % kPageSlots]; }
  // By number. The caller may erase some.
  std::map<record::Position, Page>& pages() {
    last_page_ = {};
    return pages_;
  }
  void after_loading() { last_page_ = {}; }

  KESTREL_SAVED_EXCEPT((last_page_), pages_);

 private:
  std::map<record::Position, Page> pages_;
  std::pair<record::Position, Page*> last_page_{};
};

}  // namespace kestrel::verify
