// Decides what a computer wants next for its own disk, and of whom. It has one want open at a time, so it
// paces the holder to its own disk, and a lost chunk is just a gap that a later want fills.
#pragma once

#include "protocol/core/copies/atlas.hpp"
#include "protocol/core/crosslink/link_timing.hpp"

namespace kestrel::protocol::core {

class Puller {
 public:
  // How its computer stands.
  struct Standing {
    SeatSet heard = 0;  // lately, on the link
    // Outcomes may wait for these, so they go first, and in order. Its own log brings it all that follows.
    Range backlog{kNoPosition, kNoPosition};
    bool failing = false;  // its disk
  };
  struct Want {
    Seat server = kNoSeat;
    Range range{};
  };

  Puller(const Context& context, const LinkTiming& timing, const Atlas& atlas)
      : context_(context), timing_(timing), atlas_(atlas) {}

  // `first`: that computer has just started, and knows of no want.
  void on_map(Seat seat, bool first);
  // `gained`: what it has brought that was new, which is empty if it was not kept.
  void on_chunk(Seat seat, bool last, Range gained, std::size_t bytes);
  void on_synced();
  // What it lacks may have changed.
  void review() { reviews_ = true; }
  std::optional<Want> poll(const Standing& standing);

  // When its open want is taken for lost.
  [[nodiscard]] Nanos due() const;
  [[nodiscard]] bool must_be_polled() const { return reviews_ && server_ == kNoSeat; }
  // Something that a computer on the link holds.
  [[nodiscard]] bool lacks() const { return lacks_; }
  // How far the link is ahead of what the whole bus could have brought. Only its first batch is on credit.
  [[nodiscard]] Nanos lead() const;
  // Has come in chunks, whose closings the disk shows only once they are synced.
  [[nodiscard]] Range fresh() const { return fresh_; }

 private:
  [[nodiscard]] std::optional<Atlas::Gap> next_gap(const Standing& standing, SeatSet holders) const;
  void end_want(bool in_vain);

  const Context& context_;
  const LinkTiming& timing_;
  const Atlas& atlas_;
  Range fresh_{};
  Nanos answered_at_{};  // by its server, or else it asked
  Nanos busy_at_{};      // likewise, by any
  Nanos ahead_until_ = kLongAgo;
  Nanos unsynced_{};  // the link's time for what has come since the last sync ended
  std::uint32_t losses_ = 0;
  SeatSet passed_over_ = 0;  // until their next maps
  Seat server_ = kNoSeat;    // of its open want
  bool has_gained_ = false;  // since then
  bool reviews_ = false;
  bool has_looked_ = false;
  bool lacks_ = false;
};

}  // namespace kestrel::protocol::core
