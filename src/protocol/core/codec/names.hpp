// The arithmetic code that names a batch: a rising list of ranks, repeats allowed, in at most 8 bytes.
#pragma once

#include <cstdint>
#include <span>

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

inline constexpr std::size_t kMaxNames = 64;    // in one frame
inline constexpr std::size_t kMostInList = 28;  // that a leader writes
inline constexpr int kListBytes = 8;

struct Names {
  std::uint64_t code = 0;
  std::uint8_t size = 0;  // in bytes
  bool operator==(const Names&) const = default;
};

struct Packed {
  Names names;
  std::size_t count = 0;  // how many of the leading ranks fitted
  int spare_bytes = 0;    // by an estimate, which rounding can make wrong
};

// As many as fit.
Packed pack_in(const Plan& plan, std::span<const Rank> ranks, int bytes);
// Uses the fewest bytes that hold all of `ranks`, or else `most_bytes` for as many as fit.
Packed pack(const Plan& plan, std::span<const Rank> ranks, int most_bytes);
// Returns how many ranks it wrote. It stops when `into` is full.
std::size_t decode_names(const Plan& plan, Names names, std::span<Rank> into);
inline std::size_t unpack(const Plan& plan, Names names, std::span<Rank> into) {
  return (plan.shared_names != nullptr ? plan.shared_names : decode_names)(plan, names, into);
}

}  // namespace kestrel::protocol::core
