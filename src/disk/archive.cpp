#include "disk/archive.hpp"

#include <algorithm>

namespace kestrel::disk {
namespace {

constexpr std::size_t kCheckedOnOpening = 3;  // sealed segments
constexpr std::size_t kRecentIndexes = 4;
// The search for blocks past damage gives up on a segment after this much work: a unit for each byte that it
// steps over, or for each kChecksumBytesPerUnit that it sums in vain. A segment of pure noise takes a 16th.
constexpr std::size_t kDamageBudget = 1U << 24;
constexpr std::size_t kChecksumBytesPerUnit = 64;

void add_to(Summary& total, const Summary& part) {
  total.stamp.raise_to(part.stamp);
  for (const Range& range : part.held.ranges()) total.held.add(range);
  total.latest.merge(part.latest);
}

bool holds(const Range& range, Position position) { return range.first <= position && position < range.end; }

bool same(const RangeSet& a, const RangeSet& b) {
  return std::ranges::equal(a.ranges(), b.ranges(), [](const Range& x, const Range& y) {
    return x.first == y.first && x.end == y.end;
  });
}

}  // namespace

void SegmentIndex::add(const Run& run, std::size_t offset, std::size_t bytes) {
  if (run.entries.empty()) return;
  summary.held.add(run.range());
  summary.latest.note(run.first, run.entries);
  places.push_back({run.range(), offset, bytes});
}

void append(std::vector<Extent>& extents, SegmentId segment, std::size_t offset, ByteSpan bytes) {
  if (extents.empty() || extents.back().segment != segment ||
      extents.back().offset + extents.back().bytes.size() != offset)
    extents.push_back({segment, offset});
  extents.back().bytes.insert(extents.back().bytes.end(), bytes.begin(), bytes.end());
}

Archive::Archive(Medium& medium, std::vector<Extent>* newest) : medium_(medium) {
  std::vector<SegmentId> ids = medium.segments();
  if (ids.empty()) return;
  tail_ = scan(ids.back(), SIZE_MAX, newest);
  ids.pop_back();
  contents_ = tail_.summary;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    std::optional<Summary> summary = read_summary(medium, ids[i]);
    bool damaged = !summary;
    if (damaged || i + kCheckedOnOpening >= ids.size()) {
      Summary found = scan(ids[i], SIZE_MAX, i + 1 == ids.size() ? newest : nullptr).summary;
      damaged = damaged || !same(found.held, summary->held);
      summary = std::move(found);
    }
    add_to(contents_, *summary);
    sealed_[ids[i]] = {summary->held, damaged};
  }
  scrubs_ = tail_.size;  // so that a computer that often restarts does not always check the same segment
}

SegmentIndex Archive::scan(SegmentId id, std::size_t limit, std::vector<Extent>* blocks) {
  SegmentIndex index{.id = id, .summary = {}, .places = {}, .size = std::min(medium_.size(id), limit)};
  Buffer window;
  std::span<const std::uint8_t> rest;  // of the window, from `offset`
  bool read_all = false;
  for (std::size_t offset = 0, wasted = 0; !index.given_up; index.given_up = wasted > kDamageBudget) {
    if (rest.size() < kMaxBlockBytes && !read_all) {
      if (const std::size_t hole = std::min(medium_.hole_at(id, offset), index.size - offset)) {
        offset += hole;
        wasted += hole;
        rest = {};
        continue;
      }
      window = medium_.read(id, offset, std::min(index.size - offset, 2 * kMaxBlockBytes));
      rest = window;
      read_all = window.size() < 2 * kMaxBlockBytes;
    }
    if (rest.empty()) break;
    const auto block = parse_block(rest, offset);
    const std::size_t step =
        block ? block->size : next_block_start(rest);  // a damaged size cannot be trusted
    if (block) {
      found_blocks_ = true;
      index.summary.stamp.raise_to(block->stamp);
      index.add(block->run, offset, block->size);
      if (blocks != nullptr) append(*blocks, id, offset, rest.first(step));
    } else {
      wasted += step + claimed_size(rest) / kChecksumBytesPerUnit;
    }
    offset += step;
    rest = rest.subspan(step);
  }
  return index;
}

const SegmentIndex& Archive::index_of(SegmentId id) {
  if (id == tail_.id) return tail_;
  if (std::ranges::find(recent_, id, &SegmentIndex::id) == recent_.end()) recheck(id);
  return *std::ranges::find(recent_, id, &SegmentIndex::id);
}

void Archive::recheck(SegmentId id) {
  if (id == tail_.id) {
    tail_ = scan(id, tail_.size);  // bytes past that belong to a sync that has not finished
    total_up();
    return;
  }
  SegmentIndex index = scan(id);
  if (!same(index.summary.held, sealed_.at(id).held)) {
    sealed_.at(id) = {index.summary.held, true};
    total_up();
  }
  std::erase_if(recent_, [id](const SegmentIndex& cached) { return cached.id == id; });
  if (recent_.size() == kRecentIndexes) recent_.pop_front();
  recent_.push_back(std::move(index));
}

void Archive::total_up() {
  ++losses_;
  contents_ = {contents_.stamp, {}, {}};
  add_to(contents_, tail_.summary);
  for (auto& [id, segment] : sealed_) {
    auto summary = segment.damaged ? std::nullopt : read_summary(medium_, id);
    if (!summary) summary = scan(id).summary;
    segment.held = summary->held;
    add_to(contents_, *summary);
  }
}

bool Archive::load(const SegmentIndex& index, Position position) {
  const auto place = std::find_if(index.places.rbegin(), index.places.rend(),
                                  [&](const BlockPlace& block) { return holds(block.range, position); });
  if (place == index.places.rend()) return false;
  auto block = parse_block(medium_.read(index.id, place->offset, place->size), place->offset);
  if (!block || !holds(block->run.range(), position)) {
    recheck(index.id);
    return false;
  }
  loaded_ = std::move(block->run);
  return true;
}

const Run* Archive::find(Position position) {
  if (!contents_.held.contains(position)) return nullptr;
  if (holds(loaded_.range(), position)) return &loaded_;
  if (tail_.summary.held.contains(position) && load(tail_, position)) return &loaded_;
  for (auto segment = sealed_.rbegin(); segment != sealed_.rend(); ++segment) {
    if (segment->second.held.contains(position) && load(index_of(segment->first), position)) return &loaded_;
  }
  return nullptr;
}

void Archive::scrub() {
  if (sealed_.empty()) return;
  recheck(std::next(sealed_.begin(), static_cast<std::ptrdiff_t>(scrubs_++ % sealed_.size()))->first);
}

void Archive::extend_tail(const Stamp& stamp, const Run& run, std::size_t bytes) {
  tail_.summary.stamp.raise_to(stamp);
  tail_.add(run, tail_.size, bytes);
  tail_.size += bytes;
  contents_.stamp.raise_to(stamp);
  contents_.held.add(run.range());
  contents_.latest.note(run.first, run.entries);
}

void Archive::start_next_tail() {
  sealed_[tail_.id] = {tail_.summary.held, false};
  tail_ = {.id = tail_.id + 1, .summary = {}, .places = {}, .size = 0};
}

void Archive::remove_segments_below(Position position) {
  std::erase_if(sealed_, [&](const auto& segment) {
    if (segment.second.held.from(position)) return false;
    medium_.remove(segment.first);
    return true;
  });
}

}  // namespace kestrel::disk
