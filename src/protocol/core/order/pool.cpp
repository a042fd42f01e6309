#include "protocol/core/order/pool.hpp"

#include "protocol/core/codec/hash.hpp"

namespace kestrel::protocol::core {

Pool::Pool(const Plan& plan, Arena& arena)
    : plan_(plan),
      cells_(arena.take<Cell>(plan.rank_of_cell.size())),
      next_(arena.take<std::uint8_t>(plan.channels.size())),
      floor_(arena.take<Nanos>(plan.rank_of_stream.size())),
      busy_(arena.take<std::uint64_t>((plan.channels.size() + 63) / 64)) {}

bool Pool::any_waiting(Rank rank) const {
  const ChannelPlan& channel = plan_.channels[rank];
  for (int ahead = 0; ahead < std::max<int>(channel.window, 1); ++ahead) {
    if (cells_[cell_at(rank, ahead)].waiting()) return true;
  }
  return false;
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
  const int window = plan_.channels[rank].window;
  for (int ahead = 0; ahead < window; ++ahead) {
    cells_[cell_at(rank, 0)].verified = false;
    consume(rank);
  }
  for (int ahead = 0; ahead < window; ++ahead) cells_[cell_at(rank, ahead)].credible = false;
}

void Pool::disown(Rank rank, Nanos arrived, Nanos date) {
  floor_[plan_.channels[rank].stream] = date;
  for (Cell& cell : cells_.subspan(plan_.channels[rank].first_cell, plan_.channels[rank].cells()))
    cell.credible &= cell.arrived() > arrived;
}

// What it heard against other counters may already be ordered. It can still fill a proposal, whose hash
// tells.
void Pool::begin_install(bool fresh) {
  complete_ = fresh;
  std::ranges::fill(next_, 0);
  std::ranges::fill(floor_, kLongAgo);
  for (CellNo number = 0; number < cells_.size(); ++number) {
    Cell& cell = cells_[number];
    cell.credible = cell.verified = false;
    const bool request = plan_.channel_of(number).role == Role::member;
    if (!request && (fresh || !cell.waiting())) cell.state = Cell::State::empty;
  }
}

}  // namespace kestrel::protocol::core
