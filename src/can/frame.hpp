// A classic CAN frame as software sees it.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <type_traits>

namespace kestrel::can {

using Bytes = std::array<std::uint8_t, 8>;

// At most the first eight of `bytes`, the first lowest. Bytes that are stored one by one and then loaded
// together would stall the processor.
constexpr std::uint64_t first_word(std::span<const std::uint8_t> bytes) {
  std::uint64_t word = 0;
  if (bytes.size() >= sizeof word && !std::is_constant_evaluated()) {
    __builtin_memcpy(&word, bytes.data(), sizeof word);
    return word;
  }
  for (std::size_t i = bytes.size(); i-- > 0;) word = word << 8 | bytes[i];
  return word;
}
// Likewise, and then zeros.
constexpr Bytes first_eight(std::span<const std::uint8_t> bytes) {
  return std::bit_cast<Bytes>(first_word(bytes));
}

inline constexpr std::uint32_t kBaseIdCount = 2032;  // the first seven bits must not all be ones
inline constexpr int kExtensionBits = 18;

struct Frame {
  std::uint32_t id = 0;  // 11 bits, or 29 if extended
  bool extended = false;
  bool remote = false;
  std::uint8_t dlc = 0;
  alignas(4) Bytes data{};  // zero past size(). Aligned, a frame is copied in whole words.

  [[nodiscard]] constexpr int size() const { return remote ? 0 : (dlc > 8 ? 8 : dlc); }
  // The first 11 identifier bits on the wire.
  [[nodiscard]] constexpr std::uint32_t base_id() const { return extended ? id >> kExtensionBits : id; }
  // The arbitration field as a number: the lower one wins the bus.
  [[nodiscard]] constexpr std::uint32_t arbitration_key() const {
    const std::uint32_t rtr = remote ? 1U : 0U;
    if (!extended) return id << 21 | rtr << 20;
    return base_id() << 21 | 3U << 19 | (id & 0x3FFFFU) << 1 | rtr;
  }
  // The default would call memcmp for the data.
  constexpr bool operator==(const Frame& other) const {
    return id == other.id && extended == other.extended && remote == other.remote && dlc == other.dlc &&
           std::bit_cast<std::uint64_t>(data) == std::bit_cast<std::uint64_t>(other.data);
  }
};

// Bit times for a frame and its intermission, without stuffing and with the most there can be.
constexpr int unstuffed_bits(int size, bool extended = false) { return (extended ? 67 : 47) + 8 * size; }
constexpr int worst_bits(int size, bool extended = false) { return (extended ? 80 : 55) + 10 * size; }
// The mean over random identifiers and payloads.
constexpr double mean_bits(int size, bool extended = false) { return (extended ? 69.6 : 48.6) + 8.2 * size; }

}  // namespace kestrel::can
