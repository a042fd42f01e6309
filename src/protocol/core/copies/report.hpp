// A *report* is the part of a disk's map that one frame has room for: a position, and the runs that the disk
// lacks and holds from there on, in turn. A few of them tell a whole disk.
//
// It has an ask's identifier. A hushed computer veils it. So it may go at once after a start, when a group
// with another plan could be at work, and it shows the holders that its sender has their plan.
#pragma once

#include "protocol/core/log/pages.hpp"

namespace kestrel::protocol::core {

struct Report {
  static constexpr std::size_t kMostRuns = 6;

  Position from = 0;
  bool holds = false;  // the first run
  bool lost = false;   // as in Lister
  std::array<Position, kMostRuns> ends{};
  std::size_t runs = 0;
  Position end_digits =
      0;  // as read: the lowest bits of the end of a gap that reaches into a later era, below a 1

  // It tells as many runs as there is room for, and at least one. It may cut the last short. But a gap that
  // reaches into a later era takes in all of that, since there is room only for the last digits of its end.
  // `salt`: so that no guardian takes it for a repeat. Stock adapters have none, and no room for it.
  [[nodiscard]] can::Frame frame(const Plan& plan, std::uint32_t id, std::uint8_t salt) const;
  static Report read(const can::Frame& frame);
  // That gap then ends where it really does, if the reader's `own` disk shows which position has those
  // digits. If that has nothing of the later era, the gap ends before it: its sender may be the only holder.
  static Report read(const can::Frame& frame, const Store& own);

  // Calls `visit` with each run, and whether it is held.
  void each(auto visit) const {
    for (std::size_t i = 0; i < runs; ++i)
      visit(Range{i == 0 ? from : ends[i - 1], ends[i]}, holds == (i % 2 == 0));
  }
};

}  // namespace kestrel::protocol::core
