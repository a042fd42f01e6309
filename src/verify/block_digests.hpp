// Remembers what any number of positions hold, to compare with the disks later. The newest have a hash each.
// The others are folded into sums, each over a span of positions that the disks must hold whole or not at
// all.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "verify/recovered_log.hpp"

namespace kestrel::verify {

class BlockDigests {
 public:
  struct Discrepancy {
    std::uint64_t count = 0;
    record::Position first = 0;
    bool exact = true;  // otherwise `first` is only the start of a span
  };

  // Under a retention limit the log begins at `log_from` or at a multiple of `grain`. Without one the spans
  // widen as the log grows, so that there are never many.
  explicit BlockDigests(std::optional<record::Position> grain = {}, record::Position log_from = 0);

  // False if the position is there already.
  bool add(record::Position position, const record::HistoryEntry& entry);
  // The disks must hold all that leads up to this position without a break, so that may be folded.
  void fold_before(record::Position position);
  // The disks have dropped these. Only whole spans go.
  void forget(record::Position first, record::Position end);
  [[nodiscard]] bool holds(record::Position position) const {
    const auto next = held_.upper_bound(position);
    return next != held_.begin() && position < std::prev(next)->second;
  }
  // The lowest from there on, or the highest position of all.
  [[nodiscard]] record::Position next_held(record::Position from) const {
    const auto next = held_.upper_bound(from);
    return holds(from) ? from : next == held_.end() ? ~record::Position{0} : next->first;
  }
  [[nodiscard]] bool begins_span(record::Position position) const { return span_of(position) == position; }
  // Between two of these it holds nothing, or can compare all that lies there.
  [[nodiscard]] std::set<record::Position> cuts() const;
  // How the entries that have that sum differ. Nothing if that is not known, as for a part of a span.
  [[nodiscard]] std::optional<Discrepancy> compare(record::Position first, record::Position end,
                                                   const record::EntrySum& sum) const;
  // Give it the whole log once, in rising positions, and then ask. Positions below `from` do not count.
  void compare(record::Position position, const record::HistoryEntry& entry);
  // What it has been given so far, of all that is folded or due to be. No later part of the run adds to that.
  [[nodiscard]] const Summed& compared() const { return compared_; }
  // In place of giving it the log below `end` again: what compared() was there.
  void skip_to(record::Position end, Summed summed);
  [[nodiscard]] Discrepancy missing(record::Position from,
                                    record::Position until = ~record::Position{0}) const;
  [[nodiscard]] Discrepancy changed() const;
  // Entries of the log of which changed() can say nothing, since the log has only a part of their span.
  [[nodiscard]] std::uint64_t uncompared() const;

  KESTREL_SAVED_EXCEPT((widens_, found_, changed_, stride_, compared_), span_, log_from_, held_, blocks_,
                       due_, sums_);

 private:
  using Runs = std::map<record::Position, record::Position>;  // first to one past the last
  static constexpr record::Position kBlock = 128;

  struct Block {
    std::array<std::uint64_t, kBlock> hashes{};  // 0 for a position that is not here
    bool due = false;                            // to be folded

    KESTREL_SAVED(hashes, due);
  };

  // As a record::EntrySum.
  struct Sum {
    std::uint64_t plain = 0;
    std::uint64_t weighted = 0;
    std::uint64_t count = 0;
    std::uint64_t found = 0;

    KESTREL_SAVED_EXCEPT((found), plain, weighted, count);
  };

  // Positions that compare() may take in turn without a search. A copy starts without one.
  struct Stride {
    Stride() = default;
    Stride(const Stride& /*other*/) {}
    // NOLINTNEXTLINE(bugprone-unhandled-self-assignment): it copies nothing
    Stride& operator=(const Stride& /*other*/) {
      next = end;
      return *this;
    }

    record::Position next = 0;
    record::Position end = 0;
    record::Position* found_to = nullptr;
    const Block* block = nullptr;
    Sum* sum = nullptr;
  };

  // False if there is nothing to compare there.
  bool begin_stride(record::Position position);
  static bool insert(Runs& runs, record::Position position);
  [[nodiscard]] record::Position span_of(record::Position position) const;
  [[nodiscard]] Discrepancy locate(record::Position first, record::Position end,
                                   const record::EntrySum& difference) const;
  void fold(record::Position number);
  void widen();

  bool widens_;
  record::Position span_;  // a power of two
  record::Position log_from_;
  Runs held_;
  Runs found_;                                // of those, the ones in the log
  std::map<record::Position, Block> blocks_;  // by number
  std::deque<record::Position> due_;          // in the order that they became so
  std::map<record::Position, Sum> sums_;      // by the start of the span
  Discrepancy changed_;                       // in the blocks
  Stride stride_;
  Summed compared_;
};

}  // namespace kestrel::verify
