#include "protocol/core/order/batch.hpp"

#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::protocol::core {

Batch::Batch(const Plan& plan, const Pool& pool, Arena& arena)
    : plan_(plan),
      pool_(pool),
      cells_(arena.take<CellNo>(kMaxBatch + parts_in_flight(plan))),
      taken_(arena.take<std::uint8_t>(plan.channels.size())) {}

void Batch::read(Names names, NodeSet view) {
  std::array<Rank, kMaxNames> ranks;
  read(std::span(ranks).first(unpack(plan_, names, ranks)), view);
}

void Batch::read(std::span<const Rank> ranks, NodeSet view) {
  size_ = named_ = missing_count_ = lists_ = toggles_ = lead_ = 0;
  readable_ = true;
  add(ranks, view, false);
  weigh();
}

void Batch::copy(const Batch& other) {
  std::ranges::copy(other.cells(), cells_.begin());
  size_ = other.size_;
  missing_ = other.missing_;
  missing_count_ = other.missing_count_;
  payloads_ = other.payloads_;
  lists_ = other.lists_;
  toggles_ = other.toggles_;
  lead_ = other.lead_;
  readable_ = other.readable_;
}

void Batch::read_lists(int count, NodeSet view) {
  std::array<Rank, kListWindow> lists{};
  lists.fill(plan_.list);
  read(std::span(lists).first(count), view);
}

std::uint32_t Batch::contents() const { return static_cast<std::uint32_t>(payloads_ & (kRival - 1)); }

void Batch::add(std::span<const Rank> ranks, NodeSet view, bool from_list) {
  while (!(ranks = take_short_messages(ranks)).empty()) {
    const Rank rank = ranks.front();
    const ChannelPlan& channel = plan_.channels[rank];
    ranks = ranks.subspan(1);
    switch (channel.role) {
      case Role::lead:
        // Only a garbled list names it, and a node that skips a round must still know who owns each ballot.
        if (!from_list) ++lead_;
        break;
      case Role::stream:
        take(rank);
        break;
      case Role::member:
        toggles_ |= only(channel.node);
        if (!contains(view, channel.node)) take(rank);
        break;
      case Role::list:
        if (!from_list) add_list(view);
    }
  }
}

// Does what take() would for the usual name, in half the time. Returns the ranks from the first other one.
[[gnu::noinline]] std::span<const Rank> Batch::take_short_messages(std::span<const Rank> ranks) {
  const ChannelPlan* const channels = plan_.channels.data();
  const std::uint8_t* const next = pool_.counters().data();
  std::uint8_t* const taken = taken_.data();
  CellNo* const first = cells_.data() + size_;
  CellNo* cell = first;
  for (const Rank rank : ranks.first(std::min(ranks.size(), kMaxBatch - named_))) {
    const ChannelPlan& channel = channels[rank];
    const int window = channel.window;
    if (channel.role != Role::stream || channel.parts != 1 || taken[rank] >= window) break;
    *cell++ = Window{channel.first_cell, next[rank], 2 * window - 1}[taken[rank]++];
  }
  const auto count = static_cast<std::size_t>(cell - first);
  size_ += count;
  named_ += count;
  return ranks.subspan(count);
}

// Returns false if it does not fit. No leader names more than fits, so such a batch fails the hash.
bool Batch::take(Rank rank) {
  const ChannelPlan& channel = plan_.channels[rank];
  const int end = taken_[rank] + channel.parts;
  if (named_ == kMaxBatch || end > std::max<int>(channel.window, 1)) return false;
  ++named_;
  while (taken_[rank] < end) cells_[size_++] = pool_.cell_at(rank, taken_[rank]++);
  return true;
}

void Batch::add_list(NodeSet view) {
  const CellNo cell = pool_.cell_at(plan_.list, taken_[plan_.list]);
  const Pool::Listed& list = pool_.listed(cell);
  readable_ &= take(plan_.list) && pool_[cell].waiting();
  lists_ = hash(lists_, list.payload);
  if (!readable_) return;
  if (list.whole()) return add(list.ranks(), view, true);
  std::array<Rank, kMaxNames> ranks;
  add(std::span(ranks).first(unpack(plan_, {list.payload, kListBytes}, ranks)), view, true);
}

// Hashes the payloads, and notes those that are missing.
void Batch::weigh() {
  const Cell* const pool = pool_.cells().data();
  const Rank* const rank_of_cell = plan_.rank_of_cell.data();
  std::uint8_t* const taken = taken_.data();
  Digest payloads = 0;
  for (const CellNo cell : cells()) {
    taken[rank_of_cell[cell]] = 0;
    payloads = mix_inline(payloads + 1, pool[cell].masked);
    if (pool[cell].waiting()) continue;
    // A node can skip a round without its payloads, but not without its lists.
    if (missing_count_ < kMissingKept || rank_of_cell[cell] == plan_.list)
      missing_[std::min(missing_count_, kMissingKept - 1)] = cell;
    ++missing_count_;
  }
  payloads_ = payloads;
}

}  // namespace kestrel::protocol::core
