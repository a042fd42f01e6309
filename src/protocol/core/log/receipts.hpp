// A node's own messages, from their launch to their one outcome.
#pragma once

#include <bitset>
#include <optional>

#include "protocol/core/log/frontier.hpp"

namespace kestrel::protocol::core {

class Receipts {
 public:
  Receipts(Context& context, Arena& arena);

  [[nodiscard]] bool has_room(StreamId stream) const;
  // Whether some stream has none.
  [[nodiscard]] bool crowded() const { return receipts_.size() + reserve() >= receipts_.capacity(); }
  [[nodiscard]] bool empty() const { return receipts_.empty(); }
  void add(StreamId stream, Serial serial);

  // The application has been given these entries.
  void on_delivered(Position first, std::span<const Entry> entries) {
    for (std::size_t i = 0; launched_ > 0 && i < entries.size(); ++i) {
      if (own_[entries[i].stream % own_.size()]) place(Stage::launched, 0, first + i, entries[i]);
    }
  }
  // Deliveries have stopped at `position`. Whatever is still to be ordered becomes an orphan.
  void orphan(Position position);
  // Entries that the application is not given.
  void on_passed(Position first, std::span<const Entry> entries);
  void on_outcomes(Seat server, const Page& page);
  void on_synced(Seat seat, Range range);
  void on_timer() { accept(); }
  // Nothing more can be proved about an era that has ended, since its last entries may be on no disk.
  void begin_era(Era era);
  // Tells the application that it cannot be found out: for the oldest orphans, or for everything.
  void give_up_orphans();
  void give_up();

  // Where the oldest orphans may be in the log.
  [[nodiscard]] std::optional<Position> search_from() const;
  // A position that announcements have passed by, and the computers that may hold it all the same.
  struct Doubt {
    Position position = 0;
    SeatSet seats = 0;
  };
  [[nodiscard]] std::optional<Doubt> doubt() const;
  // When the oldest receipt became the oldest.
  [[nodiscard]] Nanos waiting_since() const { return waiting_since_; }

 private:
  enum class Stage : std::uint8_t { launched, orphan, placed };
  static constexpr Nanos kTick{1024};
  using Ticks = std::uint32_t;  // they wrap
  struct Receipt {
    Position position = 0;  // an orphan's is a lower bound, shared by all from one spell of membership
    Serial serial = 0;
    Ticks placed_at = 0;
    StreamId stream = 0;
    SeatSet holders = 0;
    SeatSet beyond = 0;  // have announced a range that starts above it
    Stage stage = Stage::launched;
    bool late = true;
  };

  // Less urgent streams run out of room first.
  [[nodiscard]] std::size_t reserve() const { return receipts_.capacity() / 8; }
  void place(Stage stage, Position from, Position position, const Entry& entry);
  void examine(Position from, Position position, Entry entry);
  void accept();
  [[nodiscard]] Ticks ticks() const { return static_cast<Ticks>(context_.now / kTick); }
  void advance(Position from, Position to);
  template <class Outcome>
  void settle(Outcome outcome);

  Context& context_;
  Frontier frontier_;
  List<Receipt> receipts_;  // in the order of their launches
  std::bitset<2048> own_;   // by stream; a view falls on the last
  std::size_t launched_ = 0;
  Nanos waiting_since_{};
};

}  // namespace kestrel::protocol::core
