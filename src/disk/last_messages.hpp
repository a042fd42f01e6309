// What a disk stands for below its retention limit.
//
// It *covers* a position if it keeps the message there, or else has no need to: the log has none there, or
// has a later one of that stream which is safe. So an entry that may never be accepted takes no other's
// place. What it does not cover it lacks, like any other part of the log.
#pragma once

#include "disk/block.hpp"

namespace kestrel::disk {

class LastMessages {
 public:
  LastMessages() = default;
  explicit LastMessages(const Manifest& manifest);

  // The disk has whatever must be kept of those, and `found` has its highest of each stream there.
  void cover(const RangeSet& ranges, const Latest& found = {});
  // Returns whether it is later than the one that was kept.
  bool keep(StreamId stream, Position position);
  // Uncovers each that the disk no longer holds. Returns whether there was any.
  bool check_against(const RangeSet& held);
  void note_safe(const RangeSet& ranges) { safe_.add(ranges); }
  // Lets go of each whose stream has a safe message in `later`.
  void drop_superseded(const Latest& later);

  [[nodiscard]] bool is_superseded(StreamId stream, Position position, const Latest& later) const;
  [[nodiscard]] Manifest manifest() const;
  [[nodiscard]] std::size_t manifest_bytes() const;
  [[nodiscard]] const RangeSet& covered() const { return covered_; }
  // The lowest range from there on that is worth telling of. One between two gaps that has no last message is
  // not: beside a dead computer each era leaves such a one, and lists would grow with the restarts.
  [[nodiscard]] std::optional<Range> shown_from(Position from, Position limit) const;
  [[nodiscard]] RangeSet uncovered(Position limit) const { return RangeSet({0, limit}).without(covered_); }
  // Entries that f+1 disks have synced, so that their places can never be closed.
  [[nodiscard]] const RangeSet& safe() const { return safe_; }
  [[nodiscard]] const std::map<Position, StreamId>& kept() const { return kept_; }
  [[nodiscard]] std::optional<Position> of(StreamId stream) const;

 private:
  RangeSet covered_;
  RangeSet safe_;
  std::map<Position, StreamId> kept_;
  std::map<StreamId, Position> by_stream_;  // the same
};

}  // namespace kestrel::disk
