// Fields of any width in a run of bytes, low bits first.
#pragma once

#include <cstdint>
#include <span>

namespace kestrel::protocol::core {

// The caller sees to it that there is room. Bits that it does not write stay as they are.
class BitWriter {
 public:
  explicit BitWriter(std::span<std::uint8_t> bytes, std::size_t at = 0) : bytes_(bytes), at_(at) {}

  void put(std::uint64_t value, int bits) {
    for (int i = 0; i < bits; ++i, ++at_) {
      std::uint8_t& byte = bytes_[at_ / 8];
      byte = static_cast<std::uint8_t>((byte & ~(1U << at_ % 8)) | (value >> i & 1) << at_ % 8);
    }
  }
  [[nodiscard]] std::size_t size() const { return (at_ + 7) / 8; }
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
    for (int i = 0; i < bits && at_ < 8 * bytes_.size(); ++i, ++at_)
      value |= std::uint64_t{bytes_[at_ / 8] >> at_ % 8 & 1U} << i;
    return value;
  }

 private:
  std::span<const std::uint8_t> bytes_;
  std::size_t at_;
};

}  // namespace kestrel::protocol::core
