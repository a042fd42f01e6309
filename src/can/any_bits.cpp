#include "can/any_bits.hpp"

#include <bit>

#include "can/fd_parser.hpp"

namespace kestrel::can {
namespace {

// Counts dynamic stuff bits, many bits at a time.
struct Stuffing {
  std::uint64_t recent = 0;  // bits, newest lowest
  int count = 0;

  // At most 56 bits. A stuff bit takes the place of the bit before it, which can be part of no later run.
  void add(std::uint64_t bits, int size) {
    recent = recent << size | bits;
    const std::uint64_t added = (std::uint64_t{1} << size) - 1;
    for (std::uint64_t ends = 0; (ends = runs_of_five(recent) & added) != 0; ++count)
      recent ^= std::bit_floor(ends);
  }
};

// The first of eight bytes is the highest.
std::uint64_t big_endian(const std::uint8_t* bytes) { return __builtin_bswap64(first_word({bytes, 8})); }

}  // namespace

AnyBits encode(FrameView frame) {
  AnyBits bits;
  if (!frame.fd()) {
    const WireBits classic = encode(frame.head());
    for (; bits.size < classic.size; ++bits.size) bits.levels[bits.size] = classic.levels[bits.size];
    return bits;
  }
  for (auto parser = FdParser::started(); parser.field() <= FdParser::Field::crc; ++bits.size) {
    bits.levels[bits.size] = parser.next_bit_of(frame);
    parser.push(bits.levels[bits.size]);
  }
  for (int i = 0; i < kTailBits; ++i) bits.levels[bits.size++] = i != 1;
  return bits;
}

Waveform sampled_waveform(FrameView frame, int ratio) {
  if (!frame.fd()) return waveform(frame.head());
  const AnyBits bits = encode(frame);
  const Shape shape = fd_shape(frame);
  Waveform wave;
  for (int bit = 0; bit < bits.size && shape.bit_time_of(bit, ratio) < Waveform::kBits; ++bit) {
    const bool sampled = !shape.is_fast(bit) || shape.tick_of(bit, ratio) == ratio - 1;
    if (sampled && !bits.levels[bit]) wave.set_dominant(shape.bit_time_of(bit, ratio));
  }
  return wave;
}

// No CRC is needed, since its stuff bits are fixed.
Shape fd_shape(FrameView frame) {
  const int before_fdf = frame.extended ? 33 : 14;
  Stuffing header{.recent = 0b10101};
  header.add(frame.arbitration_key() >> (33 - before_fdf), before_fdf);

  // FDF, res, BRS, ESI and the length code make one byte.
  const int size = frame.size();
  const unsigned control = 0x80U | (frame.brs() ? 0x20U : 0U) | (frame.esi() ? 0x10U : 0U) | frame.dlc;
  Stuffing body;
  body.add(control, 8);
  int done = 0;
  for (; done + 8 <= size; done += 7) body.add(big_endian(frame.data + done) >> 8, 56);
  if (const int rest = 8 * (size - done); rest > 0) {
    const int from = std::max(size - 8, 0);
    body.add(big_endian(frame.data + from) << 8 * (done - from) >> (64 - rest), rest);
  }
  const unsigned last = size == 0 ? control : frame.data[size - 1];
  body.count -= static_cast<int>((body.recent ^ last) & 1U);  // none follows the last bit

  const int first_fast = before_fdf + header.count + 3;
  const int data_phase = 5 + 8 * size + body.count + (size <= 16 ? 27 : 32) + 1;
  return {first_fast + data_phase + kTailBits - 1, first_fast, frame.brs() ? data_phase : 0};
}

}  // namespace kestrel::can
