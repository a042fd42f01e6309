#include "protocol/core/order/pool.hpp"

#include <utility>

#include "protocol/core/codec/hash.hpp"

namespace kestrel::protocol::core {

Pool::Pool(const Plan& plan, Arena& arena)
    : plan_(plan),
      cells_(arena.take<Cell>(plan.rank_of_cell.size())),
      next_(arena.take<std::uint8_t>(plan.channels.size())),
      floor_(arena.take<Floor>(plan.rank_of_stream.size())),
      busy_(arena.take<std::uint32_t>((plan.channels.size() + 31) / 32)) {}

const Pool::Listed& Pool::listed(CellNo cell) const {
  Listed& list = listed_[cell % listed_.size()];
  if (const Word now = payload(cell); std::exchange(list.payload, now) != now)
    list.count = unpack(plan_, {now, kListBytes}, list.room);
  return list;
}

std::size_t Pool::next_busy(std::size_t rank, std::size_t end) const {
  while (rank < end) {
    const std::uint32_t stirred = busy_[rank / 32] >> rank % 32;
    if (stirred == 0) {
      rank += 32 - rank % 32;
      continue;
    }
    rank += std::countr_zero(stirred);
    const Window cells = window(static_cast<Rank>(rank));
    for (int ahead = 0; ahead < cells.size(); ++ahead) {
      if (cells_[cells[ahead]].waiting()) return rank;
    }
    busy_[rank / 32] &= ~(1U << rank % 32);
    ++rank;
  }
  return rank;
}

std::uint64_t Pool::digest() const {
  std::uint64_t digest = 0;
  // A member's channel has one cell, so its counter means nothing.
  for (Rank rank = 0; rank < next_.size(); ++rank) {
    if (plan_.channels[rank].role != Role::member) digest = hash(digest, next_[rank]);
  }
  for (CellNo number = 0; number < cells_.size(); ++number) {
    const Cell& cell = cells_[number];
    if (cell.waiting() && cell.carried != 0) digest = hash(digest, number, cell.masked);
  }
  return digest;
}

void Pool::void_window(Rank rank) {
  const int size = plan_.channels[rank].window;
  for (int ahead = 0; ahead < size; ++ahead) {
    cells_[cell_at(rank, 0)].verified = false;
    consume(rank);
  }
  for (int ahead = 0; ahead < size; ++ahead) cells_[cell_at(rank, ahead)].credible = false;
}

void Pool::disown(Rank rank, Nanos arrived, Nanos date) {
  floor_[plan_.channels[rank].stream] = Floor(date);
  for (Cell& cell : cells_.subspan(plan_.channels[rank].first_cell, plan_.channels[rank].cells()))
    cell.credible &= cell.arrived() > arrived;
}

void Pool::move_dates_back(Nanos by) {
  for (CellNo number = 0; number < cells_.size(); ++number) {
    Cell& cell = cells_[number];
    if (plan_.channel_of(number).role == Role::stream) cell.set_date(cell.date() - by);
  }
  for (Floor& floor : floor_) floor = Floor(floor.date() - by);
}

// What a snapshot's rounds had ordered would pass for the cell's next message, if that were lost.
void Pool::drop_passed() {
  for (CellNo number = 0; number < cells_.size(); ++number) {
    const ChannelPlan& channel = plan_.channel_of(number);
    Cell& cell = cells_[number];
    if (channel.role == Role::stream && cell.waiting() && !cell.credible &&
        distance(number) >= channel.window)
      cell.state = Cell::State::empty;
  }
}

// What it heard against other counters may already be ordered. It can still fill a proposal, whose hash
// tells. But an old payload would hide that it lacks the cell's present one.
void Pool::begin_install(bool fresh, Nanos kept_since, NodeSet own) {
  complete_ = fresh;
  std::ranges::fill(next_, 0);
  std::ranges::fill(floor_, Floor(kLongAgo));
  for (CellNo number = 0; number < cells_.size(); ++number) {
    Cell& cell = cells_[number];
    cell.credible = cell.verified = false;
    const ChannelPlan& channel = plan_.channel_of(number);
    const bool old =
        cell.arrived() < kept_since && (channel.role == Role::list || !contains(own, channel.node));
    if (channel.role != Role::member && (fresh || old || !cell.waiting())) cell.state = Cell::State::empty;
  }
}

}  // namespace kestrel::protocol::core
