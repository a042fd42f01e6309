// How the core holds an FD frame in a can::Frame. It *folds* it: the eight data bytes become a hash of the
// identifier and the whole payload, which is passed beside it. So every digest, print and comparison covers
// every byte, on either kind of bus.
//
// The payload's first four bytes are its *seal*, and go into the low half of the fold unhashed. A sender can
// choose them so that this half is a small number. That is then a check of the whole frame.
//
// Only data, the parts of parcels and vouches are FD frames. A vouch has eight bytes, and is not folded.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

inline constexpr int kSealBytes = 4;

// The bytes of an FD frame, or else nothing. It takes no room in firmware for a classic bus.
class Payload {
 public:
  constexpr Payload() = default;
  constexpr Payload(const std::uint8_t* bytes) : bytes_(bytes) {}  // NOLINT(google-explicit-constructor)

  [[nodiscard]] constexpr const std::uint8_t* data() const { return bytes_; }
  constexpr explicit operator bool() const { return data() != nullptr; }
  [[nodiscard]] constexpr ByteSpan of(const can::Frame& frame) const {
    return {data(), can::kFdSizes[frame.dlc]};
  }

 private:
  struct Absent {
    constexpr Absent(const std::uint8_t* /*bytes*/) {}                  // NOLINT(google-explicit-constructor)
    constexpr operator const std::uint8_t*() const { return nullptr; }  // NOLINT(google-explicit-constructor)
  };

  [[no_unique_address]] std::conditional_t<can::kWithFd, const std::uint8_t*, Absent> bytes_{nullptr};
};

inline can::Frame folded(can::Frame frame, Payload payload) {
  const ByteSpan bytes = payload.of(frame);
  const ByteSpan seal = bytes.first(std::min<std::size_t>(kSealBytes, bytes.size()));
  const std::uint64_t header = hash(0, std::uint64_t{frame.arbitration_key()} << 8 | frame.dlc);
  frame.data =
      std::bit_cast<can::Bytes>(hash_bytes(header, bytes.subspan(seal.size())) ^ can::first_word(seal));
  return frame;
}

// Masks `bytes`, and zeros after them, until `into` is full. Doing that again takes the mask off.
inline void mask_bytes(std::uint64_t key, ByteSpan bytes, std::span<std::uint8_t> into) {
  for (std::size_t at = 0; at < into.size(); at += sizeof key) {
    const std::uint64_t word = can::first_word(bytes.subspan(std::min(at, bytes.size()))) ^ mix(key, at);
    if (into.size() - at >= sizeof word) {
      std::memcpy(&into[at], &word, sizeof word);
    } else {
      for (std::size_t i = at; i < into.size(); ++i)
        into[i] = static_cast<std::uint8_t>(word >> 8 * (i - at));
    }
  }
}

}  // namespace kestrel::protocol::core
