#include "diff/history.hpp"

#include <xxhash.h>

namespace kestrel::diff {

void Unseen::add(std::span<const record::Gap> gaps) {
  std::vector<record::Gap> all;
  std::ranges::merge(std::exchange(gaps_, {}), gaps, std::back_inserter(all), {}, &record::Gap::from,
                     &record::Gap::from);
  for (const record::Gap& gap : all) {
    if (gaps_.empty() || gaps_.back().to < gap.from) gaps_.push_back(gap);
    gaps_.back().to = std::max(gaps_.back().to, gap.to);
  }
}

History::History(const record::Reader& reader, const Unseen& unseen)
    : unseen_(unseen), format_(reader.info().vehicle), playback_(reader, *this, unseen.rest_of(reader)) {
  lives_.fill(1);
  totals_.streams.resize(reader.info().vehicle.streams.size());
}

bool History::read_on() {
  if (ended_) return false;
  lines_.erase(lines_.begin(), lines_.begin() + static_cast<std::ptrdiff_t>(taken_));
  taken_ = 0;
  ended_ = !playback_.step();
  return !ended_;
}

Micros History::next_time() {
  while (taken_ == lines_.size()) {
    if (!read_on()) return Micros::max();
  }
  return lines_[taken_].at;
}

std::span<const Line> History::take(Micros at) {
  if (next_time() != at) return {};
  // An instant can go on in the next chunk.
  while (lines_.back().at == at && read_on()) {
  }
  const std::size_t first = taken_;
  while (taken_ < lines_.size() && lines_[taken_].at == at) ++taken_;
  return std::span(lines_).subspan(first, taken_ - first);
}

void History::add(Nanos at, NodeSet nodes, const auto& what) {
  const auto instant = std::chrono::floor<Micros>(at);
  const NodeSet reborn = nodes & reborn_;
  for_each_node(reborn, [&](NodeId node) { lines_.push_back({instant, only(node), lives_[node], what}); });
  if (reborn == 0 || reborn != nodes) lines_.push_back({instant, nodes & ~reborn, 0, what});
  reborn_ &= ~nodes;
}

void History::on_checkpoint(const record::Checkpoint& checkpoint) {
  std::ranges::transform(lives_, checkpoint.lives, lives_.begin(), std::ranges::max);
}

void History::on_life(Nanos at, NodeId node, std::uint32_t life) {
  if (lives_[node] != life && !unseen_.has(at)) reborn_ |= only(node);
  lives_[node] = life;
}

void History::on_event(const record::Event& event) {
  on_life(event.at, event.node, event.life);
  if (unseen_.has(event.at)) return;
  ++totals_.events.at(static_cast<std::size_t>(event.kind));
  add(event.at, only(event.node), event);
}

void History::on_delivery(const record::Delivery& delivery) {
  if (unseen_.has(delivery.at)) return;
  for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
    add(delivery.at, delivery.nodes, Logged{position, entry});
    if (entry.late) totals_.late_deliveries += std::popcount(delivery.nodes);
    if (!order_.is_new(position++)) continue;
    if (entry.is_view()) {
      ++totals_.views;
    } else {
      StreamTotal& stream = totals_.streams.at(entry.stream);
      ++stream.messages;
      stream.hash = XXH3_64bits_withSeed(entry.data.data(), entry.data.size(), stream.hash + entry.size);
    }
  }
}

void History::on_fault(const record::Fault& fault) {
  if (unseen_.has(fault.at)) return;
  ++(fault.kind == record::FaultKind::omission ? totals_.omissions : totals_.other_faults);
  add(fault.at, 0, fault);
}

void History::on_segment(const record::SegmentLine& line) {
  if (unseen_.has(line.at)) return;
  if (line.kind == record::SegmentLine::Kind::fault) ++totals_.other_faults;
  OnSegment printed;
  format_.append(printed.text, line);
  printed.text.pop_back();
  add(line.at, 0, printed);
}

void History::note(const std::vector<record::ProgramFailure>& failures) {
  auto& first = totals_.first_program_failure;
  for (const record::ProgramFailure& failure : failures) {
    if (!first || failure.at < first->at) first = failure;
  }
}

}  // namespace kestrel::diff
