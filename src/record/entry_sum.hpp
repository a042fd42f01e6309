// A digest of any set of the log's entries, which can be added up in any order.
#pragma once

#include <cstdint>

#include "record/saved.hpp"

namespace kestrel::record {

// If two sums differ in a single entry, the weighted difference divided by the plain one is its position.
struct EntrySum {
  std::uint64_t plain = 0;
  std::uint64_t weighted = 0;

  constexpr void add(std::uint64_t position, std::uint64_t hash) { *this += {hash, hash * position}; }
  constexpr void operator+=(const EntrySum& other) {
    plain += other.plain;
    weighted += other.weighted;
  }
  constexpr bool operator==(const EntrySum&) const = default;

  KESTREL_SAVED(plain, weighted);
};

}  // namespace kestrel::record
