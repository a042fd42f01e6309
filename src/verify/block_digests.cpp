#include "verify/block_digests.hpp"

#include <utility>

#include "vehicle/random.hpp"

namespace kestrel::verify {
namespace {

using record::Position;

constexpr Position kBlock = Shelf::kPageWords;
constexpr std::size_t kBlocksInMemory = 32;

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
  const Position block = position / kBlock;
  const bool is_last = !digests_.empty() && digests_.rbegin()->first == block;
  const auto [found, fresh] =
      is_last ? std::pair(std::prev(digests_.end()), false) : digests_.try_emplace(block);
  Digest& digest = found->second;
  if (!fresh && !digest.shelved) return digest;
  make_room_for(block);
  if (fresh) return digest = {.hashes = {0}, .first = position};
  digest.hashes = std::exchange(digest.shelved, nullptr)->read();
  return digest;
}

void BlockDigests::make_room_for(Position block) {
  in_memory_.push_back(block);
  if (in_memory_.size() <= kBlocksInMemory) return;
  Digest& oldest = digests_.at(in_memory_.front());
  in_memory_.pop_front();
  if (!oldest.folded()) oldest.shelved = shelf_.put(oldest.hashes);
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
    if (found == digests_.end() || found->second.folded()) return;
    found->second.shelved.reset();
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
    if (!digest.folded() || digest.count != 0 || digest.plain == 0) continue;
    if (result.count++ != 0 && result.first < block * kBlock) continue;
    Position offset = 0;
    while (offset < kBlock && digest.plain * offset != digest.weighted) ++offset;
    result.exact = offset < kBlock;
    result.first = block * kBlock + offset % kBlock;
  }
  return result;
}

}  // namespace kestrel::verify
