#include "verify/block_digests.hpp"

#include "vehicle/random.hpp"

namespace kestrel::verify {
namespace {

using record::Position;

constexpr Position kBlock = 4096;

}  // namespace

void BlockDigests::Digest::add(Position position, const record::HistoryEntry& entry, int sign) {
  const std::uint64_t label = std::uint64_t{entry.stream} << 8 | entry.size;
  const std::uint64_t hash =
      vehicle::Random(entry.members(), label, position).next() * static_cast<std::uint64_t>(sign);
  plain += hash;
  weighted += hash * (position % kBlock);
  count += sign;
}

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

BlockDigests::Digest& BlockDigests::digest_of(Position position) {
  if (!digests_.empty() && digests_.rbegin()->first == position / kBlock) return digests_.rbegin()->second;
  return digests_[position / kBlock];
}

bool BlockDigests::add(Position position, const record::HistoryEntry& entry) {
  if (!insert(held_, position)) return false;
  digest_of(position).add(position, entry, 1);
  return true;
}

void BlockDigests::compare(Position position, const record::HistoryEntry& entry) {
  const auto next = held_.upper_bound(position);
  if (next == held_.begin() || position >= std::prev(next)->second) return;
  if (insert(found_, position)) digest_of(position).add(position, entry, -1);
}

BlockDigests::Discrepancy BlockDigests::missing(Position from) const {
  Discrepancy result;
  const auto note = [&](Position first, Position end) {
    first = std::max(first, from);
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
  Discrepancy result;
  for (const auto& [block, digest] : digests_) {
    if (digest.count != 0 || digest.plain == 0 || result.count++ != 0) continue;
    Position offset = 0;
    while (offset < kBlock && digest.plain * offset != digest.weighted) ++offset;
    result.exact = offset < kBlock;
    result.first = block * kBlock + offset % kBlock;
  }
  return result;
}

}  // namespace kestrel::verify
