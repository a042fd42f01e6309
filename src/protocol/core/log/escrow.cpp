#include "protocol/core/log/escrow.hpp"

namespace kestrel::protocol::core {

Escrow::Escrow(Context& context, Arena& arena) : context_(context) {
  for (Vote& vote : votes_) {
    vote.entries = arena.take<Entry>(kMaxBatch + 1);
    vote.bytes = arena.take<std::uint8_t>(parts_in_flight(context.plan) * sizeof(Word));
  }
}

void Escrow::on_vote(const Learner& learner, const Pool& pool) {
  Vote& vote = votes_.front();
  Entry* entry = vote.entries.data();
  std::span<std::uint8_t> room = vote.bytes;
  const std::span<const CellNo> cells = learner.batch().cells();
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const ChannelPlan& channel = context_.plan.channel_of(cells[i]);
    if (channel.role != Role::stream) continue;
    if (channel.parts == 1) {
      *entry++ = {bytes_of(pool.payload(cells[i])), channel.stream, channel.size};
      continue;
    }
    *entry++ = Entry::message(channel.stream, pool.join(cells.subspan(i, channel.parts), room));
    i += channel.parts - 1;
  }
  const NodeSet toggles = learner.batch().toggles();
  if (toggles != 0) *entry++ = Entry::view(learner.tip().view ^ toggles);
  vote.count = static_cast<std::size_t>(entry - vote.entries.data());
  vote.first = learner.tip().position;
  vote.leads_to = learner.next_digest();
  voted_ = true;
}

// A replay takes a hole for final once every computer has left its era, so a vote ends with its era.
void Escrow::on_skipped(const Tip& tip) {
  for (Vote& vote : votes_) {
    if (vote.first < era_base(tip.id.era) || !is_unlogged(vote)) vote.count = 0;
  }
  Vote* const spare =
      std::find_if(votes_.begin(), votes_.end() - 1, [](const Vote& vote) { return vote.count == 0; });
  std::rotate(votes_.begin(), spare, spare + 1);
  votes_.front().count = 0;

  if (std::exchange(voted_, false)) std::shift_right(landings_.begin(), landings_.end(), 1);
  landings_.front() = {tip.digest};
  release(tip.digest);
}

bool Escrow::on_inventory(const Inventory& inventory) {
  for (const Digest digest : inventory.digests.agreed) release(digest);
  bool vouches = false;
  for (Landing& landing : landings_) {
    if (landing.digest == 0 || std::ranges::count(inventory.digests.voted, landing.digest) == 0) continue;
    landing.asked = vouches = true;
  }
  return vouches;
}

bool Escrow::holds() const {
  return std::any_of(votes_.begin() + 1, votes_.end(), [&](const Vote& vote) { return is_unlogged(vote); });
}

Inventory::Digests Escrow::take_digests() {
  Inventory::Digests digests;
  for (std::size_t i = 0; i < digests.voted.size(); ++i) {
    if (is_unlogged(votes_[i + 1])) digests.voted[i] = votes_[i + 1].leads_to;
  }
  std::size_t count = 0;
  for (Landing& landing : landings_) {
    if (count < digests.agreed.size() && std::exchange(landing.asked, false))
      digests.agreed[count++] = landing.digest;
  }
  return digests;
}

bool Escrow::is_unlogged(const Vote& vote) const {
  const Store& store = *context_.ports.store;
  const Position end = vote.first + vote.count;
  if (vote.count == 0 || end <= store.retained_from()) return false;
  const auto held = store.held_from(vote.first);
  return !held || held->first > vote.first || held->end < end;
}

void Escrow::release(Digest agreed) {
  for (Vote& vote : std::span(votes_).subspan(1)) {
    if (vote.leads_to != agreed || !is_unlogged(vote)) continue;
    context_.ports.store->write(vote.first, vote.entries.first(std::exchange(vote.count, 0)));
  }
}

}  // namespace kestrel::protocol::core
