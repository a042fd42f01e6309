// Which data frames a log may take, and which a carry may keep.
#pragma once

#include <vector>

#include "can/controller.hpp"
#include "protocol/core/order/chain.hpp"

namespace kestrel::deploy {

// For one run, of which it must see every node. Each check gives the invariant that is broken, or null.
class DataInvariants {
 public:
  explicit DataInvariants(const protocol::core::Plan& plan) : plan_(plan), nodes_(plan.nodes) {}

  // For every event of a computer, and for those about its own frames at any other node.
  // `taken`: the log has just taken the event's frame as data. `alone`: Line::alone.
  const char* check_frame(NodeId node, const can::Event& event, const protocol::core::Chain& chain,
                          bool taken, bool alone = false);
  // Its log has just taken its own carry. No veto could still stop the frames up to `cleared`.
  [[nodiscard]] const char* check_carry(NodeId node, const protocol::core::Chain& chain,
                                        protocol::core::Length cleared) const;

 private:
  using Print = std::uint64_t;  // of all that is in a frame

  template <std::size_t kCount>
  struct Recent {
    std::array<Print, kCount> prints{};
    std::size_t next = 0;

    void add(Print print) { prints[next++ % kCount] = print; }
    [[nodiscard]] bool has(Print print) const { return std::ranges::find(prints, print) != prints.end(); }
  };
  struct Taken {
    std::uint64_t digest = 0;  // of the log, since a joiner's takes frames that this does not see
    Print print = 0;
  };
  static constexpr std::size_t kRoom = protocol::core::Chain::kRoom;
  struct Node {
    Recent<4 * kRoom>
        known;  // data that it has sent, attempted or read. Each is there once, whoever babbles.
    Recent<protocol::core::kBabbleFrames> sent;  // with a blank for each that was not taken as data
    Print failed = 0;                            // last
    std::array<Taken, kRoom> taken{};            // by length
  };

  const protocol::core::Plan& plan_;
  std::vector<Node> nodes_;
};

}  // namespace kestrel::deploy
