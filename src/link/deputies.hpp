// Threads that hand other cores over to nodes' processes (journal/several-cores.md).
//
// Waking a process on an idle core takes longer than its turn. So each core has a deputy, which keeps it
// awake, rings the bells there and gives way, as the bus does on its own.
#pragma once

#include <memory>

#include "link/board.hpp"
#include "link/crew.hpp"
#include "link/helper.hpp"

namespace kestrel::link {

class Deputies {
 public:
  // Throws std::system_error if there can be no more threads.
  Deputies(std::span<const Share> shares, const Board& board);

  [[nodiscard]] int core_of(NodeId node) const { return cores_[node]; }
  // The bell must stay open until its node has answered, or await_rings() has returned.
  void ring(NodeId node, const Fd& bell) { deputy_of_[node]->give(bell.get()); }
  void await_rings() const;

 private:
  std::array<int, kMaxNodes> cores_{};
  std::array<Helper<int>*, kMaxNodes> deputy_of_{};
  std::vector<std::unique_ptr<Helper<int>>> deputies_;
};

}  // namespace kestrel::link
