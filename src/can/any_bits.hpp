// A classic or FD frame as bits on the wire, and how long those take. bits.hpp has the classic format, and
// fd_parser.hpp the other.
#pragma once

#include <algorithm>
#include <bitset>

#include "can/any_frame.hpp"
#include "can/bits.hpp"

namespace kestrel::can {

inline constexpr int kMaxFdFrameBits = 733;

struct AnyBits {
  std::bitset<kMaxFdFrameBits> levels;
  int size = 0;
};

// Which of a frame's wire bits are fast. `ratio` is the data bit rate over the nominal one, so a nominal bit
// time has that many *ticks*. The data phase is rounded up to whole bit times.
struct Shape {
  int bits = 0;        // start of frame to the last end-of-frame bit
  int first_fast = 0;  // the bit after BRS
  int fast_bits = 0;

  [[nodiscard]] constexpr bool is_fast(int bit) const {
    return bit >= first_fast && bit < first_fast + fast_bits;
  }
  // The nominal bit time, from the start of frame, in which that bit lies. It may be past the frame.
  [[nodiscard]] constexpr int bit_time_of(int bit, int ratio) const {
    if (fast_bits == 0 || bit < first_fast) return bit;
    if (is_fast(bit)) return first_fast + (bit - first_fast) / ratio;
    return bit - fast_bits + (fast_bits + ratio - 1) / ratio;
  }
  // For a fast bit, its tick within that.
  [[nodiscard]] constexpr int tick_of(int bit, int ratio) const { return (bit - first_fast) % ratio; }
  [[nodiscard]] constexpr int bit_times(int ratio) const { return bit_time_of(bits, ratio); }
};

// Start of frame to the last end-of-frame bit, stuffed and acknowledged.
AnyBits encode(FrameView frame);
// As sampled once in each nominal bit time, at its last tick.
Waveform sampled_waveform(FrameView frame, int ratio);
Shape fd_shape(FrameView frame);
// Much quicker than encoding it.
inline Shape shape_of(FrameView frame) {
  return frame.fd() ? fd_shape(frame) : Shape{wire_length(frame.head())};
}

}  // namespace kestrel::can
