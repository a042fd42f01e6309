#include "disk/last_messages.hpp"

namespace kestrel::disk {

LastMessages::LastMessages(const Manifest& manifest) : safe_(manifest.safe) {
  cover(manifest.covered, manifest.kept);
}

void LastMessages::cover(const RangeSet& ranges, const Latest& found) {
  for (const auto& [stream, position] : found.all()) keep(stream, position);
  covered_.add(ranges);
  safe_ = safe_.without(ranges);
}

bool LastMessages::keep(StreamId stream, Position position) {
  const std::optional<Position> before = of(stream);
  if (stream == protocol::kViewStream || position <= before) return false;
  if (before) kept_.erase(*before);
  kept_[position] = stream;
  by_stream_[stream] = position;
  return true;
}

// Neighbours that are lost make one gap, since each gap takes room in a list.
bool LastMessages::check_against(const RangeSet& held) {
  RangeSet lost;
  Position first = ~Position{0};
  std::erase_if(kept_, [&](const auto& one) {
    const auto [position, stream] = one;
    if (held.contains(position)) {
      first = ~Position{0};
      return false;
    }
    first = std::min(first, position);
    lost.add({first, position + 1});
    by_stream_.erase(stream);
    return true;
  });
  covered_ = covered_.without(lost);
  safe_ = safe_.without(lost);
  return !lost.empty();
}

void LastMessages::drop_superseded(const Latest& later) {
  std::erase_if(kept_, [&](const auto& one) {
    return is_superseded(one.second, one.first, later) && by_stream_.erase(one.second) != 0;
  });
}

bool LastMessages::is_superseded(StreamId stream, Position position, const Latest& later) const {
  const std::optional<Position> next = later.of(stream);
  return next > position && safe_.contains(*next);
}

std::optional<Range> LastMessages::shown_from(Position from, Position limit) const {
  const std::vector<Range>& ranges = covered_.ranges();
  for (auto range = std::ranges::upper_bound(ranges, from, {}, &Range::end); range != ranges.end(); ++range) {
    const auto last = kept_.lower_bound(range->first);
    if (range->first == 0 || range->end == limit || (last != kept_.end() && last->first < range->end))
      return Range{std::max(range->first, from), range->end};
  }
  return std::nullopt;
}

Manifest LastMessages::manifest() const {
  Manifest manifest{.covered = covered_, .safe = safe_.without(covered_)};
  for (const auto& [position, stream] : kept_) manifest.kept.note(stream, position);
  return manifest;
}

std::size_t LastMessages::manifest_bytes() const {
  return (covered_.ranges().size() + safe_.ranges().size()) * sizeof(Range) +
         kept_.size() * (sizeof(StreamId) + sizeof(Position));
}

std::optional<Position> LastMessages::of(StreamId stream) const {
  const auto found = by_stream_.find(stream);
  return found == by_stream_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace kestrel::disk
