// What passes on the cross-link: a check, a head, and a body. That is a map or a chunk of
// copies/atlas.hpp, or else a fetch's ask or page.
//
// The check is seeded with the plan's fingerprint, so a computer with another plan is never heard.
#pragma once

#include "protocol/core/log/pages.hpp"
#include "protocol/cross_link.hpp"

namespace kestrel::protocol::core {

struct DatagramHead {
  enum class Body : std::uint8_t { map, chunk, ask, page };

  Body body = Body::map;
  Seat sender = 0;
  bool first = false;  // map: its sender has just started, and needs the others' at once
  bool eager = false;  // map: it needs them often, since it lacks something or is no member
  bool last = false;   // chunk: of a batch
  // Map: for so long the buses need not bring its sender anything that those whom it `hears` hold.
  std::chrono::microseconds served_for{};
  SeatSet hears = 0;
  // A map may *want* a batch of chunks. An ask and its page have a serial number in that range's place.
  Seat server = kNoSeat;
  Range wanted{};
  // Map, while its sender's log moves and some disk fails: what is safe of that era, and its end so far.
  Range safe{};
  Position end = 0;
};

// The link's end that sends.
class DatagramPort : Planned {
  static constexpr int kTimeBits = 27;
  static constexpr std::size_t kCheckBytes = 8;
  static constexpr std::size_t kHeadBytes =
      kCheckBytes + 3 + (3 + kMaxComputers + kTimeBits + 5 * kPositionBits + 7) / 8;

 public:
  static constexpr std::size_t kBodyBytes = kMaxDatagramBytes - kHeadBytes;  // at the most

  DatagramPort(const Plan& plan, Arena& arena)
      : Planned(plan), bytes_(arena.take<std::uint8_t>(kMaxDatagramBytes)) {}

  void connect(CrossLink& link) { link_ = &link; }
  // For the body of the next.
  [[nodiscard]] std::span<std::uint8_t> room() const { return bytes_.subspan(kHeadBytes); }
  // Returns its whole size.
  std::size_t send(const DatagramHead& head, std::size_t body_bytes) {
    const std::span datagram = bytes_.first(kHeadBytes + body_bytes);
    BitWriter out(datagram, 8 * kCheckBytes);
    for (const auto byte : {static_cast<std::uint8_t>(head.body), head.sender, head.server}) out.put(byte, 8);
    for (const bool flag : {head.first, head.eager, head.last}) out.put(flag ? 1 : 0, 1);
    out.put(head.served_for.count(), kTimeBits);
    out.put(head.hears, kMaxComputers);
    for (const Position position :
         {head.wanted.first, head.wanted.end, head.safe.first, head.safe.end, head.end})
      out.put(position, kPositionBits);
    BitWriter(datagram).put(check_of(plan_, datagram), 8 * kCheckBytes);
    link_->broadcast(datagram);
    return datagram.size();
  }

  // Nothing unless it is whole, and from a computer of this plan.
  static std::optional<DatagramHead> head_of(const Plan& plan, ByteSpan datagram) {
    BitReader in(datagram);
    if (datagram.size() <= kHeadBytes || datagram.size() > kMaxDatagramBytes ||
        in.get(8 * kCheckBytes) != check_of(plan, datagram))
      return std::nullopt;
    DatagramHead head{static_cast<DatagramHead::Body>(in.get(8)), static_cast<Seat>(in.get(8))};
    head.server = static_cast<Seat>(in.get(8));
    for (bool* flag : {&head.first, &head.eager, &head.last}) *flag = in.get(1) != 0;
    head.served_for = std::chrono::microseconds(in.get(kTimeBits));
    head.hears = static_cast<SeatSet>(in.get(kMaxComputers));
    for (Range* range : {&head.wanted, &head.safe}) *range = {in.get(kPositionBits), in.get(kPositionBits)};
    head.end = in.get(kPositionBits);
    return head.sender < plan.seats() ? std::optional(head) : std::nullopt;
  }
  static ByteSpan body_of(ByteSpan datagram) { return datagram.subspan(kHeadBytes); }

 private:
  static std::uint64_t check_of(const Plan& plan, ByteSpan datagram) {
    return hash_bytes(hash(plan.fingerprint, datagram.size()), datagram.subspan(kCheckBytes));
  }

  std::span<std::uint8_t> bytes_;
  CrossLink* link_ = nullptr;
};

}  // namespace kestrel::protocol::core
