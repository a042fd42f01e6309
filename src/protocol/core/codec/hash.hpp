// The hash behind digests, tags and payload masks. It resists accidents, not forgery.
#pragma once

#include <cstdint>

namespace kestrel::protocol::core {

inline constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15U;

[[gnu::always_inline]] constexpr std::uint64_t mix_inline(std::uint64_t digest, std::uint64_t word) {
  digest = (digest ^ word) * kGoldenRatio;
  digest = (digest ^ digest >> 32) * 0xD6E8FEB86659FD93U;
  return digest ^ digest >> 32;
}

// GCC takes that for a few instructions. On a 32-bit processor each copy is 70 bytes.
#ifdef __OPTIMIZE_SIZE__
[[gnu::noinline]]
#endif
constexpr std::uint64_t
mix(std::uint64_t digest, std::uint64_t word) {
  return mix_inline(digest, word);
}

template <class... Words>
constexpr std::uint64_t hash(std::uint64_t digest, Words... words) {
  ((digest = mix(digest + 1, static_cast<std::uint64_t>(words))), ...);
  return digest;
}

constexpr std::uint64_t low_bits(std::uint64_t word, int bits) {
  return bits >= 64 ? word : word & ((std::uint64_t{1} << bits) - 1);
}

// The highest number up to `limit` whose low `bits` bits are `low`.
constexpr std::int64_t latest_with(std::int64_t limit, std::uint64_t low, int bits) {
  return limit - static_cast<std::int64_t>(low_bits(static_cast<std::uint64_t>(limit) - low, bits));
}

}  // namespace kestrel::protocol::core
