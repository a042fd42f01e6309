// How much the frames of a bus hold, and how long they take. The core, its layout, the analysis and the
// checker all count with this.
#pragma once

#include "can/any_frame.hpp"

namespace kestrel::can {

// KESTREL_CAN_FD lets firmware send and receive CAN FD frames. It is off because that code takes flash which
// a classic vehicle has no use for. Turn it on if the vehicle has a `data_bitrate`. See
// journal/fd-in-the-core.md.
#if defined(KESTREL_FIRMWARE) && !defined(KESTREL_CAN_FD)
inline constexpr bool kWithFd = false;
#else
inline constexpr bool kWithFd = true;
#endif

struct Framing {
  std::uint8_t ratio = 0;  // of the data bit rate to the nominal one, or 0 on a classic bus
  std::uint8_t max_bytes = 8;

  [[nodiscard, gnu::always_inline]] constexpr bool fd() const { return kWithFd && ratio != 0; }

  // Nominal bit times for the shortest frame that holds `size` bytes, and its intermission: without the stuff
  // bits that depend on its contents, with the most there can be, and on average.
  [[nodiscard]] constexpr int least_bits(int size, bool extended = false) const {
    if (!fd()) return unstuffed_bits(size, extended);
    return header(extended) + kTail + rounded(stuffable(size) + fixed(size));
  }
  [[nodiscard]] constexpr int worst_bits(int size, bool extended = false) const {
    if (!fd()) return can::worst_bits(size, extended);
    return header(extended) * 5 / 4 - 1 + kTail + rounded(stuffable(size) * 5 / 4 + fixed(size));
  }
  [[nodiscard]] constexpr double mean_bits(int size, bool extended = false) const {
    if (!fd()) return can::mean_bits(size, extended);
    // The data phase is rounded up, so its stuff bits are counted by their odds: one in three, for ten bits.
    const int chances = (stuffable(size) + 5) / 10;
    double sum = 0;
    double all = 0;
    double odds = 1;
    for (int stuffed = 0; stuffed <= chances; ++stuffed) {
      sum += odds * rounded(stuffable(size) + stuffed + fixed(size));
      all += odds;
      odds *= (chances - stuffed) / (2.0 * (stuffed + 1));
    }
    return header(extended) * (1 + kStuffRate) + kTail + sum / all;
  }
  // No frame of the bus outlasts this, classic ones included.
  [[nodiscard]] constexpr int longest_bits() const {
    return std::max(worst_bits(max_bytes, true), can::worst_bits(8, true));
  }

  // A message as plain frames, all full but the last: how many, and their mean bit times.
  [[nodiscard]] constexpr int frames_for(int size) const { return std::max(size - 1, 0) / max_bytes + 1; }
  [[nodiscard]] constexpr double mean_message_bits(int size, bool extended = false) const {
    const int full = frames_for(size) - 1;
    return full * mean_bits(max_bytes, extended) + mean_bits(size - max_bytes * full, extended);
  }

  bool operator==(const Framing&) const = default;

 private:
  static constexpr int kTail = 12;  // from the ACK on
  static constexpr double kStuffRate = 1.0 / 30;

  // Up to the switch of rates.
  static constexpr int header(bool extended) { return extended ? 36 : 17; }
  // ESI, the length code and the payload.
  static constexpr int stuffable(int size) { return 5 + 8 * kFdSizes[fd_length_code(size)]; }
  // The stuff count, the CRC and its delimiter.
  static constexpr int fixed(int size) { return size <= 16 ? 28 : 33; }
  [[nodiscard]] constexpr int rounded(int fast_bits) const { return (fast_bits + ratio - 1) / ratio; }
};

}  // namespace kestrel::can
