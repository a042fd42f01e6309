// A set of positions, kept as unbroken ranges.
#pragma once

#include <optional>
#include <vector>

#include "protocol/stack.hpp"

namespace kestrel::disk {

using protocol::Entry;
using protocol::Position;
using protocol::Range;

class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(Range range) { add(range); }

  void add(Range range);
  void add(const RangeSet& other);
  // The highest range below `limit`, and the lowest at or above `from`, each cut at that point.
  [[nodiscard]] std::optional<Range> below(Position limit) const;
  [[nodiscard]] std::optional<Range> from(Position from) const;
  [[nodiscard]] RangeSet within(const RangeSet& other) const;
  [[nodiscard]] RangeSet without(const RangeSet& other) const;
  [[nodiscard]] bool contains(Position position) const;
  [[nodiscard]] bool covers(Range range) const;
  [[nodiscard]] bool covers(const RangeSet& other) const;
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] const std::vector<Range>& ranges() const { return ranges_; }

 private:
  std::vector<Range> ranges_;  // rising, with a gap between any two
};

}  // namespace kestrel::disk
