#include "verify/fetched_spans.hpp"

namespace kestrel::verify {

void FetchedSpans::add(const record::Holding& fetched) {
  constexpr std::size_t kMost = 4096;
  const auto span = spans_.emplace(fetched.sum.plain, fetched).first;
  if (spans_.size() <= kMost) return;
  spans_.erase(span);
  uncompared_ += fetched.end - fetched.first;
}

disk::RangeSet FetchedSpans::begin_scan() {
  disk::RangeSet parts;
  for (const auto& [sum, span] : spans_) {
    edges_.insert(edges_.end(), {span.first, span.end});
    parts.add({span.first, span.end});
  }
  std::ranges::sort(edges_, std::greater());
  return parts;
}

void FetchedSpans::pass_edges(record::Position up_to) {
  for (; !edges_.empty() && edges_.back() <= up_to; edges_.pop_back()) before_[edges_.back()] = so_far_;
}

void FetchedSpans::take(record::Position position, const record::HistoryEntry& entry) {
  pass_edges(position);
  so_far_.sum.add(position, entry.hash_at(position));
  ++so_far_.entries;
}

std::vector<record::Holding> FetchedSpans::end_scan() {
  pass_edges(~record::Position{0});
  std::vector<record::Holding> differing;
  for (const auto& [sum, span] : spans_) {
    const Total& from = before_.at(span.first);
    const Total& to = before_.at(span.end);
    if (to.entries - from.entries != span.end - span.first) {
      uncompared_ += span.end - span.first;
    } else if (to.sum.plain - from.sum.plain != sum) {
      differing.push_back(span);
    }
  }
  return differing;
}

}  // namespace kestrel::verify
