// Where XTCE finds a message's signals. It numbers bits from the top of the first byte.
#pragma once

#include <map>

#include "vehicle/vehicle.hpp"

namespace kestrel::ground {

// Its bits are not consecutive in that numbering, and are no whole bytes either. The standard leaves such a
// layout open. It is written as Yamcs reads it, which is as a DBC file has it.
bool straddles(const vehicle::Signal& signal);
// It is little-endian, and has more than one byte's bits.
bool is_swapped(const vehicle::Signal& signal);

struct Place {
  const vehicle::Signal* signal = nullptr;  // null for bits that only fill a gap
  int first_bit = 0;
  int bits = 0;
  bool in_sequence = true;  // it follows the one before, which is all that some readers can do
};

// The places in sequence come first, and cover the whole message. The others are of signals that straddle,
// overlap another or, with `conditional`, have a multiplexer. Those follow their multiplexers.
std::vector<Place> lay_out(std::span<const vehicle::Signal* const> signals, int bytes, bool conditional);

// Likewise, but fixed bits come first if Yamcs would write them in the byte order of the argument before.
std::vector<Place> lay_out_command(std::span<const vehicle::Signal* const> arguments, int bytes);

// One setting of a stream's multiplexers.
struct Case {
  std::string suffix;                             // their labels or values
  std::vector<std::uint8_t> data;                 // with the other signals' initial values
  std::vector<const vehicle::Signal*> arguments;  // those others
};
inline constexpr std::size_t kMostCases = 256;
// One for each value that selects a signal or has a label. None if there are too many.
std::vector<Case> cases_of(const vehicle::Stream& stream);

}  // namespace kestrel::ground
