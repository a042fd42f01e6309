// Finds where two runs part. Their histories are the same if each node has the same lines in the same order,
// and the same faults strike, however the lines of different nodes are interleaved.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "diff/history.hpp"

namespace kestrel::diff {

// Something of each run, in the order in which the runs were given.
template <class Thing>
using Both = std::array<Thing, 2>;

struct Difference {
  Micros at{};
  std::string node;  // empty for a fault
  // What each run has there. One that has nothing more at that instant gives that node's next line, if any.
  Both<std::optional<Line>> lines;
};

struct StreamDifference {
  std::string name;
  Both<std::uint64_t> messages{};
};

struct Comparison {
  std::optional<Difference> in_faults;
  std::optional<Difference> at_a_node;
  // The first entries of the agreed orders that differ. An order that has ended has none.
  std::optional<Both<std::optional<Logged>>> in_order;
  Micros last_difference{};
  Micros last_line{};
  Both<Totals> totals;
  std::vector<StreamDifference> streams;  // those that did not deliver the same bytes in the same order
  std::vector<record::Gap> unseen;        // dropped from either run, and so left out of all the above
  bool digests_differ = false;            // of the whole histories; looked at only if something is unseen

  [[nodiscard]] bool same() const { return !in_faults && !at_a_node && !digests_differ; }
};

// Takes the same memory however long the runs are.
Comparison compare(const Both<record::Reader>& runs);

}  // namespace kestrel::diff
