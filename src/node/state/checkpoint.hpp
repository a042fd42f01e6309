// The three messages of a state's checkpoints, and the image that they carry. Freestanding.
//
// A *mark* fixes a position. Its author then sends the state at that position in *parts*. Once the last part
// is accepted, a *receipt* says so, and a reader of the log can start at that mark.
#pragma once

#include "node/state/backlog.hpp"

namespace kestrel::node {

enum class Mark : std::uint8_t {
  in_step,    // from a replica that is
  seed,       // from one that has rebuilt the state from the log
  withdrawn,  // its author lost its state while its last mark was on the way
};

// Whose state an image holds.
enum class Maker : std::uint8_t {
  untold,  // up to 0.8.0
  program,
  stand_in,
};

struct Receipt {
  Position checkpoint = 0;
  // The checkpoint of an earlier receipt that is accepted, or 0. Disks keep the log from there, since a power
  // cut may take this receipt from them, but not that one.
  Position floor = 0;

  using Bytes = std::array<std::uint8_t, vehicle::State::kReceiptBytes>;
  static Receipt read(ByteSpan message) {
    Bytes bytes{};
    std::ranges::copy(message.first(std::min(message.size(), bytes.size())), bytes.begin());
    return std::bit_cast<Receipt>(bytes);
  }
};

// The last of each replica that the disk holds.
void for_each_receipt(const vehicle::State& state, protocol::Store& disk, auto visit) {
  for (StreamId id = state.first_stream; state.has_stream(id); ++id) {
    const auto position = state.is(vehicle::State::kReceipt, id) ? disk.latest(id) : std::nullopt;
    if (protocol::Entry entry; position && disk.read(*position, {&entry, 1}) == 1)
      visit(*position, Receipt::read(entry.bytes()));
  }
}

// A Store with a retention limit must drop nothing from this position on.
inline Position retention_floor(std::span<const vehicle::State> states, protocol::Store& disk) {
  Position least = kNowhere;
  for (const vehicle::State& state : states) {
    Position floor = 0;
    for_each_receipt(state, disk,
                     [&](Position /*position*/, Receipt one) { floor = std::max(floor, one.floor); });
    least = std::min(least, floor);
  }
  return least;
}

// The state at one mark, as it is saved, sent or put together.
class Image {
 public:
  static constexpr std::size_t memory_for(const vehicle::State& state) {
    return static_cast<std::size_t>(state.parts()) * state.part_payload();
  }

  Image(const vehicle::State& state, std::span<std::uint8_t> room)
      : room_(room), most_(state.bytes), payload_(state.part_payload()) {}

  // Its parts are to come. What it holds stays, to be compared with them.
  void await(Position mark) {
    mark_ = mark;
    taken_ = 0;
    differs_ = false;
  }
  // Ignores any but the next. Returns whether that was the last.
  bool take(Position position, ByteSpan part) {
    if (is_whole() || position - mark_ >= kFarthestPart || part.size() != kLabelBytes + payload_ ||
        !std::ranges::equal(part.first(kLabelBytes), label(taken_)))
      return false;
    const auto place = room_.subspan(payload_ * taken_++, payload_);
    differs_ |= !std::ranges::equal(part.subspan(kLabelBytes), place);
    std::ranges::copy(part.subspan(kLabelBytes), place.begin());
    return is_whole();
  }
  // Returns what it has written of `into`.
  [[nodiscard]] ByteSpan part(std::size_t n, std::span<std::uint8_t> into) const {
    std::ranges::copy(room_.subspan(n * payload_, payload_), std::ranges::copy(label(n), into.begin()).out);
    return into.first(kLabelBytes + payload_);
  }

  // To save into, and then seal.
  [[nodiscard]] std::span<std::uint8_t> room() const { return room_.subspan(sizeof(Head), most_); }
  void seal(std::size_t size, Position doubt, Maker maker) {
    const Head head{std::bit_cast<can::Bytes>(doubt), static_cast<std::uint32_t>(size), maker};
    std::memcpy(room_.data(), &head, sizeof head);
    std::ranges::fill(room_.first(parts() * payload_).subspan(sizeof head + size), 0);
  }

  [[nodiscard]] ByteSpan bytes() const { return room().first(std::min<std::size_t>(head().size, most_)); }
  [[nodiscard]] Position doubt() const { return std::bit_cast<Position>(head().doubt); }
  [[nodiscard]] Maker maker() const { return head().maker; }
  [[nodiscard]] Position mark() const { return mark_; }
  [[nodiscard]] std::size_t parts() const { return (sizeof(Head) + bytes().size() - 1) / payload_ + 1; }
  [[nodiscard]] std::size_t taken() const { return taken_; }
  [[nodiscard]] bool is_whole() const { return taken_ != 0 && taken_ == parts(); }
  [[nodiscard]] bool differs() const { return differs_; }

 private:
  struct Head {
    can::Bytes doubt;
    std::uint32_t size : 24;
    Maker maker : 8;
  };
  static_assert(sizeof(Head) == vehicle::State::kImageHeadBytes);
  static constexpr std::size_t kLabelBytes = vehicle::State::kPartLabelBytes;
  static constexpr int kNumberBits = 11;
  static constexpr Position kFarthestPart = Position{1} << 29;  // so that it is in the mark's era

  // The low bits of the mark's position keep out the parts of a checkpoint that was given up.
  [[nodiscard]] std::array<std::uint8_t, kLabelBytes> label(std::size_t n) const {
    return std::bit_cast<std::array<std::uint8_t, kLabelBytes>>(
        static_cast<std::uint32_t>(mark_ << kNumberBits | n));
  }
  [[nodiscard]] Head head() const {
    Head head;
    std::memcpy(&head, room_.data(), sizeof head);
    return head;
  }

  std::span<std::uint8_t> room_;
  std::size_t most_;
  std::size_t payload_;
  Position mark_ = 0;
  std::size_t taken_ = 0;
  bool differs_ = false;
};

}  // namespace kestrel::node
