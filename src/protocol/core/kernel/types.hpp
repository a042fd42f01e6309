// The numbers that the kernel reasons with. All have full width: shortening them is the codec's business.
#pragma once

#include <compare>
#include <cstdint>

namespace kestrel::protocol::core {

using Seat = std::uint8_t;      // a computer's place among the computers
using SeatSet = std::uint16_t;  // bit i is seat i
using Era = std::uint32_t;      // one life of the whole group, counted from 1
inline constexpr int kEraBits = 24;
inline constexpr Era kLastEra = Era{1} << 23;
using RoundNo = std::uint64_t;  // counted from 1 in each era
using Ballot = std::uint32_t;   // counted from 0 in each round
using Nonce = std::uint32_t;    // tells one request of a node from all its earlier ones

inline constexpr Seat kNoSeat = 0xFF;
inline constexpr int kMaxSeats = 9;

constexpr SeatSet seat_bit(Seat seat) { return static_cast<SeatSet>(1U << seat); }
constexpr int majority_of(int seats) { return seats / 2 + 1; }
constexpr Seat founder_of(Era era, int seats) { return static_cast<Seat>((era - 1) % seats); }

struct RoundId {
  Era era = 0;
  RoundNo round = 0;
  auto operator<=>(const RoundId&) const = default;
};

// What a round decides. The kernel only compares values.
struct Value {
  std::uint64_t names = 0;     // which messages and view changes
  std::uint32_t contents = 0;  // a hash of their payloads
  bool operator==(const Value&) const = default;
};

struct Proposal {
  Ballot ballot = 0;
  Value value;
  bool operator==(const Proposal&) const = default;
};

}  // namespace kestrel::protocol::core
