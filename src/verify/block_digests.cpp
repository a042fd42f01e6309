#include "verify/block_digests.hpp"

#include <utility>

namespace kestrel::verify {
namespace {

using record::Position;

constexpr std::size_t kNewestBlocks = 32;
constexpr Position kNarrowestSpan = 4096;
constexpr std::size_t kMostSpans = 512;

// The least number whose product with `divisor` is `product` in 64 bits, if there is one.
std::optional<std::uint64_t> quotient(std::uint64_t product, std::uint64_t divisor) {
  std::uint64_t result = 0;
  for (std::uint64_t bit = 1; divisor != 0; divisor <<= 1, bit <<= 1) {
    if ((product >> std::countr_zero(divisor) & 1) == 0) continue;
    product -= divisor;
    result |= bit;
  }
  return product == 0 ? std::optional(result) : std::nullopt;
}

}  // namespace

BlockDigests::BlockDigests(std::optional<Position> grain, Position log_from)
    : widens_(!grain), span_(grain.value_or(kNarrowestSpan)), log_from_(log_from) {}

bool BlockDigests::insert(Runs& runs, Position position) {
  if (!runs.empty() && runs.rbegin()->second == position) {
    ++runs.rbegin()->second;
    return true;
  }
  auto next = runs.upper_bound(position);
  auto run = next == runs.begin() ? runs.end() : std::prev(next);
  if (run != runs.end() && position < run->second) return false;
  if (run == runs.end() || run->second != position) run = runs.emplace_hint(next, position, position);
  ++run->second;
  if (next != runs.end() && next->first == run->second) {
    run->second = next->second;
    runs.erase(next);
  }
  return true;
}

Position BlockDigests::span_of(Position position) const {
  const Position start = position & ~(span_ - 1);
  return log_from_ <= position ? std::max(start, log_from_) : start;
}

bool BlockDigests::add(Position position, const record::HistoryEntry& entry) {
  if (!insert(held_, position)) return false;
  const bool in_last = !blocks_.empty() && blocks_.rbegin()->first == position / kBlock;
  Block& block = in_last ? blocks_.rbegin()->second : blocks_[position / kBlock];
  block.hashes[position % kBlock] = entry.hash_at(position);
  return true;
}

void BlockDigests::fold_before(Position position) {
  if (!due_.empty() && due_.back() + 1 == position / kBlock) return;
  for (Position number = position / kBlock; number-- > 0;) {
    const auto block = blocks_.find(number);
    if (block == blocks_.end() || std::exchange(block->second.due, true)) break;
    due_.push_back(number);
  }
  for (; due_.size() > kNewestBlocks; due_.pop_front()) fold(due_.front());
  while (widens_ && sums_.size() > kMostSpans) widen();
}

void BlockDigests::fold(Position number) {
  const auto block = blocks_.extract(number);
  if (!block) return;
  auto sum = sums_.end();
  for (Position next = number * kBlock; const std::uint64_t hash : block.mapped().hashes) {
    const Position position = next++;
    if (hash == 0) continue;
    if (sum == sums_.end() || sum->first != span_of(position))
      sum = sums_.try_emplace(span_of(position)).first;
    sum->second.plain += hash;
    sum->second.weighted += hash * position;
    ++sum->second.count;
  }
}

void BlockDigests::widen() {
  span_ *= 2;
  for (const auto& [start, part] : std::exchange(sums_, {})) {
    Sum& sum = sums_[span_of(start)];
    sum = {sum.plain + part.plain, sum.weighted + part.weighted, sum.count + part.count};
  }
}

void BlockDigests::forget(Position first, Position end) {
  first = (first + span_ - 1) & ~(span_ - 1);
  end = span_of(end);
  if (first >= end) return;
  sums_.erase(sums_.lower_bound(first), sums_.lower_bound(end));
  blocks_.erase(blocks_.lower_bound(first / kBlock), blocks_.lower_bound(end / kBlock));
  for (const Position cut : {end, first}) {
    if (holds(cut)) held_[cut] = std::exchange(std::prev(held_.upper_bound(cut))->second, cut);
  }
  held_.erase(held_.lower_bound(first), held_.lower_bound(end));
}

std::set<Position> BlockDigests::cuts() const {
  std::set<Position> cuts;
  for (const auto& [first, end] : held_) cuts.insert({first, end});
  for (const auto& [start, sum] : sums_) cuts.insert({start, span_of(start + span_)});
  return cuts;
}

std::optional<BlockDigests::Discrepancy> BlockDigests::compare(Position first, Position end,
                                                               const record::EntrySum& sum) const {
  if (!holds(first) || std::prev(held_.upper_bound(first))->second < end) return std::nullopt;
  record::EntrySum difference{-sum.plain, -sum.weighted};
  for (Position to = end; to > first;) {
    const Position from = std::max(first, span_of(to - 1));
    Position folded = to - from;
    for (auto block = blocks_.lower_bound(from / kBlock); block != blocks_.upper_bound((to - 1) / kBlock);
         ++block) {
      for (Position position = block->first * kBlock; const std::uint64_t hash : block->second.hashes) {
        if (hash != 0 && from <= position && position < to) {
          difference.add(position, hash);
          --folded;
        }
        ++position;
      }
    }
    to = from;
    if (folded == 0) continue;
    const auto span = sums_.find(span_of(from));
    if (span == sums_.end() || span->second.count != folded) return std::nullopt;
    difference += {span->second.plain, span->second.weighted};
  }
  return difference.plain == 0 ? Discrepancy{} : locate(first, end, difference);
}

BlockDigests::Discrepancy BlockDigests::locate(Position first, Position end,
                                               const record::EntrySum& difference) const {
  const std::optional<Position> offset =
      quotient(difference.weighted - difference.plain * first, difference.plain);
  const bool exact = offset && *offset < end - first && holds(first + *offset);
  return {1, exact ? first + *offset : first, exact};
}

bool BlockDigests::begin_stride(Position position) {
  stride_.end = stride_.next;
  if (!holds(position) || !insert(found_, position)) return false;
  const auto later = found_.upper_bound(position);
  const auto block = blocks_.find(position / kBlock);
  const auto sum = sums_.find(span_of(position));
  stride_.next = position;
  stride_.end = std::min({(position / kBlock + 1) * kBlock, std::prev(held_.upper_bound(position))->second,
                          position < log_from_ ? log_from_ : ~Position{0}});
  stride_.found_to = &std::prev(later)->second;
  stride_.block = block != blocks_.end() ? &block->second : nullptr;
  stride_.sum = sum != sums_.end() ? &sum->second : nullptr;
  return true;
}

void BlockDigests::compare(Position position, const record::HistoryEntry& entry) {
  if ((position != stride_.next || position == stride_.end) && !begin_stride(position)) return;
  *stride_.found_to = ++stride_.next;
  const std::uint64_t hash = entry.hash_at(position);
  if (stride_.block == nullptr || stride_.block->due) {
    compared_.sum.add(position, hash);
    ++compared_.count;
  }
  if (const std::uint64_t known = stride_.block != nullptr ? stride_.block->hashes[position % kBlock] : 0) {
    if (known != hash && changed_.count++ == 0) changed_.first = position;
    return;
  }
  Sum& sum = *stride_.sum;
  sum.plain -= hash;
  sum.weighted -= hash * position;
  ++sum.found;
}

// All but the last span are taken for equal, so that what is left is its share of that one.
void BlockDigests::skip_to(Position end, Summed summed) {
  compared_ = summed;
  for (const auto& [first, stop] : held_) {
    if (first < end) found_[first] = std::min(stop, end);
  }
  for (const auto& [number, block] : blocks_) {
    for (Position position = number * kBlock; const std::uint64_t hash : block.hashes) {
      if (hash != 0 && block.due && position < end) {
        summed.sum.add(position, -hash);
        --summed.count;
      }
      ++position;
    }
  }
  for (auto& [start, sum] : sums_) {
    if (start >= end) break;
    const Summed share = start < span_of(end) ? Summed{{sum.plain, sum.weighted}, sum.count} : summed;
    sum = {sum.plain - share.sum.plain, sum.weighted - share.sum.weighted, sum.count, share.count};
    summed = {{summed.sum.plain - share.sum.plain, summed.sum.weighted - share.sum.weighted},
              summed.count - share.count};
  }
}

BlockDigests::Discrepancy BlockDigests::missing(Position from, Position until) const {
  Discrepancy result;
  const auto note = [&](Position first, Position end) {
    first = std::max(first, from);
    end = std::min(end, until);
    if (first >= end) return;
    if (result.count == 0) result.first = first;
    result.count += end - first;
  };
  auto found = found_.begin();
  for (auto [next, end] : held_) {
    Position first = next;
    for (; found != found_.end() && found->first < end; ++found) {
      note(first, found->first);
      first = found->second;
    }
    note(first, end);
  }
  return result;
}

BlockDigests::Discrepancy BlockDigests::changed() const {
  Discrepancy result = changed_;
  for (const auto& [start, sum] : sums_) {
    if (sum.found != sum.count || sum.plain == 0) continue;
    const Discrepancy one = locate(start, start + span_, {sum.plain, sum.weighted});
    if (result.count++ == 0 || one.first < result.first) result = {result.count, one.first, one.exact};
  }
  return result;
}

std::uint64_t BlockDigests::uncompared() const {
  std::uint64_t entries = 0;
  for (const auto& [start, sum] : sums_) entries += sum.found != sum.count ? sum.found : 0;
  return entries;
}

}  // namespace kestrel::verify
