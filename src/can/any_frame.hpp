// Frames that may be classic or ISO CAN FD.
//
// `Frame` stays a classic frame of 16 bytes, so code for classic buses pays nothing for FD. Code for both
// kinds takes a `FrameView` and stores an `AnyFrame`. Neither converts to a `Frame` by itself, so no payload
// is cut to eight bytes by accident (journal/can-fd.md).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "can/frame.hpp"
#include "can/units.hpp"

namespace kestrel::can {

inline constexpr int kMaxFdBytes = 64;
// By length code.
inline constexpr auto kFdSizes =
    std::to_array<std::uint8_t>({0, 1, 2, 3, 4, 5, 6, 7, 8, 12, 16, 20, 24, 32, 48, kMaxFdBytes});

// The length code of the shortest FD frame that holds `size` bytes, which must be at most 64.
constexpr std::uint8_t fd_length_code(int size) {
  return static_cast<std::uint8_t>(std::ranges::lower_bound(kFdSizes, size) - kFdSizes.begin());
}

// The flags have SocketCAN's values. The first two are only set with the third.
inline constexpr std::uint8_t kBrs = 1;  // the data phase goes at the data bit rate
inline constexpr std::uint8_t kEsi = 2;  // the sender was error-passive
inline constexpr std::uint8_t kFdf = 4;  // it is an FD frame

struct Header {
  std::uint32_t id = 0;  // 11 bits, or 29 if extended
  bool extended = false;
  bool remote = false;  // never an FD frame
  std::uint8_t dlc = 0;
  std::uint8_t flags = 0;

  [[nodiscard]] constexpr bool fd() const { return (flags & kFdf) != 0; }
  [[nodiscard]] constexpr bool brs() const { return (flags & kBrs) != 0; }
  [[nodiscard]] constexpr bool esi() const { return (flags & kEsi) != 0; }
  [[nodiscard]] constexpr int size() const { return fd() ? kFdSizes[dlc] : bare().size(); }
  [[nodiscard]] constexpr std::uint32_t arbitration_key() const { return bare().arbitration_key(); }
  // The classic frame with this identifier and length code, and zeros for data.
  [[nodiscard]] constexpr Frame bare() const { return {id, extended, remote, dlc}; }
};

// A frame whose payload somebody else holds. It fits in two registers, so pass it by value.
struct FrameView : Header {
  const std::uint8_t* data;  // at least eight bytes, which are zero past size()

  constexpr FrameView(const Header& header, const std::uint8_t* bytes) : Header(header), data(bytes) {}
  constexpr FrameView(const Frame& frame)
      : Header{frame.id, frame.extended, frame.remote, frame.dlc}, data(frame.data.data()) {}

  [[nodiscard]] constexpr ByteSpan payload() const { return {data, static_cast<std::size_t>(size())}; }
  // All of a classic frame. Of an FD frame, it is only the identifier, length code and first eight bytes.
  [[nodiscard]] constexpr Frame head() const { return {id, extended, remote, dlc, first_eight({data, 8})}; }
};

// ESI is left out, since it can change between two attempts to send one frame.
constexpr bool operator==(FrameView one, FrameView other) {
  return one.head() == other.head() && ((one.flags ^ other.flags) & ~kEsi) == 0 &&
         (!one.fd() || std::ranges::equal(one.payload(), other.payload()));
}

class AnyFrame : public Header {
 public:
  constexpr AnyFrame() = default;
  constexpr explicit AnyFrame(FrameView frame) { *this = frame; }
  // Copies only eight bytes of a classic frame.
  constexpr AnyFrame& operator=(FrameView frame) {
    static_cast<Header&>(*this) = frame;
    std::copy_n(frame.data, 8, data.begin());
    if (frame.fd()) std::copy_n(frame.data, frame.size(), data.begin());
    return *this;
  }

  [[nodiscard]] constexpr FrameView view() const { return {*this, data.data()}; }
  constexpr operator FrameView() const { return view(); }

  std::array<std::uint8_t, kMaxFdBytes> data{};  // past size(), the first eight are zero and the rest unused
};

// For a structure whose users mostly need only a head(): what it keeps besides, to have the whole frame.
struct FdPart {
  std::uint8_t flags = 0;
  std::array<std::uint8_t, kMaxFdBytes> payload{};  // all of it, and then zeros

  static constexpr FdPart of(FrameView frame) {
    FdPart part{frame.flags};
    if (frame.fd()) std::ranges::copy(frame.payload(), part.payload.begin());
    return part;
  }
  [[nodiscard]] constexpr FrameView with(const Frame& head) const {
    if (flags == 0) return head;
    return {{head.id, head.extended, false, head.dlc, flags}, payload.data()};
  }
  // Whether an FD frame can have those flags and that head.
  [[nodiscard]] constexpr bool suits(const Frame& head) const {
    return (flags | kBrs | kEsi) == (kFdf | kBrs | kEsi) && !head.remote;
  }
  bool operator==(const FdPart&) const = default;
};

}  // namespace kestrel::can
