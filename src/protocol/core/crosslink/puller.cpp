#include "protocol/core/crosslink/puller.hpp"

namespace kestrel::protocol::core {

void Puller::on_map(Seat seat, bool first) {
  if (first && seat == server_) end_want(false);
  passed_over_ &= ~seat_bit(seat);
  review();
}

void Puller::on_chunk(Seat seat, bool last, Range gained, std::size_t bytes) {
  busy_at_ = context_.now;
  if (gained.first < gained.end) {
    const bool goes_on = gained.first >= fresh_.first && gained.first <= fresh_.end;
    fresh_ = goes_on ? Range{fresh_.first, std::max(fresh_.end, gained.end)} : gained;
    has_gained_ = true;
    const auto count = static_cast<std::int64_t>(bytes);
    unsynced_ += link_time(count, timing_.rate);
    ahead_until_ = std::min(std::max(ahead_until_, context_.now - timing_.lease) + count * timing_.bus_byte,
                            context_.now + timing_.lease);
    review();
  }
  if (seat != server_) return;
  answered_at_ = context_.now;
  if (last) end_want(!has_gained_);
}

// A holder's map may be out of date, or its disk damaged.
void Puller::end_want(bool in_vain) {
  passed_over_ |= in_vain ? seat_bit(server_) : 0;
  server_ = kNoSeat;
  review();
}

void Puller::on_synced() {
  const Store& store = *context_.ports.store;
  const bool has_lost = std::exchange(losses_, store.losses()) != store.losses();
  if (has_lost || !store.owes_sync()) fresh_ = {};
  unsynced_ = {};
  if (has_lost || lacks_) review();
}

Nanos Puller::lead() const {
  if (!has_looked_) return {};
  return lacks_ ? std::max(ahead_until_ - context_.now, Nanos{0}) : timing_.lease;
}

// The others' batches may come first.
Nanos Puller::due() const {
  if (server_ == kNoSeat) return kNever;
  return timing_.answer + std::min(busy_at_ + 3 * timing_.chunk,
                                   answered_at_ + context_.plan.seats() * timing_.batch * timing_.chunk);
}

std::optional<Atlas::Gap> Puller::next_gap(const Standing& standing, SeatSet holders) const {
  const Store& store = *context_.ports.store;
  const Range backlog = standing.backlog;
  if (backlog.first < backlog.end) {
    const Position from = held_until(store, std::max(backlog.first, store.retained_from()));
    auto gap = atlas_.scarcest(store, context_.seat, {}, {from, std::min(from + 1, backlog.end)}, holders);
    if (gap) gap->range.end = std::min(stock_from(store, from).end, backlog.end);
    if (gap) return gap;
  }
  return atlas_.scarcest(store, context_.seat, fresh_, {0, std::min(backlog.first, backlog.end)}, holders);
}

std::optional<Puller::Want> Puller::poll(const Standing& standing) {
  if (context_.now >= due()) end_want(true);
  if (server_ != kNoSeat || !std::exchange(reviews_, false)) return std::nullopt;
  const auto gap = next_gap(standing, standing.heard & ~passed_over_);
  const bool lacked = std::exchange(lacks_, gap || (passed_over_ != 0 && next_gap(standing, standing.heard)));
  if (lacks_ != lacked)
    ahead_until_ = std::max(ahead_until_, context_.now + (lacks_ ? timing_.credit : timing_.lease));
  has_looked_ = true;
  // What waits for a sync takes memory.
  const Nanos most_unsynced = 2 * (context_.timing.disk_sync + timing_.batch * timing_.chunk);
  if (!gap || standing.failing || unsynced_ > most_unsynced) return std::nullopt;
  server_ = atlas_.fullest(gap->holders);
  answered_at_ = busy_at_ = context_.now;
  has_gained_ = false;
  return Want{server_, gap->range};
}

}  // namespace kestrel::protocol::core
