// Says whether a line of one run is the same as a line of another. Nodes, streams and classes are matched by
// name, since the two vehicles may list them in different orders, or have different ones.
#pragma once

#include <vector>

#include "diff/line.hpp"
#include "record/json_lines.hpp"

namespace kestrel::diff {

// The numbers that one name has in the two vehicles.
struct Pair {
  static constexpr int kAbsent = -1;
  int one = kAbsent;
  int other = kAbsent;
};

class Pairing {
 public:
  Pairing(const vehicle::Vehicle& one, const vehicle::Vehicle& other);

  // Each list has all of the first vehicle's, in its order, and then those that only the other has.
  [[nodiscard]] const std::vector<Pair>& nodes() const { return nodes_; }
  [[nodiscard]] const std::vector<Pair>& streams() const { return streams_; }

  // No number of a node, stream or segment stands for one name in one vehicle and another in the other.
  [[nodiscard]] bool numbers_agree() const { return numbers_agree_; }
  [[nodiscard]] bool same_nodes(NodeSet one, NodeSet other) const;
  [[nodiscard]] bool same_stream(StreamId one, StreamId other) const {
    return streams_.at(one).other == other;
  }
  // Apart from when and at which nodes they happened.
  [[nodiscard]] bool same(const Line& one, const Line& other) const;
  [[nodiscard]] bool same(const Logged& one, const Logged& other) const;

 private:
  [[nodiscard]] bool same(const record::Event& one, const record::Event& other) const;
  [[nodiscard]] bool same(record::Fault one, const record::Fault& other) const;
  static bool same(const OnSegment& one, const OnSegment& other) { return one.text == other.text; }

  std::vector<Pair> nodes_;
  std::vector<Pair> streams_;
  std::vector<Pair> classes_;
  bool numbers_agree_;
  NodeSet moved_ = 0;  // the first vehicle's nodes that have another number in the other, or none
  record::LineFormat others_format_;
};

}  // namespace kestrel::diff
