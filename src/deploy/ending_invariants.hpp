// What must be true for a jury to end an era. Each check returns the invariant that is broken, or null.
#pragma once

#include <map>

#include "protocol/core/follower.hpp"
#include "protocol/core/log/witness.hpp"

namespace kestrel::deploy {

// For one run, of which it must see every computer.
class EndingInvariants {
 public:
  using Position = protocol::Position;
  using Follower = protocol::core::Follower;

  // One life of one computer.
  struct Seen {
    Position bars_end = 0;
    bool has_failed = false;  // a sync
    bool was_member = false;
  };

  // It has announced that.
  void note_synced(const Follower& node, Position end);
  // When it is first a member.
  [[nodiscard]] const char* check_mark(const Follower& node, const protocol::core::Witness& witness,
                                       const Seen& seen);
  // After each sync.
  [[nodiscard]] const char* check_bars(const Follower& node, Seen& seen);

 private:
  std::map<NodeId, Position> synced_;      // the end of what each disk has announced
  std::map<Position, Position> accepted_;  // the end, by the first position of each era
  std::map<Position, int> old_disks_;      // that its founding had
  bool is_past_limit_ = false;
};

}  // namespace kestrel::deploy
