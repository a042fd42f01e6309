// The messages that a node has heard, from their arrival until the next lap takes their cells.
#pragma once

#include <span>

#include "protocol/core/codec/data_frames.hpp"
#include "protocol/core/codec/names.hpp"
#include "protocol/core/memory.hpp"

namespace kestrel::protocol::core {

// Cells take most of a node's memory, so the flags share words with the times, which keep 18 years.
class Cell {
 public:
  enum class State : std::uint8_t { empty, waiting, ordered };

  Cell() = default;
  // It holds that message, waiting, and with no flag set.
  Cell(Word payload, Nanos date, Nanos arrived) : masked(payload), state(State::waiting) {
    set_date(date);
    set_arrived(arrived);
  }

  [[nodiscard]] bool waiting() const { return state == State::waiting; }
  // In vehicle time.
  [[nodiscard]] Nanos date() const { return date_ == kUndated ? kLongAgo : Nanos{date_}; }
  void set_date(Nanos date) { date_ = date.count() > kUndated ? date.count() : kUndated; }
  // Of its first copy.
  [[nodiscard]] Nanos arrived() const { return Nanos{static_cast<std::int64_t>(arrived_)}; }
  void set_arrived(Nanos at) { arrived_ = static_cast<std::uint64_t>(at.count() > 0 ? at.count() : 0); }

  Word masked = 0;

  // Each time comes first in its word, where it is quickest to read.
 private:
  static constexpr int kTimeBits = 60;
  static constexpr std::int64_t kUndated = -(std::int64_t{1} << (kTimeBits - 1));
  std::int64_t date_ : kTimeBits = 0;

 public:
  State state : 2 = State::empty;
  BusSet carried : 2 = 0;

 private:
  std::uint64_t arrived_ : kTimeBits - 1 = 0;

 public:
  bool credible : 1 = false;   // nothing suggests a replay, so it may be proposed
  bool verified : 1 = false;   // by a proposal's hash, so nothing replaces it before its round ends
  bool witnessed : 1 = false;  // it has these bytes from their sender, and not only by hearsay
  bool was_long : 1 = false;
  bool disputed : 1 = false;  // another payload has come for it too
};
static_assert(sizeof(Cell) == 24);

// A channel's cells, counted from that of its next message. Loops take one, and look the channel up once.
struct Window {
  [[gnu::always_inline]] CellNo operator[](int ahead) const {
    return static_cast<CellNo>(first + ((next + ahead) & mask));
  }
  // Of the cells that may be in flight.
  [[nodiscard, gnu::always_inline]] int size() const { return mask / 2 + 1; }

  int first = 0;
  int next = 0;
  int mask = 0;
};

class Pool {
 public:
  Pool(const Plan& plan, Arena& arena);

  // Sequence numbers, modulo twice the channel's cells.
  [[nodiscard]] int next(Rank rank) const { return next_[rank]; }
  [[nodiscard]] std::span<const std::uint8_t> counters() const { return next_; }
  [[nodiscard]] int ahead(Rank rank, int sequence) const {
    return (sequence - next_[rank]) & (2 * plan_.channels[rank].cells() - 1);
  }
  [[nodiscard, gnu::always_inline]] Window window(Rank rank) const {
    const ChannelPlan& channel = plan_.channels[rank];
    return {channel.first_cell, next_[rank], std::max(2 * channel.window - 1, 0)};
  }
  [[nodiscard]] CellNo cell_at(Rank rank, int ahead) const { return window(rank)[ahead]; }
  // How far the cell's next message is from its channel's next, and the lap of that message.
  [[nodiscard]] int distance(CellNo cell) const {
    const Rank rank = plan_.rank_of_cell[cell];
    const ChannelPlan& channel = plan_.channels[rank];
    return (cell - channel.first_cell - next_[rank]) & (channel.cells() - 1);
  }
  [[nodiscard]] bool in_window(Rank rank, const ChannelPlan& stream, CellNo cell) const {
    return ((cell - stream.first_cell - next_[rank]) & stream.window) == 0;
  }
  [[nodiscard, gnu::always_inline]] bool next_lap(Rank rank, const ChannelPlan& channel) const {
    return (next_[rank] & channel.cells()) != 0;
  }
  [[nodiscard]] bool coming_lap(CellNo cell) const {
    const Rank rank = plan_.rank_of_cell[cell];
    const ChannelPlan& channel = plan_.channels[rank];
    // The cells before the next message's have already had this lap's.
    return ((cell - channel.first_cell - next_[rank]) & channel.cells()) != 0;
  }
  [[nodiscard]] Cell& operator[](CellNo cell) const { return cells_[cell]; }
  [[nodiscard]] std::span<Cell> cells() const { return cells_; }
  [[nodiscard]] Message message(CellNo cell) const {
    return {cell, coming_lap(cell) == cells_[cell].waiting(), cells_[cell].masked, cells_[cell].date()};
  }
  // Of the cell's next message.
  [[nodiscard]] Word payload(CellNo cell) const {
    return cells_[cell].masked ^ mask_of(cell, coming_lap(cell), plan_.channel_of(cell).size);
  }
  // Puts a long message's parts together at the front of `room`, which is left with the rest.
  ByteSpan join(std::span<const CellNo> parts, std::span<std::uint8_t>& room) const {
    const ChannelPlan& channel = plan_.channel_of(parts.front());
    const ByteSpan joined = room.first(channel.bytes());
    for (const CellNo cell : parts) {
      std::ranges::copy(bytes_of(payload(cell)), room.begin());
      room = room.subspan(channel.size);
    }
    return joined;
  }
  // What that cell of the list channel names. The last few are kept, so that a list is decoded when it
  // arrives, and not while a round waits.
  struct Listed {
    Word payload = 0;
    std::uint32_t count = 0;
    std::array<Rank, kMostInList + 2> room{};

    // No leader writes a list that does not fit.
    [[nodiscard]] bool whole() const { return count < room.size(); }
    [[nodiscard]] std::span<const Rank> ranks() const { return {room.data(), count}; }
  };
  const Listed& listed(CellNo cell) const;
  // How many messages in a row, from the one that begins so far ahead, may be proposed: a bus has carried
  // every part, and none is in doubt.
  [[nodiscard]] int count_proposable(Rank rank, int ahead) const {
    const Window cells = window(rank);
    int end = ahead;
    for (; end < cells.size(); ++end) {
      const Cell& cell = cells_[cells[end]];
      if (!cell.waiting() || !cell.credible || cell.carried == 0) break;
    }
    const int parts = plan_.channels[rank].parts;
    return parts > 1 ? (end - ahead) / parts : end - ahead;
  }
  [[nodiscard]] bool proposable(Rank rank, int ahead) const { return count_proposable(rank, ahead) > 0; }
  // It holds a message there that passed for its sender's own frame.
  [[nodiscard]] bool first_hand(CellNo cell) const {
    return cells_[cell].waiting() && cells_[cell].credible && plan_.channel_of(cell).role == Role::stream;
  }
  // No message of the channel has an earlier date than the last that was ordered.
  [[nodiscard]] Nanos floor(const ChannelPlan& channel) const { return floor_[channel.stream].date(); }
  // It has followed this era from its start, so an empty cell has never been used.
  [[nodiscard]] bool complete() const { return complete_; }

  // Of the counters, and of the waiting messages that a bus has carried.
  [[nodiscard]] std::uint64_t digest() const;

  Cell& put(Rank rank, Cell& cell, const Cell& fresh) {
    stir(rank);
    return cell = fresh;
  }
  Cell& put(CellNo number, Word masked, Nanos date, Nanos arrived) {
    return put(plan_.rank_of_cell[number], cells_[number], {masked, date, arrived});
  }
  // The channel's next message, which is in that cell, has been ordered.
  // `verified`: by the round's hash.
  [[gnu::always_inline]] void consume(Rank rank, const ChannelPlan& channel, Cell& cell, bool verified) {
    const bool waiting = cell.waiting();
    const auto next = static_cast<std::uint8_t>((next_[rank] + 1) & (2 * channel.cells() - 1));
    if (waiting && verified && channel.role == Role::stream) floor_[channel.stream] = Floor(cell.date());
    cell.state = waiting ? Cell::State::ordered : Cell::State::empty;
    cell.verified = verified;
    stir(rank);
    next_[rank] = next;
  }
  void consume(Rank rank) {
    Cell& cell = cells_[cell_at(rank, 0)];
    consume(rank, plan_.channels[rank], cell, cell.verified);
  }
  // Passes over everything that may be in flight, so that no late copy is taken for a new message.
  void void_window(Rank rank);
  // Nothing of the channel that came before `arrived`, or bears a date before `date`, may be proposed.
  void disown(Rank rank, Nanos arrived, Nanos date);
  void drop_passed();
  void move_dates_back(Nanos by);
  // `fresh`: the counters are those of an era's start. Messages from before `kept_since` go, unless they are
  // its `own`.
  void begin_install(bool fresh, Nanos kept_since, NodeSet own);
  void install(Rank rank, int next) {
    next_[rank] = static_cast<std::uint8_t>(next);
    stir(rank);
  }

  // Tests the next message of each urgent stream, if that is waiting, until one passes.
  template <class Test>
  bool any_urgent_next(Test test) const {
    const ChannelPlan* const channels = plan_.channels.data();
    const std::uint8_t* const next = next_.data();
    const Cell* const cells = cells_.data();
    for (std::size_t rank = Plan::kLead + 1, end = plan_.list; rank < end; ++rank) {
      const Cell& cell = cells[channels[rank].first_cell + (next[rank] & (2 * channels[rank].window - 1))];
      if (cell.waiting() && test(static_cast<Rank>(rank), cell)) return true;
    }
    return false;
  }
  // Visits, in rising order, the channels from `first` and before `end` that have a message waiting.
  template <class Visit>
  void for_each_busy(std::size_t first, std::size_t end, Visit visit) const {
    for (std::size_t rank = next_busy(first, end); rank < end; rank = next_busy(rank + 1, end))
      visit(static_cast<Rank>(rank));
  }
  template <class Visit>
  void for_each_busy(Visit visit) const {
    for_each_busy(0, next_.size(), visit);
  }

 private:
  // A date in six bytes, rounded down to 4 microseconds. It keeps 18 years, as a cell's does.
  class [[gnu::packed]] Floor {
   public:
    Floor() : Floor(Nanos{}) {}
    explicit Floor(Nanos date) {
      const std::int64_t ticks = date.count() >> kShift > kNone ? date.count() >> kShift : kNone;
      low_ = static_cast<std::uint32_t>(ticks);
      high_ = static_cast<std::int16_t>(ticks >> 32);
    }
    [[nodiscard]] Nanos date() const { return Nanos{(std::int64_t{high_} << 32 | low_) << kShift}; }

   private:
    static constexpr int kShift = 12;
    static constexpr std::int64_t kNone = -(std::int64_t{1} << 47);
    std::uint32_t low_;
    std::int16_t high_;
  };

  // No lower than `end`, if there is none.
  [[nodiscard]] std::size_t next_busy(std::size_t rank, std::size_t end) const;
  // A message may have entered the channel's window: it has arrived, or the window has moved.
  [[gnu::always_inline]] void stir(Rank rank) { busy_[rank / 32] |= 1U << rank % 32; }

  const Plan& plan_;
  std::span<Cell> cells_;
  std::span<std::uint8_t> next_;
  std::span<Floor> floor_;  // by stream
  std::span<std::uint32_t> busy_;
  mutable std::array<Listed, kListWindow> listed_{};
  bool complete_ = false;
};

}  // namespace kestrel::protocol::core
