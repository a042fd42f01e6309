// The frames that have lately passed a search. In a simulator, every computer tests the same vote, accept and
// commit for each bus. Only a build with KESTREL_KEEP_CLEARED keeps any, so firmware has no state here.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "can/bits.hpp"

namespace kestrel::can {

enum class Clearance : std::uint8_t { sturdy_if_passive = 1, unmistakable, unmistakable_if_passive };

#ifdef KESTREL_KEEP_CLEARED

// One frame's place in this thread's table, which it shares with others.
class Cleared {
 public:
  Cleared(const Frame& frame, Clearance clearance)
      : key_{std::bit_cast<std::uint64_t>(frame.data),
             header_bits(frame) << 8 | (frame.extended ? 0x80U : 0U) | static_cast<unsigned>(clearance)},
        place_(table[(key_[0] * kSpread + key_[1]) * kSpread >> (64 - kPlaceBits)]) {}

  [[nodiscard]] bool known() const { return place_[0] == key_[0] && place_[1] == key_[1]; }
  void keep() { place_ = key_; }

 private:
  using Key = std::array<std::uint64_t, 2>;
  static constexpr int kPlaceBits = 10;
  static constexpr std::uint64_t kSpread = 0x9E3779B97F4A7C15;
  static inline constinit thread_local std::array<Key, 1U << kPlaceBits> table{};

  Key key_;
  Key& place_;
};

#else

struct Cleared {
  Cleared(const Frame& /*frame*/, Clearance /*clearance*/) {}
  [[nodiscard]] static bool known() { return false; }
  static void keep() {}
};

#endif

}  // namespace kestrel::can
