#include "node/read_back.hpp"

#include "record/bodies.hpp"

namespace kestrel::node {
namespace {

using Kind = record::Holding::Kind;
using record::Position;

constexpr Position kWidestSpan = 4096;

}  // namespace

void Spans::add(Position first, std::span<const disk::Entry> entries) {
  if (first != end_) flush();
  end_ = first;
  for (const disk::Entry& entry : entries) {
    record::HistoryEntry line{.stream = entry.stream};
    record::set_payload(line, entry.bytes());
    hashes_.push_back(line.hash_at(end_));
    if (++end_ % kWidestSpan == 0) flush();
  }
}

void Spans::flush() {
  Position next = end_ - hashes_.size();
  for (auto hash = hashes_.begin(); next < end_;) {
    const Position width = Position{1} << std::countr_zero(next | std::bit_floor(end_ - next));
    record::Holding span{.first = next, .end = next + width, .kind = kind_};
    while (next < span.end) span.sum.add(next++, *hash++);
    tell_(span);
  }
  hashes_.clear();
}

void read_back_before_drop(const disk::DiskLog& log, Position limit, const TellHolding& tell) {
  Spans spans(Kind::read_back, tell);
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
  Spans spans(Kind::read_back, tell);
  disk::DiskLog(medium, {.read_only = true})
      .read_back({0, ~Position{0}}, std::bind_front(&Spans::add, &spans));
  spans.flush();
}

}  // namespace kestrel::node
