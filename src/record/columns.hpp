// A chunk's body: numbers sorted into columns of like values, which is what lets zstd shrink them.
//
// ColumnWriter and ColumnReader have the same calls, so that one function both encodes and decodes a type.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "can/frame.hpp"
#include "can/units.hpp"

namespace kestrel::record {

enum class Column : std::uint8_t { tag, time, length, node, stream, number, position, copy, payload, rare };
inline constexpr std::size_t kColumnCount = 10;

[[noreturn]] void throw_damaged(const char* cause);

template <class Value>
constexpr std::uint64_t to_word(Value value) {
  if constexpr (std::is_same_v<Value, Nanos>) {
    return static_cast<std::uint64_t>(value.count());
  } else if constexpr (std::is_same_v<Value, double>) {
    return std::bit_cast<std::uint64_t>(value);
  } else {
    return static_cast<std::uint64_t>(value);
  }
}

template <class Value>
constexpr Value from_word(std::uint64_t word) {
  if constexpr (std::is_same_v<Value, double>) {
    return std::bit_cast<double>(word);
  } else {
    return static_cast<Value>(word);
  }
}

class ColumnWriter {
 public:
  static constexpr bool kWrites = true;

  template <class Value>
  void plain(Column column, const Value& value) {
    std::uint64_t word = to_word(value);
    Buffer& buffer = with_room(column);
    std::uint8_t* next = buffer.bytes.data() + buffer.used;
    for (; word >= 0x80; word >>= 7) *next++ = static_cast<std::uint8_t>(word | 0x80);
    *next++ = static_cast<std::uint8_t>(word);
    buffer.used = static_cast<std::size_t>(next - buffer.bytes.data());
  }

  // Short when the value is close to the guess, on either side.
  template <class Value>
  void near(Column column, const Value& value, std::type_identity_t<Value> guess) {
    const std::uint64_t difference = to_word(value) - to_word(guess);
    plain(column, difference << 1 ^ (0 - (difference >> 63)));
  }

  void bytes(const can::Bytes& data, std::size_t size) {
    Buffer& buffer = with_room(Column::payload);
    std::memcpy(buffer.bytes.data() + buffer.used, data.data(), data.size());
    buffer.used += std::min(size, data.size());
  }

  void body(const ByteSpan& data) {
    plain(Column::length, data.size());
    for (ByteSpan rest = data; !rest.empty(); rest = rest.subspan(std::min(rest.size(), sizeof(can::Bytes))))
      bytes(can::first_eight(rest), rest.size());
  }

  [[nodiscard]] ByteSpan column(std::size_t index) const {
    return {buffers_[index].bytes.data(), buffers_[index].used};
  }
  [[nodiscard]] bool empty() const { return column(0).empty(); }
  void clear() {
    for (Buffer& buffer : buffers_) buffer.used = 0;
  }

 private:
  struct Buffer {
    std::vector<std::uint8_t> bytes;
    std::size_t used = 0;
  };

  Buffer& with_room(Column column) {
    constexpr std::size_t kLongestValue = 10;
    Buffer& buffer = buffers_[static_cast<std::size_t>(column)];
    if (buffer.used + kLongestValue > buffer.bytes.size()) [[unlikely]]
      grow(buffer);
    return buffer;
  }
  [[gnu::noinline]] static void grow(Buffer& buffer) { buffer.bytes.resize(2 * buffer.used + 1024); }

  std::array<Buffer, kColumnCount> buffers_;
};

class ColumnReader {
 public:
  static constexpr bool kWrites = false;

  explicit ColumnReader(const std::array<ByteSpan, kColumnCount>& columns) : columns_(columns) {}

  template <class Value>
  void plain(Column column, Value& value) {
    value = from_word<Value>(word(column));
  }

  template <class Value>
  void near(Column column, Value& value, std::type_identity_t<Value> guess) {
    const std::uint64_t zigzag = word(column);
    value = from_word<Value>(to_word(guess) + (zigzag >> 1 ^ (0 - (zigzag & 1))));
  }

  void bytes(can::Bytes& data, std::size_t size) { data = can::first_eight(payload(size, data.size())); }

  void body(ByteSpan& data) { data = payload(word(Column::length), kMaxMessageBytes); }

  [[nodiscard]] bool empty(Column column = Column::tag) const {
    return columns_[static_cast<std::size_t>(column)].empty();
  }

 private:
  ByteSpan payload(std::size_t size, std::size_t most) {
    ByteSpan& rest = columns_[static_cast<std::size_t>(Column::payload)];
    if (size > most || size > rest.size()) throw_damaged("a payload is cut short");
    return std::exchange(rest, rest.subspan(size)).first(size);
  }

  std::uint64_t word(Column column) {
    ByteSpan& rest = columns_[static_cast<std::size_t>(column)];
    if (rest.empty() || rest.front() >= 0x80) return long_word(rest);
    return std::exchange(rest, rest.subspan(1)).front();
  }

  [[gnu::noinline]] static std::uint64_t long_word(ByteSpan& rest) {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !rest.empty(); shift += 7) {
      const std::uint64_t byte = rest.front();
      rest = rest.subspan(1);
      value |= (byte & 0x7F) << shift;
      if (byte < 0x80) return value;
    }
    throw_damaged("a column is cut short");
  }

  std::array<ByteSpan, kColumnCount> columns_;
};

// Most sets on a bus have one node, which takes one byte. Any other is coded against the last such set.
template <class Io>
void code_nodes(Io& io, NodeSet& nodes, NodeSet& last_group) {
  unsigned single = Io::kWrites && std::has_single_bit(nodes) ? std::countr_zero(nodes) + 1 : 0;
  io.plain(Column::node, single);
  if (single > kMaxNodes) throw_damaged("a node is out of range");
  if (single != 0) {
    nodes = only(static_cast<NodeId>(single - 1));
    return;
  }
  NodeSet change = nodes ^ last_group;
  io.plain(Column::rare, change);
  nodes = last_group ^= change;
}

}  // namespace kestrel::record
