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

  advance();
}

void Frontier::raise(Position position) {
  position_ = std::max(position_, position);
  advance();
}

bool Frontier::safe(Position position) const {
  const auto holds = [&](const Claims& claims) {
    return std::ranges::any_of(claims, [&](Range claim) { return covers(claim, position); });
  };
  return std::ranges::count_if(claims_, holds) > crashes_;
}

void Frontier::advance() {
  for (Position next = reach(); next > position_; next = reach()) position_ = next;
}

Position Frontier::reach() const {
  std::array<Position, kMaxSeats> ends{};
  for (std::size_t seat = 0; seat < claims_.size(); ++seat) {
    for (const Range& claim : claims_[seat]) {
      if (claim.first <= position_) ends[seat] = std::max(ends[seat], claim.end);
    }
  }
  for (int i = 0; i < crashes_; ++i) *std::ranges::max_element(ends) = 0;
  return std::ranges::max(ends);
}

}  // namespace kestrel::protocol::core
