// Fields of any width in a run of bytes, low bits first.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace kestrel::protocol::core {

// The caller sees to it that there is room. Bits that it does not write stay as they are.
class BitWriter {
 public:
  explicit BitWriter(std::span<std::uint8_t> bytes, std::size_t at = 0) : bytes_(bytes), at_(at) {}

  void put(std::uint64_t value, int bits) {
    for (int taken = 0; bits > 0; bits -= taken, at_ += taken, value >>= taken) {
      taken = std::min<int>(bits, 8 - at_ % 8);
      const unsigned mask = ((1U << taken) - 1) << at_ % 8;
      std::uint8_t& byte = bytes_[at_ / 8];
      byte = static_cast<std::uint8_t>((byte & ~mask) | (static_cast<unsigned>(value) << at_ % 8 & mask));
    }
  }
  [[nodiscard]] std::size_t size() const { return (at_ + 7) / 8; }
  [[nodiscard]] std::size_t bits() const { return at_; }
  [[nodiscard]] std::size_t bits_left() const { return 8 * bytes_.size() - at_; }

 private:
  std::span<std::uint8_t> bytes_;
  std::size_t at_;
};

// Past the end it reads zeros.
class BitReader {
 public:
  explicit BitReader(std::span<const std::uint8_t> bytes, std::size_t at = 0) : bytes_(bytes), at_(at) {}

  std::uint64_t get(int bits) {
    std::uint64_t value = 0;
    overran_ |= at_ + bits > 8 * bytes_.size();
    for (int done = 0, taken = 0; done < bits && at_ < 8 * bytes_.size(); done += taken, at_ += taken) {
      taken = std::min<int>(bits - done, 8 - at_ % 8);
      value |= std::uint64_t{bytes_[at_ / 8] >> at_ % 8 & ((1U << taken) - 1)} << done;
    }
    return value;
  }
  [[nodiscard]] std::size_t bits_left() const { return 8 * bytes_.size() - std::min(at_, 8 * bytes_.size()); }
  [[nodiscard]] bool overran() const { return overran_; }

 private:
  std::span<const std::uint8_t> bytes_;
  std::size_t at_;
  bool overran_ = false;
};

}  // namespace kestrel::protocol::core
