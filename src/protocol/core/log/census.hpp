// What one computer knows of the others' disks: who is there, and which of its own entries each one lacks.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/log/frontier.hpp"

namespace kestrel::protocol::core {

// Entries that the same disks lack.
struct Stretch {
  Range range;
  SeatSet holders = 0;   // of the computers that are present
  SeatSet absent = 0;    // other computers that held them when they were last heard
  bool awaited = false;  // its senders cannot be told `accept` until it has been copied

  [[nodiscard]] int copies() const { return std::popcount(holders); }
  // The buses work towards each other. But an `accept` waits for all that is before it, so there both go up.
  [[nodiscard]] bool downwards(BusId bus) const { return bus == 0 && !awaited; }
};

class Census {
 public:
  static constexpr std::size_t kMostDebts = Inventory::kMostRanges;  // to each computer

  Census(Context& context, const Tip& tip, Arena& arena);

  void on_announcement(Seat seat, BusId bus, const Announcement& announcement);
  void on_inventory(Seat seat, BusId bus, const Inventory& inventory);
  void on_removed(NodeSet nodes);
  // This computer's page of the refill on that bus. It is empty if there is none.
  void on_sending(BusId bus, Range range) { under_way_[bus] = range; }
  // Whoever is on that bus has taken these entries. If not, its next inventory will say so.
  void on_copied(BusId bus, Range range);

  // Some entry is short of copies, and later ones may have theirs. It says so even if it lacks that entry,
  // since the holders may be gone.
  [[nodiscard]] bool mending() const;
  // Not everything before it is known to be on f+1 disks, so announcing it could be what overtakes a hole.
  [[nodiscard]] bool follows_a_hole(Position position) const {
    return std::max(frontier_.position(), oldest_awaited()) < position;
  }
  // This disk's ranges below `limit`, but no more than `most`.
  [[nodiscard]] Inventory inventory(Position limit, std::size_t most) const;
  [[nodiscard]] std::uint64_t missing() const;
  // Some sender may be waiting for an entry that this disk lacks.
  [[nodiscard]] bool lacks_awaited() const;
  // The stretch with the fewest copies that some computer on that bus lacks, if it falls to this one to send
  // it.
  [[nodiscard]] std::optional<Stretch> duty(BusId bus) const;
  // The fewest that any entry of that page has, of those that somebody still lacks.
  [[nodiscard]] std::optional<int> copies_under_way(BusId bus) const;
  // No computer that is present has a fuller disk.
  [[nodiscard]] bool fullest() const;
  [[nodiscard]] bool owes() const;
  [[nodiscard]] Shortfall shortfall() const;
  // Other computers whose next announcement is not yet overdue, and when the first will be.
  [[nodiscard]] SeatSet punctual() const;
  [[nodiscard]] Nanos next_overdue() const;
  // Without this disk they are too few for an `accept`.
  [[nodiscard]] bool needed() const { return std::popcount(punctual()) <= context_.plan.crashes; }
  // Members whose last word was that their disks fail.
  [[nodiscard]] SeatSet failing() const { return failing_; }
  [[nodiscard]] Nanos last_heard(Seat seat) const { return std::ranges::max(peers_[seat].heard); }
  // Computers that it has heard, but whose inventories it lacks.
  [[nodiscard]] SeatSet unknown() const { return heard(kBothBuses) & ~known_; }

 private:
  struct Peer {
    std::array<Range, kMostDebts> debts{};  // falling
    std::size_t count = 0;
    Range announced;
    std::uint64_t missing = 0;
    bool newcomer = false;  // it may not yet know what the others lack
    Nanos overdue = kLongAgo;
    std::array<Nanos, kBusCount> heard{kLongAgo, kLongAgo};

    [[nodiscard]] std::span<const Range> owed() const { return std::span(debts).first(count); }
    void add(Range range);
    void remove(Range range);
  };

  [[nodiscard]] Position first_awaited() const;
  [[nodiscard]] Position awaited_from() const;
  [[nodiscard]] Position oldest_awaited() const;
  [[nodiscard]] SeatSet heard(BusSet buses) const;
  [[nodiscard]] SeatSet present(BusSet buses) const;
  template <class Visit>
  void each_stretch(Visit visit) const;

  Context& context_;
  const Tip& tip_;
  std::span<Peer> peers_;  // by seat, its own included
  Frontier frontier_;
  Position safe_end_ = 0;  // of the highest entry that is on f+1 disks
  std::array<Range, kBusCount> under_way_{};
  Position recent_;    // positions whose senders may still be waiting
  SeatSet known_ = 0;  // it has had their inventories
  SeatSet failing_ = 0;
};

}  // namespace kestrel::protocol::core
