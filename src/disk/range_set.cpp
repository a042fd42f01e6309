#include "disk/range_set.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::disk {

void RangeSet::add(Range range) {
  if (range.first >= range.end) return;
  if (!ranges_.empty() && ranges_.back().end == range.first) [[likely]] {
    ranges_.back().end = range.end;
    return;
  }
  const auto begin = std::ranges::lower_bound(ranges_, range.first, {}, &Range::end);
  const auto end = std::ranges::upper_bound(ranges_, range.end, {}, &Range::first);
  if (begin != end) range = {std::min(range.first, begin->first), std::max(range.end, (end - 1)->end)};
  ranges_.insert(ranges_.erase(begin, end), range);
}

void RangeSet::add(const RangeSet& other) {
  for (const Range& range : other.ranges_) add(range);
}

std::optional<Range> RangeSet::below(Position limit) const {
  const auto next = std::ranges::lower_bound(ranges_, limit, {}, &Range::first);
  if (next == ranges_.begin()) return std::nullopt;
  return Range{(next - 1)->first, std::min((next - 1)->end, limit)};
}

std::optional<Range> RangeSet::from(Position from) const {
  const auto found = std::ranges::upper_bound(ranges_, from, {}, &Range::end);
  if (found == ranges_.end()) return std::nullopt;
  return Range{std::max(found->first, from), found->end};
}

RangeSet RangeSet::within(const RangeSet& other) const {
  RangeSet both;
  for (const Range& range : ranges_) {
    for (auto part = other.from(range.first); part && part->first < range.end; part = other.from(part->end))
      both.add({part->first, std::min(part->end, range.end)});
  }
  return both;
}

RangeSet RangeSet::without(const RangeSet& other) const {
  RangeSet left;
  for (Range range : ranges_) {
    for (auto part = other.from(range.first); part && part->first < range.end; part = other.from(part->end))
      left.add({std::exchange(range.first, part->end), part->first});
    left.add(range);
  }
  return left;
}

bool RangeSet::contains(Position position) const {
  const auto range = from(position);
  return range && range->first == position;
}

bool RangeSet::covers(Range range) const {
  const auto found = from(range.first);
  return found && found->first == range.first && found->end >= range.end;
}

bool RangeSet::covers(const RangeSet& other) const {
  return std::ranges::all_of(other.ranges_, [this](Range range) { return covers(range); });
}

}  // namespace kestrel::disk
