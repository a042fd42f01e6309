// What must be true of the computers' disks. Each check returns the invariant that is broken, or null.
#pragma once

#include <map>

#include "protocol/core/order/chain.hpp"

namespace kestrel::deploy {

// For one run, of which it must see every computer.
class DiskInvariants {
 public:
  using Position = protocol::Position;

  // One life of one computer, when it was last checked.
  struct Seen {
    Position given = 0;       // of its log
    std::uint64_t cover = 0;  // a digest of what it covers
    bool is_new = true;
  };

  // It is about to say that each entry below `end` is safe, or synced on its disk.
  [[nodiscard]] static const char* check_announcement(const protocol::Store& store, Position safe,
                                                      Position end);
  // Only a vehicle with a retention limit needs these. The first is for each log that is trusted.
  void note_log(const protocol::core::Chain& chain, Seen& seen);
  void note_safe(protocol::Range safe);
  [[nodiscard]] const char* check_limit(NodeId node, const protocol::Store& store, Seen& seen);

 private:
  struct Last {
    Position position = 0;
    bool is_safe = false;
    NodeSet keepers = 0;
  };

  std::map<StreamId, Last> last_;  // that has been delivered in this run
  protocol::Range safe_{};         // of the latest era
  Position found_ = 0;             // the end of what the disks held when their computers started
};

}  // namespace kestrel::deploy
