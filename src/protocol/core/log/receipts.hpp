// A node's own messages, from their launch to their one outcome.
#pragma once

#include <optional>

#include "protocol/core/codec/data_frames.hpp"
#include "protocol/core/log/frontier.hpp"

namespace kestrel::protocol::core {

class Receipts {
 public:
  Receipts(Context& context, Arena& arena);

  [[nodiscard]] bool has_room(StreamId stream) const;
  // Whether some stream has none to spare.
  [[nodiscard]] bool crowded() const { return receipts_.size() + reserve() >= receipts_.capacity(); }
  [[nodiscard]] bool empty() const { return receipts_.empty(); }
  void add(StreamId stream, Serial serial, Print print = kAnyBytes);
  bool withdraw(StreamId stream, Serial serial);

  // The application has been given these entries.
  void on_delivered(Position first, std::span<const Entry> entries) {
    delivering_ = true;
    for (std::size_t i = 0; launched_ > 0 && i < entries.size(); ++i) {
      if (is_own(entries[i])) place(Stage::launched, 0, first + i, entries[i]);
    }
  }
  // Deliveries have stopped at `position`. Whatever is still to be ordered becomes an orphan.
  void orphan(Position position);
  // Entries that the application is not given.
  void on_passed(Position first, std::span<const Entry> entries);
  void on_outcomes(Seat server, const Page& page);
  void on_synced(Seat seat, Range range);
  void on_announcement(Seat seat, const Announcement& announcement);
  // An announcement that is not about the present era.
  void on_last_words(Seat seat, const can::Frame& frame);
  void on_timer() { accept(); }
  // What is still open belongs to an era that has ended. Its last entries may be on no disk, so a message
  // that the log lacks may have been delivered all the same.
  void begin_era(Era era);
  // Tells the application that it cannot be found out: for the oldest orphans, for the doubt() if its era has
  // ended, or for everything.
  void give_up_orphans();
  void give_up_doubt();
  void give_up();

  // Where the oldest orphans, or else the runs, may be in the log.
  [[nodiscard]] std::optional<Position> search_from() const;
  [[nodiscard]] bool has_orphans() const {
    return std::ranges::count(receipts_, Stage::orphan,
                              [](const Receipt& receipt) { return receipt.stage; }) > 0;
  }
  // An announcement, or the end of the inquest, may begin a search.
  [[nodiscard]] bool may_search() const;
  // A position that announcements have passed by, and the computers that may hold it all the same.
  struct Doubt {
    Position position = 0;
    SeatSet seats = 0;
    Nanos placed{};  // when the position became known
  };
  [[nodiscard]] std::optional<Doubt> doubt() const;
  [[nodiscard]] bool any_ended() const { return !receipts_.empty() && ended(*receipts_.begin()); }
  [[nodiscard]] Position first_unsafe() const { return frontier_.position(); }
  // When the oldest receipt became the oldest.
  [[nodiscard]] Nanos waiting_since() const { return waiting_since_; }

 private:
  // While the disks fail, room runs out. A stream's delivered messages are then folded into a `run`, which
  // keeps only their count, and later finds their positions in the log again.
  enum class Stage : std::uint8_t { launched, orphan, placed, run };
  static constexpr Nanos kTick{1024};
  using Ticks = std::uint32_t;  // they wrap
  struct Receipt {
    Position position = 0;  // a lower bound for a run, and for the orphans of one spell of membership
    Serial serial = 0;
    Ticks placed_at = 0;      // until then, its bytes' Print
    std::uint16_t count = 1;  // of serials
    StreamId stream = 0;
    SeatSet holders = 0;
    SeatSet beyond : kMaxSeats = 0;  // have announced a range that starts above it
    Stage stage : 2 = Stage::launched;
    bool late : 1 = true;

    [[nodiscard]] bool delivered() const { return stage == Stage::placed || stage == Stage::run; }
  };
  static_assert(sizeof(Receipt) == 24, "receipts are a large part of a sensor's memory");

  // Two receipts that could be one.
  struct Fold {
    Receipt* first;
    Receipt* next;
  };
  // What the disks say of the era that has ended.
  struct Inquest {
    Nanos closes = kLongAgo;
    Position logged_to = 0;
    SeatSet witnesses = 0;
  };

  [[nodiscard]] bool is_own(const Entry& entry) const {
    return !entry.is_view() && context_.plan.stream(entry.stream).node == context_.self;
  }
  [[nodiscard]] bool ended(const Receipt& receipt) const {
    return receipt.stage != Stage::launched && receipt.position < era_base_;
  }
  [[nodiscard]] bool has_spare_room(StreamId stream) const;
  [[nodiscard]] std::optional<Fold> foldable() const;
  void make_room();
  bool unfold(Receipt& run, const Page& page);
  template <class Predicate>
  void give_up_if(Predicate hopeless);
  void give_up_at(Stage stage, Position position);
  // Less urgent streams run out of room first.
  [[nodiscard]] std::size_t reserve() const { return receipts_.capacity() / 8; }
  void place(Stage stage, Position from, Position position, const Entry& entry);
  void examine(Position from, Position position, Entry entry);
  [[nodiscard]] Nanos patience(const Receipt& receipt) const;
  [[nodiscard]] bool waits_for_a_hole(const Receipt& receipt) const {
    return receipt.position > frontier_.position() && patience(receipt) > Nanos{0};
  }
  void accept();
  [[nodiscard]] Ticks ticks() const { return static_cast<Ticks>(context_.now / kTick); }
  void advance(Position from, Position to);
  template <class Outcome>
  void settle(Outcome outcome);

  Context& context_;
  Frontier frontier_;
  Frontier ended_frontier_;  // of the era before
  List<Receipt> receipts_;   // in the order of their launches
  std::size_t launched_ = 0;
  Nanos waiting_since_{};
  Nanos mending_until_ = kLongAgo;
  Nanos heard_until_ = kLongAgo;
  SeatSet menders_ = 0;
  SeatSet heard_ = 0;  // since the last silence
  Position era_base_ = 0;
  Inquest inquest_;
  bool delivering_ = false;
};

}  // namespace kestrel::protocol::core
