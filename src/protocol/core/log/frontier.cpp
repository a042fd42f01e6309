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
  if (position <= position_) return;
  position_ = position;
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
  std::array<Position, kMaxSeats> ends;
  auto* last = ends.begin();
  for (const Claims& claims : claims_) {
    // No two of one seat's claims touch.
    const auto* claim = std::ranges::find_if(claims, [&](Range range) { return covers(range, position_); });
    if (claim != claims.end()) *last++ = claim->end;
  }
  if (last - ends.begin() <= crashes_) return position_;
  for (int i = 0; i < crashes_; ++i) *std::max_element(ends.begin(), last) = 0;
  return *std::max_element(ends.begin(), last);
}

}  // namespace kestrel::protocol::core
