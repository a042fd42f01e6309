#include "deploy/disk_invariants.hpp"

#include "protocol/core/codec/hash.hpp"

namespace kestrel::deploy {

using protocol::Range;

const char* DiskInvariants::check_announcement(const protocol::Store& store, Position safe, Position end) {
  const Position first = std::max(safe, store.retained_from());
  if (end <= first) return nullptr;
  const Range synced = store.synced_below(end).value_or(Range{});
  return synced.first <= first && synced.end == end ? nullptr : "what a disk announces is safe or synced";
}

void DiskInvariants::note_safe(Range safe) {
  if (safe.end <= safe_.end) return;
  if (safe.first != safe_.first) {
    for (auto& [stream, last] : last_)
      last.is_safe |= last.position >= safe_.first && last.position < safe_.end;
  }
  safe_ = safe;
}

// A joiner's log may begin past what the others have given so far.
void DiskInvariants::note_log(const protocol::core::Chain& chain, Seen& seen) {
  for (seen.given = std::max(seen.given, chain.oldest()); seen.given < chain.given(); ++seen.given) {
    const protocol::Entry& entry = chain.given_from(seen.given).front();
    if (!entry.is_view() && last_[entry.stream].position < seen.given) last_[entry.stream] = {seen.given};
  }
}

const char* DiskInvariants::check_limit(NodeId node, const protocol::Store& store, Seen& seen) {
  const Position limit = store.retained_from();
  std::uint64_t cover = protocol::core::hash(store.losses(), limit);
  for (auto range = store.covered_from(0, false); range; range = store.covered_from(range->end, false))
    cover = protocol::core::hash(protocol::core::hash(cover, range->first), range->end);
  const Seen before = std::exchange(seen, {seen.given, cover, false});
  if (before.is_new)
    found_ =
        std::max({found_, limit, last_.empty() ? store.held_below(~Position{0}).value_or(Range{}).end : 0});
  if (!before.is_new && before.cover == cover) return nullptr;
  if (limit > std::max(safe_.end, found_)) return "no retention limit passes the frontier";

  for (auto& [stream, last] : last_) {
    const Position position = last.position;
    const auto starts_there = [&](std::optional<Range> range) { return range && range->first == position; };
    const bool keeps = position < limit ? store.last_from(position, kMaxStreams) == position
                                        : starts_there(store.held_from(position));
    last.keepers = (last.keepers & ~only(node)) | (keeps ? only(node) : 0);
    const bool is_safe = last.is_safe || (position >= safe_.first && position < safe_.end);
    // With every copy gone, the stated limits are passed. An old disk may then have gone on without it.
    if (is_safe && !keeps && last.keepers != 0 && !before.is_new &&
        starts_there(store.covered_from(position, false)))
      return "a disk has each last message in what it covers";
  }
  return nullptr;
}

}  // namespace kestrel::deploy
