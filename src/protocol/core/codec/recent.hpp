// Packs numbers that often repeat one of the last two. Those take one or two bits, and any other two more
// than its width. The writer and the reader each keep one of these, and give it the same numbers.
#pragma once

#include <array>

#include "protocol/core/codec/bits.hpp"

namespace kestrel::protocol::core {

class Recent {
 public:
  // Returns the bits that it takes. With no `out`, it only counts them.
  int put(BitWriter* out, std::uint8_t value, int width) {
    const int misses = value == last_[0] ? 0 : value == last_[1] ? 1 : 2;
    if (out != nullptr) {
      out->put(misses > 0 ? 1 : 0, 1);
      if (misses > 0) out->put(misses - 1, 1);
      if (misses > 1) out->put(value, width);
    }
    note(value);
    return misses < 2 ? misses + 1 : 2 + width;
  }
  std::uint8_t get(BitReader& in, int width) {
    if (in.get(1) != 0) note(in.get(1) == 0 ? last_[1] : static_cast<std::uint8_t>(in.get(width)));
    return last_[0];
  }

 private:
  void note(std::uint8_t value) {
    if (value != last_[0]) last_ = {value, last_[0]};
  }

  std::array<std::uint8_t, 2> last_{};  // the later first
};

}  // namespace kestrel::protocol::core
