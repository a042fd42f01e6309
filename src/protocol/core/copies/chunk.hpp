// A *chunk* is a run of entries that can be read by itself, so a disk that has just started or has been cut
// off loses nothing but the chunk under way.
//
// On a cross-link it is one datagram. On the buses it is a few frames with a checksum, and no frame of its
// own for a head. Each frame has three bits that count its sender's frames, and one that marks a chunk's
// first. A classic frame carries up to 25 bits in a 29-bit identifier, which saves 14% of the time. A salt
// masks every frame. The sender takes the first salt
// that leaves no frame fragile.
#pragma once

#include "protocol/core/bus/train.hpp"
#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/log/pages.hpp"

namespace kestrel::protocol::core {

// For a datagram. Returns its size. `range` is left with what a later chunk may still give.
std::size_t write_chunk(const Plan& plan, Store& store, Range& range, std::span<std::uint8_t> room);
Page read_chunk(const Plan& plan, ByteSpan chunk);

// What a chunk's first frame tells. No checksum has covered it until the chunk is whole.
struct ChunkHead {
  Position from = kNoPosition;  // unless that frame has no room for it
  SeatSet without = 0;          // as in Need, by its sender's atlas
  bool more = false;            // those disks lack what follows it too
};

// That each of its frames carries.
std::size_t chunk_frame_bits(const Plan& plan);

class ChunkSender {
 public:
  ChunkSender(Context& context, Transmitter& transmitter, Arena& arena);

  // Only while it is hungry. It takes about so many `bits` of `range`, and returns which entries those are.
  Range fill(Range range, SeatSet without, std::size_t bits, std::size_t most = SIZE_MAX);
  void on_sent() { train_.on_sent(); }
  void cancel();
  // `eager`: see Train. Returns when to call again.
  Nanos poll(bool eager);
  void offer_frames();

  // It has offered all of the last chunk, and sent all of the one before.
  [[nodiscard]] bool hungry() const { return next_ == end_ && next_ - sent() <= end_ - first_; }
  [[nodiscard]] bool sends_only_the_last() const { return busy() && next_ - sent() <= next_ - first_; }
  // It counts its frames, and every one before that has gone.
  [[nodiscard]] std::uint32_t sent() const;
  [[nodiscard]] bool busy() const { return sent() != end_; }
  [[nodiscard]] bool waits_for_lull() const { return train_.waits_for_lull(); }

 private:
  static constexpr int kMostOffers = 3;

  [[nodiscard]] can::Frame frame(std::uint32_t number, std::span<std::uint8_t> payload) const;
  [[nodiscard]] bool is_robust() const;

  Context& context_;
  Transmitter& transmitter_;
  std::span<std::uint8_t> bytes_;
  std::span<std::uint8_t> payloads_;  // of its offers, on CAN FD
  Train train_{context_};
  // These count its frames.
  std::array<std::uint32_t, kMostOffers> offers_{};
  std::uint32_t first_ = 0;  // of the last chunk
  std::uint32_t next_ = 0;
  mutable std::uint32_t known_sent_ = 0;  // every reply asks, and it is seldom sending
  std::uint32_t end_ = 0;
  std::uint8_t salt_;
};

// Puts together the chunks of every computer.
class ChunkReaders : Planned {
 public:
  struct Chunk {
    ChunkHead head;
    Page page;  // it lasts until the next frame
  };

  ChunkReaders(const Plan& plan, Arena& arena);

  // If that is a chunk's first frame.
  [[nodiscard]] std::optional<ChunkHead> peek(const can::Frame& frame, Payload payload) const;
  // Whether that computer has most likely sent none since the last that was heard.
  [[nodiscard]] bool follows_on(Seat seat, const can::Frame& frame, Payload payload) const;
  // Returns the chunk that it completes.
  std::optional<Chunk> on_frame(Seat seat, const can::Frame& frame, Payload payload);

 private:
  // One computer's last frames, each in the slot of its number.
  struct Ring {
    std::uint64_t filled = 0;
    std::uint64_t firsts = 0;
    unsigned top = 0;
    unsigned last = 0;  // to come
  };

  [[nodiscard]] std::span<std::uint8_t> slot(Seat seat, unsigned number) const;
  std::optional<Chunk> assemble(Seat seat, unsigned first);

  unsigned slots_;
  std::span<Ring> rings_;  // by seat
  std::span<std::uint8_t> frames_;
  std::span<std::uint8_t> bytes_;
};

}  // namespace kestrel::protocol::core
