// Counters for the rare paths, so that a test can prove it reached them.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace kestrel::protocol {

enum class Mark : std::uint8_t {
  founding,  // a computer follows a new era
  carry,     // a computer carries a stuck group's log on
  stall,     // a node gives up a log that nobody vouches for
  mismatch,  // a node finds that its log differs from the vouched one
  removal,   // a member delivers a view without itself; in CANELy, without any node
  rejoin,    // a node is admitted
  snapshot,  // a computer sends its state to those who would join
  refill,    // a disk takes a page from another
  relay,     // CANELy: a node diffuses another's message
};

inline constexpr auto kMarkNames = std::to_array<std::string_view>(
    {"founding", "carry", "stall", "mismatch", "removal", "rejoin", "snapshot", "refill", "relay"});

struct Marks {
  std::array<std::uint32_t, kMarkNames.size()> counts{};
  void hit(Mark mark) { ++counts[static_cast<std::size_t>(mark)]; }
};

}  // namespace kestrel::protocol
