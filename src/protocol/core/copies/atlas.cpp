#include "protocol/core/copies/atlas.hpp"

namespace kestrel::protocol::core {

std::size_t write_map(const Plan& plan, Store& store, const Lister& keeper, Position from,
                      std::span<std::uint8_t> room) {
  return write_page(plan, store, keeper, 0, {.query = Query::holdings, .from = from}, room);
}

void Atlas::on_map(Seat seat, Page map) {
  Row& row = rows_[seat] = {.listing = {}, .reach = map.from};
  std::array<Position, kMaxComputers> away_from{};
  map.read(row.listing, std::span(away_from).first(plan_.seats()));
  const Position live_from = std::min(row.listing.live_from, kLastPosition);
  row.extent = kLastPosition - live_from;
  Range range;
  for (Inventory::Copy copy{}; map.read(range, copy); row.reach = range.end) {
    if (copy % Inventory::closed == Inventory::none) continue;
    if (row.count == 0 || row.held[row.count - 1].end != range.first) {
      if (row.count == row.held.size()) return;
      row.held[row.count++].first = range.first;
    }
    row.held[row.count - 1].end = range.end;
    row.firm_end = copy % Inventory::closed == Inventory::synced ? range.end : range.first;
    row.extent += std::min(range.end, live_from) - std::min(range.first, live_from);
  }
}

Stock Atlas::Row::stock_from(Position from) const {
  for (const Range& range : std::span(held).first(count)) {
    if (from < range.end) return from < range.first ? Stock{false, range.first} : Stock{true, range.end};
  }
  return {false, kLastPosition};
}

bool Atlas::may_take(const Store& own, Seat seat, Position from) const {
  return from <= std::max(rows_[seat].firm_end, own.retained_from()) ||
         own.held_from(from - 1).value_or(Range{from}).first < from;
}

// A computer that is away is taken to have kept what it had. Maps are of different ages, so a member counts
// as a holder of all that is newer than its own.
std::optional<Atlas::Gap> Atlas::scarcest(const Store& own, Seat self, Range fresh, Range within,
                                          SeatSet holders) const {
  std::optional<Gap> best;
  int fewest = plan_.seats();
  const Position last = std::min(within.end, kLastPosition);
  for (Position from = within.first; from < last;) {
    const Stock stock =
        from >= fresh.first && from < fresh.end ? Stock{true, fresh.end} : stock_from(own, from);
    Gap gap{{from, std::min(stock.end, last)}};
    int copies = 0;
    for (Seat seat = 0; !stock.held && seat < plan_.seats(); ++seat) {
      if (seat == self) continue;
      const Stock theirs = rows_[seat].stock_from(from);
      const bool gives = (holders & seat_bit(seat)) != 0;
      gap.range.end = std::min(gap.range.end, theirs.end);
      gap.holders |= gives && theirs.held && may_take(own, seat, from) ? seat_bit(seat) : 0;
      copies += theirs.held || (gives && from >= rows_[seat].listing.live_from) ? 1 : 0;
    }
    if (gap.holders != 0 && copies < fewest) {
      best = gap;
      fewest = copies;
    }
    from = gap.range.end;
  }
  return best;
}

Seat Atlas::fullest(SeatSet seats) const {
  auto best = static_cast<Seat>(std::countr_zero(seats));
  for_each_node(seats, [&](Seat seat) { best = rows_[seat].extent > rows_[best].extent ? seat : best; });
  return best;
}

}  // namespace kestrel::protocol::core
