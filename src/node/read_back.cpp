#include "node/read_back.hpp"

#include "record/bodies.hpp"

namespace kestrel::node {
namespace {

using Kind = record::Holding::Kind;
using record::Position;

// The checker keeps one sum for each span of positions, whose width is some power of two. So each sum that is
// told is over such a span too.
class Spans {
 public:
  explicit Spans(const TellHolding& tell) : tell_(tell) {}

  void add(Position first, std::span<const disk::Entry> entries) {
    if (first != end_) flush();
    end_ = first;
    for (const disk::Entry& entry : entries) {
      record::HistoryEntry line{.stream = entry.stream};
      record::set_payload(line, entry.bytes());
      hashes_.push_back(line.hash_at(end_));
      if (++end_ % kWidest == 0) flush();
    }
  }

  void flush() {
    Position next = end_ - hashes_.size();
    for (auto hash = hashes_.begin(); next < end_;) {
      const Position width = Position{1} << std::countr_zero(next | std::bit_floor(end_ - next));
      record::Holding span{.first = next, .end = next + width, .kind = Kind::read_back};
      while (next < span.end) span.sum.add(next++, *hash++);
      tell_(span);
    }
    hashes_.clear();
  }

 private:
  static constexpr Position kWidest = 4096;

  const TellHolding& tell_;
  std::vector<std::uint64_t> hashes_;  // of the positions up to end_
  Position end_ = 0;
};

}  // namespace

void read_back_before_drop(const disk::DiskLog& log, Position limit, const TellHolding& tell) {
  Spans spans(tell);
  Position next = log.retained_from();
  const auto lack_up_to = [&](Position end) {
    if (next < end) tell({.first = next, .end = end, .kind = Kind::lacked});
  };
  log.read_back({next, limit}, [&](Position first, std::span<const disk::Entry> entries) {
    lack_up_to(first);
    spans.add(first, entries);
    next = first + entries.size();
  });
  spans.flush();
  lack_up_to(limit);
}

void read_back_whole(const std::shared_ptr<disk::Medium>& medium, const TellHolding& tell) {
  Spans spans(tell);
  disk::DiskLog(medium, {.read_only = true})
      .read_back({0, ~Position{0}}, std::bind_front(&Spans::add, &spans));
  spans.flush();
}

}  // namespace kestrel::node
