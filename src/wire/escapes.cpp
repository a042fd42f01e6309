#include "wire/escapes.hpp"

#include "wire/decoder.hpp"

namespace kestrel::wire {

std::optional<can::Frame> accepted_despite(const can::WireBits& sent, Flips flips) {
  const auto flipped = [&](int bit) { return bit == flips[0] || bit == flips[1]; };
  const auto seen = [&](int bit) { return sent.levels[bit] != flipped(bit); };
  const int last_start_of_tail = sent.size - can::kTailBits;

  int bit = 0;
  while (seen(bit)) ++bit;
  Decoder decoder;
  while (!decoder.done()) {
    if (bit == last_start_of_tail || !decoder.push(seen(bit++))) return std::nullopt;
  }
  // An acknowledgement on a recessive bit is an error to the sender, whose flag rejects the frame.
  const int ack_slot = bit + 1;
  if (!decoder.crc_matches() || !seen(bit) || sent.levels[ack_slot]) return std::nullopt;
  // A receiver ignores the last bit. The true ACK slot is recessive if all receivers were misled alike.
  for (int at = ack_slot + 1; at < bit + can::kTailBits - 1; ++at) {
    const bool unacknowledged = at == last_start_of_tail + 1 && at == bit + can::kTailBits - 2;
    if (!seen(at) && !unacknowledged) return std::nullopt;
  }
  return decoder.frame();
}

std::vector<Escape> escapes(const can::Frame& frame) {
  const can::WireBits sent = can::encode(frame);
  std::vector<Escape> found;
  for (int first = 0; first < sent.size; ++first) {
    for (int second = first + 1; second < sent.size; ++second) {
      const auto accepted = accepted_despite(sent, {first, second});
      if (accepted && *accepted != frame) found.push_back({{first, second}, *accepted});
    }
  }
  return found;
}

}  // namespace kestrel::wire
