// Which disk holds what, by the last *map* that each computer has given of its own. It knows of no medium.
//
// A map is a list, as pages.hpp encodes one. That of a disk with many holes is cut short, and its next goes
// on from there. Entries travel in *chunks*, which are a refill's pages, so each can be read by itself.
//
// The atlas is only a hint. A wrong row costs time, since a disk takes entries only from chunks.
#pragma once

#include "protocol/core/log/pages.hpp"

namespace kestrel::protocol::core {

// Returns how many bytes it has written.
std::size_t write_map(const Plan& plan, Store& store, const Lister& keeper, Position from,
                      std::span<std::uint8_t> room);

class Atlas : Planned {
 public:
  // Positions that a computer's own disk lacks, and who can give them.
  struct Gap {
    Range range;
    SeatSet holders = 0;
  };

  Atlas(const Plan& plan, Arena& arena) : Planned(plan), rows_(arena.take<Row>(plan.seats())) {}

  void on_map(Seat seat, Page map);

  // Where that computer's next map begins.
  [[nodiscard]] Position next_window(Seat seat) const {
    return rows_[seat].reach < kLastPosition ? rows_[seat].reach : 0;
  }
  [[nodiscard]] Position retained_from(Seat seat) const { return rows_[seat].listing.retained_from; }
  [[nodiscard]] std::span<const Range> held_by(Seat seat) const {
    return std::span(rows_[seat].held).first(rows_[seat].count);
  }
  // Whether `own` may take that computer's entries from there on. Otherwise they would lie beyond a hole for
  // good, if a power cut took what the holder has yet to sync.
  [[nodiscard]] bool may_take(const Store& own, Seat seat, Position from) const;
  // Of those `within` that one of `holders` has: fewest copies first, and then the oldest.
  [[nodiscard]] std::optional<Gap> scarcest(const Store& own, Seat self, Range fresh, Range within,
                                            SeatSet holders) const;
  // The one that lacks least. Any other may be an old disk, with entries whose place the rest have closed.
  [[nodiscard]] Seat fullest(SeatSet seats) const;

 private:
  struct Row {
    Listing listing;
    std::array<Range, 24> held{};
    std::size_t count = 0;
    Position reach = 0;     // the map says nothing from here on
    Position firm_end = 0;  // what it holds from here on is not synced
    Position extent = 0;    // positions that it holds, or that its log brings it

    [[nodiscard]] Stock stock_from(Position from) const;
  };

  std::span<Row> rows_;  // by seat
};

}  // namespace kestrel::protocol::core
