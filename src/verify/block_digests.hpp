// Remembers what many positions hold, to compare with the disks later. A block of them that the disks must
// hold whole, or not at all, is folded into one digest. Of the other blocks, only the last few are in memory.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "record/events.hpp"
#include "verify/shelf.hpp"

namespace kestrel::verify {

class BlockDigests {
 public:
  struct Discrepancy {
    std::uint64_t count = 0;
    record::Position first = 0;
    bool exact = true;  // otherwise `first` is only the start of the block
  };

  // False if the position is there already.
  bool add(record::Position position, const record::HistoryEntry& entry);
  // Folds the blocks that lead up to this position without a break, but for the last `spared` positions.
  void fold_before(record::Position position, record::Position spared);

  [[nodiscard]] bool holds(record::Position position) const {
    const auto next = held_.upper_bound(position);
    return next != held_.begin() && position < std::prev(next)->second;
  }
  // Give it the whole log once, in rising positions, and then ask. Positions below `from` do not count.
  void compare(record::Position position, const record::HistoryEntry& entry);
  [[nodiscard]] Discrepancy missing(record::Position from) const;
  // A folded block can tell only if the log holds it completely.
  [[nodiscard]] Discrepancy changed() const;

 private:
  using Runs = std::map<record::Position, record::Position>;  // first to one past the last

  // The weighted sum, divided by the plain one, locates a single changed entry.
  struct Digest {
    std::uint64_t plain = 0;
    std::uint64_t weighted = 0;
    int count = 0;
    // Until it is folded. Each era leaves such a block for good, so it has room only for the positions in
    // use.
    std::vector<std::uint64_t> hashes;
    record::Position first = 0;                    // of those
    std::shared_ptr<const Shelf::Page> shelved{};  // in their place

    [[nodiscard]] bool folded() const { return hashes.empty() && !shelved; }
    void add(record::Position position, std::uint64_t hash, int sign);
  };

  static bool insert(Runs& runs, record::Position position);
  Digest& digest_of(record::Position position);
  void make_room_for(record::Position block);

  Runs held_;
  Runs found_;  // of those, the ones in the log
  std::map<record::Position, Digest> digests_;
  Shelf shelf_;
  std::deque<record::Position> in_memory_;  // blocks, in the order that they came there
  Discrepancy changed_;                     // in blocks that are not folded
};

}  // namespace kestrel::verify
