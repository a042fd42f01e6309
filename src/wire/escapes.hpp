// Corruption that passes CRC-15, found by giving every pair of flipped bits to a receiver's decoder.
#pragma once

#include <array>
#include <vector>

#include "can/bits.hpp"

namespace kestrel::wire {

using Flips = std::array<int, 2>;  // wire bits, counted from start of frame

struct Escape {
  Flips flips{};
  can::Frame accepted;
};

// Every pair of bits that, seen inverted, makes a receiver accept another frame from an error-active sender.
std::vector<Escape> escapes(const can::Frame& frame);
// Those that may do so from an error-passive one: with or without a true acknowledgement, and whether or not
// the second flip silences the sender. The first is among so many `first_bits`.
std::vector<Escape> passive_escapes(const can::Frame& frame, int first_bits = can::kMaxFrameBits);

}  // namespace kestrel::wire
