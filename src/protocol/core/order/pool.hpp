// The messages that a node has heard, from their arrival until the next lap takes their cells.
#pragma once

#include <span>

#include "protocol/core/codec/data_frames.hpp"
#include "protocol/core/memory.hpp"

namespace kestrel::protocol::core {

// Cells take most of a node's memory, so the flags share words with the times, which keep 18 years.
class Cell {
 public:
  enum class State : std::uint8_t { empty, waiting, ordered };

  [[nodiscard]] bool waiting() const { return state == State::waiting; }
  // In vehicle time.
  [[nodiscard]] Nanos date() const { return date_ == kUndated ? kLongAgo : Nanos{date_}; }
  void set_date(Nanos date) { date_ = std::max<std::int64_t>(date.count(), kUndated); }
  // Of its first copy.
  [[nodiscard]] Nanos arrived() const { return Nanos{arrived_}; }
  void set_arrived(Nanos at) { arrived_ = at.count(); }

  Word masked = 0;
  State state : 2 = State::empty;
  BusSet carried : 2 = 0;

 private:
  static constexpr int kTimeBits = 60;
  static constexpr std::int64_t kUndated = -(std::int64_t{1} << (kTimeBits - 1));
  std::int64_t date_ : kTimeBits = 0;

 public:
  bool credible : 1 = false;  // nothing suggests a replay, so it may be proposed
  bool verified : 1 = false;  // by a proposal's hash, so nothing replaces it before its round ends
  bool was_long : 1 = false;
  bool disputed : 1 = false;  // another payload has come for it too

 private:
  std::int64_t arrived_ : kTimeBits = 0;
};
static_assert(sizeof(Cell) == 24);

class Pool {
 public:
  Pool(const Plan& plan, Arena& arena);

  // Sequence numbers, modulo twice the channel's cells.
  [[nodiscard]] int next(Rank rank) const { return next_[rank]; }
  [[nodiscard]] int ahead(Rank rank, int sequence) const {
    return (sequence - next_[rank]) & (2 * plan_.channels[rank].cells() - 1);
  }
  [[nodiscard]] CellNo cell_at(Rank rank, int ahead) const {
    const ChannelPlan& channel = plan_.channels[rank];
    return static_cast<CellNo>(channel.first_cell + ((next_[rank] + ahead) & (channel.cells() - 1)));
  }
  // How far the cell's next message is from its channel's next, and the lap of that message.
  [[nodiscard]] int distance(CellNo cell) const {
    const Rank rank = plan_.rank_of_cell[cell];
    const ChannelPlan& channel = plan_.channels[rank];
    return (cell - channel.first_cell - next_[rank]) & (channel.cells() - 1);
  }
  [[nodiscard]] bool coming_lap(CellNo cell) const {
    const Rank rank = plan_.rank_of_cell[cell];
    return ((next_[rank] + distance(cell)) & plan_.channels[rank].cells()) != 0;
  }
  [[nodiscard]] Cell& operator[](CellNo cell) const { return cells_[cell]; }
  [[nodiscard]] Message message(CellNo cell) const {
    return {cell, coming_lap(cell) == cells_[cell].waiting(), cells_[cell].masked, cells_[cell].date()};
  }
  // Of the cell's next message.
  [[nodiscard]] Word payload(CellNo cell) const {
    return cells_[cell].masked ^ mask_of(cell, coming_lap(cell), plan_.channel_of(cell).size);
  }
  // Whether a bus has carried every part of the message that begins so far ahead, and each may be proposed.
  [[nodiscard]] bool proposable(Rank rank, int ahead) const {
    const ChannelPlan& channel = plan_.channels[rank];
    if (ahead + channel.parts > channel.window) return false;
    for (int part = channel.parts; part-- > 0;) {
      const Cell& cell = cells_[cell_at(rank, ahead + part)];
      if (!cell.waiting() || !cell.credible || cell.carried == 0) return false;
    }
    return true;
  }
  // No message of the channel has an earlier date than the last that was ordered.
  [[nodiscard]] Nanos floor(Rank rank) const { return floor_[plan_.channels[rank].stream]; }
  // It has followed this era from its start, so an empty cell has never been used.
  [[nodiscard]] bool complete() const { return complete_; }

  // Of the counters, and of the waiting messages that a bus has carried.
  [[nodiscard]] std::uint64_t digest() const;

  // The cell then holds that message, waiting, and with no flag set.
  Cell& put(CellNo number, Word masked, Nanos date, Nanos arrived) {
    const Rank rank = plan_.rank_of_cell[number];
    busy_[rank / 64] |= std::uint64_t{1} << rank % 64;
    Cell cell;
    cell.masked = masked;
    cell.state = Cell::State::waiting;
    cell.set_date(date);
    cell.set_arrived(arrived);
    return cells_[number] = cell;
  }
  // The channel's next message has been ordered.
  void consume(Rank rank) {
    Cell& cell = cells_[cell_at(rank, 0)];
    const ChannelPlan& channel = plan_.channels[rank];
    if (cell.waiting() && cell.verified && channel.role == Role::stream) floor_[channel.stream] = cell.date();
    cell.state = cell.waiting() ? Cell::State::ordered : Cell::State::empty;
    next_[rank] = static_cast<std::uint8_t>((next_[rank] + 1) & (2 * plan_.channels[rank].cells() - 1));
    stir(rank);
  }
  // Passes over everything that may be in flight, so that no late copy is taken for a new message.
  void void_window(Rank rank);
  // Nothing of the channel that came before `arrived`, or bears a date before `date`, may be proposed.
  void disown(Rank rank, Nanos arrived, Nanos date);
  // `fresh`: the counters are those of an era's start.
  void begin_install(bool fresh);
  void install(Rank rank, int next) {
    next_[rank] = static_cast<std::uint8_t>(next);
    stir(rank);
  }

  // Visits, in rising order, the channels that have a message waiting.
  template <class Visit>
  void for_each_busy(Visit visit) const {
    for (std::size_t word = 0; word < busy_.size(); ++word) {
      for (std::uint64_t rest = busy_[word]; rest != 0; rest &= rest - 1) {
        const auto rank = static_cast<Rank>(64 * word + std::countr_zero(rest));
        if (any_waiting(rank)) {
          visit(rank);
        } else {
          busy_[word] &= ~(std::uint64_t{1} << rank % 64);
        }
      }
    }
  }

 private:
  [[nodiscard]] bool any_waiting(Rank rank) const;
  // A message may have entered the channel's window: it has arrived, or the window has moved.
  void stir(Rank rank) { busy_[rank / 64] |= std::uint64_t{1} << rank % 64; }

  const Plan& plan_;
  std::span<Cell> cells_;
  std::span<std::uint8_t> next_;
  std::span<Nanos> floor_;  // by stream
  std::span<std::uint64_t> busy_;
  bool complete_ = false;
};

}  // namespace kestrel::protocol::core
