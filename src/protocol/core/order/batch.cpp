#include "protocol/core/order/batch.hpp"

#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::protocol::core {

Batch::Batch(const Plan& plan, const Pool& pool, Arena& arena)
    : plan_(plan),
      pool_(pool),
      cells_(arena, kMaxBatch + parts_in_flight(plan)),
      taken_(arena.take<std::uint8_t>(plan.channels.size())) {}

void Batch::read(Names names, NodeSet view) {
  cells_.clear();
  named_ = missing_count_ = payloads_ = lists_ = toggles_ = lead_ = 0;
  readable_ = true;
  add(names, view, false);
  for (const CellNo cell : cells_) taken_[plan_.rank_of_cell[cell]] = 0;
}

void Batch::read_lists(int count, NodeSet view) {
  std::array<Rank, kListWindow> lists{};
  lists.fill(plan_.list);
  read(pack_in(plan_, std::span(lists).first(count), kAcceptNameBytes).names, view);
}

std::uint32_t Batch::contents() const { return static_cast<std::uint32_t>(payloads_ & (kRival - 1)); }

void Batch::add(Names names, NodeSet view, bool from_list) {
  std::array<Rank, kMaxNames> ranks;
  for (const Rank rank : std::span(ranks).first(unpack(plan_, names, ranks))) {
    const ChannelPlan& channel = plan_.channels[rank];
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
        if (from_list) break;
        const Word list = pool_.payload(pool_.cell_at(rank, taken_[rank]));
        readable_ &= take(rank);
        lists_ = hash(lists_, list);
        if (readable_) add({list, sizeof list}, view, true);
    }
  }
}

// Returns whether the message is here. No leader names more than fits, so what does not fit fails the hash.
bool Batch::take(Rank rank) {
  const ChannelPlan& channel = plan_.channels[rank];
  const int end = taken_[rank] + channel.parts;
  if (named_ == kMaxBatch || end > std::max<int>(channel.window, 1)) return false;
  ++named_;
  const std::size_t missing_before = missing_count_;
  while (taken_[rank] < end) {
    const CellNo cell = pool_.cell_at(rank, taken_[rank]++);
    cells_.push(cell);
    payloads_ = hash(payloads_, pool_[cell].masked);
    if (pool_[cell].waiting()) continue;
    // A node can skip a round without its payloads, but not without its lists.
    if (missing_count_ < kMissingKept || channel.role == Role::list)
      missing_[std::min(missing_count_, kMissingKept - 1)] = cell;
    ++missing_count_;
  }
  return missing_count_ == missing_before;
}

}  // namespace kestrel::protocol::core
