#include "protocol/core/log/needs.hpp"

namespace kestrel::protocol::core {

void Needs::add(const Need& need) {
  Need* place = std::ranges::find_if(needs_, [&](const Need& other) { return other.copies > need.copies; });
  overflows_ |= needs_.full();
  if (needs_.full() && place == needs_.end()) return;
  if (needs_.full()) needs_.erase(needs_.end() - 1);
  needs_.insert(place, need);
}

void Needs::add_rest(Need need) {
  for (const Position end = need.range.end; need.range.first < end;) {
    Range listed{end, end};
    for (const Need& other : needs_) {
      if (other.range.end > need.range.first && other.range.first < listed.first) listed = other.range;
    }
    need.range.end = listed.first;
    if (need.range.first < need.range.end) add(need);
    need.range.first = listed.end;
  }
}

void Needs::split_at(Position position) {
  Need* need = std::ranges::find_if(
      needs_, [&](const Need& one) { return one.range.first < position && position < one.range.end; });
  if (need == needs_.end() || needs_.full()) return;
  Need before = *need;
  before.range.end = need->range.first = position;
  needs_.insert(need, before);
}

Position Needs::count_below(Position end) const {
  Position count = 0;
  for (const Need& need : needs_)
    count += std::clamp(end, need.range.first, need.range.end) - need.range.first;
  return count;
}

// Their disks may be gone.
void Needs::on_left(SeatSet left, SeatSet seats) {
  for (Need& need : needs_) {
    const int gone = std::popcount<SeatSet>(need.holders & ~need.uncounted & left);
    need.uncounted |= need.holders & left;
    need.copies = static_cast<std::uint8_t>(std::max(need.copies - gone, 0));
    need.rescues |= gone > 0 && need.copies <= plan_.crashes && std::popcount(seats) > plan_.crashes;
  }
}

void Needs::on_blank(SeatSet blanks, SeatSet seats) {
  on_left(blanks, seats | blanks);
  needs_.erase_if([&](Need& need) {
    need.holders &= ~blanks;
    need.lackers |= blanks;
    need.losers |= blanks;
    need.lost = true;
    return need.holders == 0;
  });
}

int Needs::fewest_among(SeatSet seats) const {
  int fewest = std::popcount(seats);
  for (const Need& need : needs_) fewest = std::min(fewest, std::popcount<SeatSet>(need.holders & seats));
  return fewest;
}

std::span<const Need> Needs::scarcest() const {
  return {needs_.begin(),
          std::ranges::find_if(needs_, [&](const Need& need) { return need.holders != first().holders; })};
}

}  // namespace kestrel::protocol::core
