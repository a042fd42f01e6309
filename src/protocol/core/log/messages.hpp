// What the log's frames and parcels say. Each states a fact about full-width positions under a checksum, so
// one that is heard again, or late, is still true.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/log/parcel.hpp"

namespace kestrel::protocol::core {

inline constexpr Position kEndOfLog = ~Position{0};

constexpr bool covers(Range range, Position position) {
  return range.first <= position && position < range.end;
}

// About how many positions the streams fill in that time.
std::size_t positions_in(const Plan& plan, Nanos time);
// How far behind the tip a sender may still be waiting for `accept`.
std::size_t awaited_positions(const Plan& plan);
// How far behind the tip a member's deliveries may fall.
std::size_t gap_capacity(const Plan& plan);
// No computer fills a gap that began more than so many of those ago, which is a second of positions.
inline constexpr Position kOldestGap = 10;

// For how long after an era's start the computers tell how far their logs of the last one go.
constexpr Nanos inquest_time(const Timing& timing) { return timing.gather + 3 * timing.sync_period; }

// "My disk has synced this range."
struct Announcement {
  static constexpr std::uint16_t kMostAtOnce = 3;  // of one disk's ranges
  static constexpr int kEndBits = 12;
  static constexpr Position kReach = Position{1} << (kEndBits - 1);  // from a receiver's tip

  Range range;
  bool hurried = false;  // the next comes after half a sync period
  bool mending = false;  // some entry is short of copies, and later ones may have theirs
  bool failing = false;  // its disk can sync no more, for now

  // The range's start may be raised. Only a reader whose `tip` is within kReach of its end can make it out.
  [[nodiscard]] can::Frame frame(const Plan& plan, Seat seat, const Tip& tip) const;
  static std::optional<Announcement> read(const Plan& plan, Seat seat, const Tip& tip,
                                          const can::Frame& frame);
};

enum class Query : std::uint8_t {
  entries,   // `count` of them, from a position. A Survey asks for none.
  outcomes,  // the client's own entries from a position, up to the first view without it
  latest,    // each stream's last entry, from a stream's number
  inventory  // never asked for
};

struct Request {
  Position from = 0;
  Query query = Query::entries;
  NodeId client = 0;
  Seat server = 0;
  std::uint8_t count = 0;  // for `outcomes`, 0 or kPlacesOnly

  static constexpr std::uint8_t kPlacesOnly = 1;  // the client knows its messages' bytes to be in the log

  // `kind` is catch_up or fetch.
  [[nodiscard]] can::Frame frame(const Plan& plan, Kind kind) const;
  static Request read(const Header& header, const can::Frame& frame);
  bool operator==(const Request&) const = default;
};

// The answer to a Survey, about the positions from the page's `from` on. A stretch may be empty.
struct Holding {
  Position synced_to = 0;  // a crash would leave them
  Position vacant_to = 0;  // the disk lacks them, and its computer has left their era
  std::uint16_t life = 0;  // differs after a restart
};

// An answer, or part of a refill. A long message takes the room of an entry for each of its parts, and its
// bytes stay in the parcel or the store that the page was read from.
struct Page {
  static constexpr std::size_t kMostEntries = 48;
  static constexpr std::size_t kMostRecent = 24;     // in one that holds up slow data
  static constexpr std::size_t kMostScattered = 16;  // for queries other than `entries`

  Query query = Query::entries;
  NodeId client = 0;  // of `outcomes`, or with a `holding`
  Position from = 0;
  // Where to ask next. If the server lacks `from`: for `entries` the next that it holds, and otherwise
  // `from`.
  Position next = 0;
  Range synced;              // for `outcomes`
  bool places_only = false;  // its messages have no bytes
  std::optional<Holding> holding{};
  std::size_t count = 0;
  std::array<Entry, kMostEntries> entries{};
  std::array<Position, kMostScattered> positions{};

  [[nodiscard]] std::span<const Entry> held() const { return std::span(entries).first(count); }
  void add(Position position, const Entry& entry) {
    positions[count] = position;
    entries[count++] = entry;
  }
  [[nodiscard]] bool answers(const Request& request) const;
  [[nodiscard]] BitWriter write(const Plan& plan) const;
  static std::optional<Page> read(const Plan& plan, BitReader from);
};

// "Within this window my disk holds these ranges and nothing else."
struct Inventory {
  static constexpr std::size_t kMostRanges = 24;
  static constexpr std::size_t kMostRecent = 3;                   // in one that holds up slow data
  static constexpr SeatSet kEverySeat = seat_bit(kMaxSeats) - 1;  // is asked by one that has just started
  static constexpr std::size_t kMostDigests = 2;

  // Of rounds in an Escrow. 0 is none.
  struct Digests {
    std::array<Digest, kMostDigests> voted{};   // its sender has skipped them, and keeps their entries
    std::array<Digest, kMostDigests> agreed{};  // of those that others have named
  };

  Range window;
  std::uint64_t missing = 0;  // positions below its tip that the disk lacks, those that eras skipped included
  SeatSet asks = 0;           // for these computers' inventories
  std::size_t count = 0;
  std::array<Range, kMostRanges> ranges{};  // falling
  bool cut_short = false;                   // it holds more below the window; only its sender knows
  Digests digests{};

  [[nodiscard]] BitWriter write() const;
  static std::optional<Inventory> read(BitReader from);
};

// A computer's own disk, which answers it without the bus.
class PageSource {
 public:
  [[nodiscard]] virtual Page answer(const Request& request) = 0;

 protected:
  ~PageSource() = default;
};

}  // namespace kestrel::protocol::core
