#include "verify/block_digests.hpp"

#include <utility>

#include "vehicle/random.hpp"

namespace kestrel::verify {
namespace {

using record::Position;

constexpr Position kBlock = 4096;

std::uint64_t hash_of(Position position, const record::HistoryEntry& entry) {
  return vehicle::Random(entry.members(), std::uint64_t{entry.stream} << 8 | entry.size, position).next();
}

}  // namespace

void BlockDigests::Digest::add(Position position, std::uint64_t hash, int sign) {
  hash *= static_cast<std::uint64_t>(sign);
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
  const auto [block, fresh] = digests_.try_emplace(position / kBlock);
  if (fresh) block->second = {.hashes = {0}, .first = position};
  return block->second;
}

bool BlockDigests::add(Position position, const record::HistoryEntry& entry) {
  if (!insert(held_, position)) return false;
  Digest& digest = digest_of(position);
  const std::uint64_t hash = hash_of(position, entry);
  digest.add(position, hash, 1);
  if (digest.hashes.empty()) return true;
  if (position < digest.first)
    digest.hashes.insert(digest.hashes.begin(), std::exchange(digest.first, position) - position, 0);
  if (position - digest.first >= digest.hashes.size()) digest.hashes.resize(position - digest.first + 1);
  digest.hashes[position - digest.first] = hash;
  return true;
}

void BlockDigests::fold_before(Position position, Position spared) {
  for (Position block = (position - std::min(position, spared)) / kBlock; block-- > 0;) {
    const auto found = digests_.find(block);
    if (found == digests_.end() || found->second.hashes.empty()) return;
    found->second.hashes = std::vector<std::uint64_t>{};
  }
}

void BlockDigests::compare(Position position, const record::HistoryEntry& entry) {
  const auto next = held_.upper_bound(position);
  if (next == held_.begin() || position >= std::prev(next)->second) return;
  if (!insert(found_, position)) return;
  Digest& digest = digest_of(position);
  const std::uint64_t hash = hash_of(position, entry);
  if (digest.hashes.empty()) return digest.add(position, hash, -1);
  if (digest.hashes[position - digest.first] != hash && changed_.count++ == 0) changed_.first = position;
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
  Discrepancy result = changed_;
  for (const auto& [block, digest] : digests_) {
    if (!digest.hashes.empty() || digest.count != 0 || digest.plain == 0) continue;
    if (result.count++ != 0 && result.first < block * kBlock) continue;
    Position offset = 0;
    while (offset < kBlock && digest.plain * offset != digest.weighted) ++offset;
    result.exact = offset < kBlock;
    result.first = block * kBlock + offset % kBlock;
  }
  return result;
}

}  // namespace kestrel::verify
