// The bytes of the states that programs have lately given to check_state, for showing two that differ.
// A node sends only the pieces that have changed, so this keeps each one's last state and how to go back.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/turn.hpp"

namespace kestrel::sim {

using StateBytes = std::vector<std::byte>;

class StateImages {
 public:
  // Where a state is to be found again.
  struct Place {
    std::uint64_t changes = 0;
    std::size_t size = 0;
  };

  // Of the state that its node gives next.
  void add_piece(const node::Claim& piece) { pieces_[piece.node].push_back(piece); }
  Place take(const std::string& name, NodeId node);
  // Empty if it was too large, or too long ago.
  [[nodiscard]] std::optional<StateBytes> recall(const std::string& name, NodeId node, Place place,
                                                 std::uint64_t digest) const;

 private:
  struct Image {
    StateBytes bytes;  // in whole pieces. It never shrinks.
    std::size_t size = 0;
  };
  struct Change {
    const Image* image;
    std::size_t offset;
    decltype(node::Claim::text) before;
  };

  std::map<NodeId, std::vector<node::Claim>> pieces_;
  std::map<NodeId, std::map<std::string, Image>> images_;
  std::deque<Change> latest_;
  std::uint64_t changes_ = 0;
};

// Lines that show them side by side, around their first difference, and each begin with a newline.
std::string difference_text(std::string_view one_name, const StateBytes& one, std::string_view other_name,
                            const StateBytes& other);

}  // namespace kestrel::sim
