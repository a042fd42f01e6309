// Any of a vehicle's streams. Freestanding.
#pragma once

#include <array>
#include <initializer_list>

#include "can/units.hpp"

namespace kestrel::node {

class StreamSet {
 public:
  constexpr StreamSet() = default;
  constexpr StreamSet(std::initializer_list<StreamId> streams) {
    for (const StreamId stream : streams) add(stream);
  }

  // A number that no stream can have is ignored.
  constexpr void add(StreamId stream) {
    if (stream < kMaxStreams) bits_[stream / 8] |= 1U << stream % 8;
  }
  [[nodiscard]] constexpr bool has(StreamId stream) const {
    return stream < kMaxStreams && (bits_[stream / 8] >> stream % 8 & 1) != 0;
  }

 private:
  std::array<std::uint8_t, (kMaxStreams + 7) / 8> bits_{};
};

}  // namespace kestrel::node
