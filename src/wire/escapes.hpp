// Corruption that passes CRC-15, found by giving every pair of flipped bits to a receiver's decoder.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "can/bits.hpp"

namespace kestrel::wire {

using Flips = std::array<int, 2>;  // wire bits, counted from start of frame

struct Escape {
  Flips flips{};
  can::Frame accepted;
};

// What a receiver accepts if it sees `sent` with these bits inverted, and the sender is error-active.
std::optional<can::Frame> accepted_despite(const can::WireBits& sent, Flips flips);

// Every pair that makes such a receiver accept some other frame.
std::vector<Escape> escapes(const can::Frame& frame);

}  // namespace kestrel::wire
