// Gives every disk what it lacks, fewest copies first, in the time that nothing else wants.
//
// Every computer takes a *census* from the same inventories, and writes every page that passes. Only the
// first of the view asks, so one page serves all and no lesser need takes a share of the bus. Another that
// would have asked for something else has missed a page, and *objects*: it calls a new census.
#pragma once

#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {

Position entries_in(const Store& store);

class Refiller {
 public:
  Refiller(Context& context, Transmitter& transmitter, Arena& arena)
      : context_(context),
        walk_(context, transmitter, Errand::refill),
        census_(context, transmitter, Errand::census, arena),
        needs_(arena, kMostNeeds) {}

  // The computer has a new log, or the view has other computers.
  void start_over();
  // `end`: of the confirmed entries.
  void on_ask(Kind kind, const Ask& ask, Nanos at, Position end);
  void on_part(Seat seat, Nanos at);
  // A page of entries has been read to its end.
  void on_page(Seat seat, const Page& page);
  // `seats`: the view's computers. Returns when to call again.
  Nanos poll(SeatSet seats, Position era_first, Position end);

  [[nodiscard]] bool busy() const { return asks_ && (census_.active() || walk_.active()); }
  // Neither figure is 0 before a census has shown it.
  [[nodiscard]] Shortfall shortfall() const;

 private:
  static constexpr std::size_t kMostNeeds = 16;

  struct Need {
    Range range;
    SeatSet holders = 0;
    int copies = 0;        // on disks that work
    bool rescues = false;  // copying it gives it f+1
  };

  void begin_census(Position end);
  void count(const Stretch& stretch, SeatSet seats);
  void object_if_behind(Position end);

  Context& context_;
  Walk walk_;
  Survey census_;
  List<Need> needs_;  // the most pressing first
  Shortfall shortfall_;
  Shortfall counted_;  // so far
  Nanos census_at_ = kLongAgo;
  Nanos counted_at_ = kLongAgo;
  Nanos objected_at_ = kLongAgo;
  Position asked_for_ = kNoPosition;  // by the first computer, since the last poll
  bool asks_ = false;
  bool outdated_ = true;
  bool copied_ = false;  // since the last census
};

}  // namespace kestrel::protocol::core
