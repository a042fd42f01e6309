#include "wire/escapes.hpp"

#include <algorithm>
#include <optional>

#include "wire/decoder.hpp"

namespace kestrel::wire {

namespace {

// `decoder` has read the bits before `bit`.
std::optional<can::Frame> read_on(const can::WireBits& sent, Flips flips, Decoder decoder, int bit) {
  const auto seen = [&](int at) { return sent.levels[at] != (at == flips[0] || at == flips[1]); };
  const int last_start_of_tail = sent.size - can::kTailBits;

  if (bit == 0) {
    while (seen(bit)) ++bit;
  }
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

enum class Second : std::uint8_t { receivers_only, sender_only, both };

// The receiver's own acknowledgement silences the sender, so only the CRC's delimiter need look right.
std::optional<can::Frame> read_passive(const can::WireBits& sent, Flips flips, Second second, bool acked) {
  const int tail = sent.size - can::kTailBits;
  const auto seen = [&](int at) {
    if (second != Second::receivers_only && at > flips[1]) return true;
    const bool level = at < tail ? sent.levels[at] : !(acked && at == tail + 1);
    return level != (at == flips[0] || (at == flips[1] && second != Second::sender_only));
  };
  int bit = 0;
  while (bit < tail && seen(bit)) ++bit;
  Decoder decoder;
  while (!decoder.done()) {
    if (!decoder.push(seen(bit++))) return std::nullopt;
  }
  return decoder.crc_matches() && seen(bit) ? std::optional(decoder.frame()) : std::nullopt;
}

}  // namespace

std::vector<Escape> passive_escapes(const can::Frame& frame, int first_bits) {
  const can::WireBits sent = can::encode(frame);
  std::vector<Escape> found;
  for (int first = 0; first < std::min(sent.size, first_bits); ++first) {
    for (int second = first + 1; second < sent.size; ++second) {
      for (const auto& [who, acked] : {std::pair{Second::receivers_only, false},
                                       {Second::receivers_only, true},
                                       {Second::sender_only, false},
                                       {Second::both, false}}) {
        const auto accepted = read_passive(sent, {first, second}, who, acked);
        if (!accepted || *accepted == frame) continue;
        found.push_back({{first, second}, *accepted});
        break;
      }
    }
  }
  return found;
}

std::vector<Escape> escapes(const can::Frame& frame) {
  const can::WireBits sent = can::encode(frame);
  std::vector<Escape> found;
  const int tail = sent.size - can::kTailBits;
  Decoder intact;
  for (int first = 0; first < tail; intact.push(sent.levels[first++])) {
    // Pairs share the reading of their common start, unless the first flip moves the start of frame.
    Decoder shared = intact;
    int read = first;
    for (int second = first + 1; second < sent.size; ++second) {
      if (first > 0 && read < tail && !shared.done()) {
        if (!shared.push(sent.levels[read] != (read == first))) break;
        ++read;
      }
      const auto accepted = read_on(sent, {first, second}, shared, read);
      if (accepted && *accepted != frame) found.push_back({{first, second}, *accepted});
    }
  }
  return found;
}

}  // namespace kestrel::wire
