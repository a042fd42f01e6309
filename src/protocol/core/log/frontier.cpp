#include "protocol/core/log/frontier.hpp"

namespace kestrel::protocol::core {

void Frontier::on_synced(Seat seat, Range range) {
  Claims& claims = claims_[seat];
  for (Range& claim : claims) {
    if (claim.first > range.end || claim.end < range.first) continue;
    range = {std::min(range.first, claim.first), std::max(range.end, claim.end)};
    claim = {};
  }
  *std::ranges::min_element(claims, {}, &Range::end) = range;

  for (Position was = kEndOfLog; was != position_;) {
    was = position_;
    raise(reach(position_));
  }
  // A hole that the refill has not closed by now may be there for good, and must not stop every later accept.
  const Position newest = reach(kEndOfLog);
  if (newest > position_) stuck_since_ = std::min(stuck_since_, context_.now);
  if (context_.now - stuck_since_ > 2 * context_.timing.sync_period) raise(newest);
}

void Frontier::raise(Position position) {
  if (position <= position_) return;
  position_ = position;
  stuck_since_ = kNever;
}

Position Frontier::reach(Position from) const {
  std::array<Position, kMaxSeats> ends{};
  for (std::size_t seat = 0; seat < claims_.size(); ++seat) {
    for (const Range& claim : claims_[seat]) {
      if (claim.first <= from) ends[seat] = std::max(ends[seat], claim.end);
    }
  }
  for (int i = 0; i < context_.plan.crashes; ++i) *std::ranges::max_element(ends) = 0;
  return std::ranges::max(ends);
}

}  // namespace kestrel::protocol::core
