// Gets the *last messages*: each stream's last, which a retention limit does not drop. They are too few and
// too far apart for lists and chunks.
//
// A disk that raises its limit over entries of its own keeps them itself. So this asks only when it may have
// missed one: at a start or a rejoin, when the disk has found damage, and when its limit has passed a gap.
// It is done once it has all those of one disk that is itself whole, or else those of every disk.
//
// Each page ends in a digest of the rest, so two disks that agree exchange a few frames. If they differ, it
// first *skims* those below the oldest that it has, which goes on where an earlier life left off. What is
// then still missing costs pages that it has already, so that waits for the refill.
#pragma once

#include "protocol/core/log/journal.hpp"
#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {

class Heir : public Asker {
 public:
  Heir(Context& context, Transmitter& transmitter, Journal& journal)
      : Asker(context, transmitter, Errand::inheritance), journal_(journal) {}

  void start();
  // The message that had superseded one may have been lost meanwhile.
  void on_new_log() {
    --passes_;
    look();
  }
  // The disk may have changed.
  void look();
  // Any part of any page.
  void on_part(Seat seat, Nanos at) { heard_at_ = seat == server_ ? at : heard_at_; }
  void on_page(Seat seat, Page page);
  // `refilled`: the disk lacks nothing else that it could have. Returns when to call again.
  Nanos poll(SeatSet present, bool refilled);

  // Or else it need not be polled.
  [[nodiscard]] bool has_work() const { return unasked_ != 0; }
  [[nodiscard]] std::optional<Ask> open_ask() const {
    return active() && asked_ ? std::optional(next_ask()) : std::nullopt;
  }
  [[nodiscard]] Heritage heritage(SeatSet present) const;
  // It has yet to get some from those computers, or to sync them.
  [[nodiscard]] bool lacks(SeatSet present) const {
    return heritage(present) == Heritage::coming || (has_written_ && store().owes_sync());
  }

 private:
  void begin();
  void keep(Page& page);
  void go_to(std::optional<Position> below);
  void end_walk();
  [[nodiscard]] Ask next_ask() const {
    return {Query::last, server_, range_.first, probes_ ? kOnlyDigest : 0};
  }
  [[nodiscard]] Store& store() const { return *context_.ports.store; }

  Journal& journal_;
  std::uint32_t passes_ = 0;  // as the disk had counted them when it began
  SeatSet unasked_ = 0;
  SeatSet skimmed_ = 0;
  Seat server_ = 0;
  bool probes_ = false;       // it asks only for the digest
  bool is_vouched_ = false;   // by each page since then
  bool has_written_ = false;  // since the disk last owed no sync
};

}  // namespace kestrel::protocol::core
