#include "link/deputies.hpp"

namespace kestrel::link {

Deputies::Deputies(std::span<const Share> shares, const Board& board) {
  for (const Share& share : shares) {
    const auto pass_time = [&board, nodes = share.nodes](Spin& spin) {
      return (board.unanswered() & nodes) != 0 ? spin.give_way() : spin.pause();
    };
    deputies_.push_back(std::make_unique<Helper<int>>(share.core, Helper<int>::Work{ring_bell, pass_time}));
    for_each_node(share.nodes, [&](NodeId node) {
      cores_[node] = share.core;
      deputy_of_[node] = deputies_.back().get();
    });
  }
}

void Deputies::await_rings() const {
  for (const auto& deputy : deputies_) {
    while (!deputy->has_done_all()) std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

}  // namespace kestrel::link
