#include "diff/comparison.hpp"

#include <algorithm>
#include <deque>

#include "diff/pairing.hpp"
#include "record/history_digest.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::diff {
namespace {

using Instant = Both<std::span<const Line>>;
using Mismatch = std::optional<Both<std::optional<Line>>>;

bool is_line_of(const Line& line, int node) {
  return node != Pair::kAbsent && contains(line.nodes, static_cast<NodeId>(node));
}

bool is_fault_of(const Line& line, int node) {
  const auto* fault = std::get_if<record::Fault>(&line.what);
  return fault != nullptr ? fault->node == node
                          : node == kNoNode && std::holds_alternative<OnSegment>(line.what);
}

// The first lines that differ, of those that belong to the node.
Mismatch mismatch(const Pairing& pairing, const Instant& lines, Pair node, auto belongs) {
  const auto next = [&](std::span<const Line>& rest, int whose) -> std::optional<Line> {
    const auto found = std::ranges::find_if(rest, [&](const Line& line) { return belongs(line, whose); });
    if (found == rest.end()) return std::nullopt;
    rest = {found + 1, rest.end()};
    return *found;
  };
  for (Instant rest = lines;;) {
    const auto one = next(rest[0], node.one);
    const auto other = next(rest[1], node.other);
    if (!one && !other) return std::nullopt;
    if (!one || !other || !pairing.same(*one, *other)) return {{one, other}};
  }
}

// A run's agreed order, an entry at a time.
class Order final : record::Observer {
 public:
  Order(const record::Reader& reader, const Unseen& unseen)
      : unseen_(unseen), playback_(reader, *this, unseen.rest_of(reader)) {}

  std::optional<Logged> next() {
    while (entries_.empty()) {
      if (!playback_.step()) return std::nullopt;
    }
    const Logged first = entries_.front();
    entries_.pop_front();
    return first;
  }

 private:
  void on_delivery(const record::Delivery& delivery) override {
    if (unseen_.has(delivery.at)) return;
    for (record::Position position = delivery.first; record::HistoryEntry entry : delivery.entries) {
      entry.late = false;  // which is each node's own judgement
      if (order_.is_new(position)) entries_.push_back({position, entry});
      ++position;
    }
  }

  const Unseen& unseen_;
  FirstDeliveries order_;
  std::deque<Logged> entries_;
  record::Playback playback_;
};

class Comparer {
 public:
  explicit Comparer(const Both<record::Reader>& runs) : runs_(runs), pairing_(vehicle(0), vehicle(1)) {
    for (const record::Reader& run : runs) unseen_.add(run.gaps());
  }

  Comparison compare() {
    compare_histories();
    if (found_.at_a_node) {
      find_next_lines(*found_.at_a_node);
      compare_orders();
      compare_streams();
    }
    compare_what_is_gone();
    return found_;
  }

 private:
  [[nodiscard]] const vehicle::Vehicle& vehicle(int side) const { return runs_[side].info().vehicle; }

  void compare_histories() {
    History one(runs_[0], unseen_);
    History other(runs_[1], unseen_);
    for (Micros at{}; (at = std::min(one.next_time(), other.next_time())) != Micros::max();) {
      found_.last_line = at;
      const Instant lines{one.take(at), other.take(at)};
      if (line_for_line_alike(lines)) continue;
      const bool in_faults = faults_differ(at, lines);
      if (nodes_differ(at, lines) || in_faults) found_.last_difference = at;
    }
    found_.totals = {one.totals(), other.totals()};
  }

  void compare_what_is_gone() {
    for (const record::Reader& run : runs_) {
      if (!run.gaps().empty() && !unseen_.has(run.gaps().back().to - Nanos{1}))
        throw vehicle::InputError("a run is still going, and its --keep dropped what was being compared");
    }
    found_.unseen = unseen_.gaps();
    if (found_.unseen.empty()) return;
    if (!pairing_.numbers_agree()) {
      if (!found_.same()) return;
      throw vehicle::InputError(
          "what --keep has left is the same, but the rest cannot be compared, since the vehicles list their "
          "nodes, streams or segments differently; `kestrel replay` brings it back");
    }
    Both<record::HistoryDigest> digests{record::HistoryDigest(vehicle(0)), record::HistoryDigest(vehicle(1))};
    for (const int side : {0, 1})
      runs_[side].replay(digests[side], {.attempts = false, .from = runs_[side].checkpoint_before(kNever)});
    found_.digests_differ = digests[0].differs_from(digests[1]);
  }

  // The usual case, which needs no look at each node.
  [[nodiscard]] bool line_for_line_alike(const Instant& lines) const {
    return std::ranges::equal(lines[0], lines[1], [&](const Line& one, const Line& other) {
      return pairing_.same_nodes(one.nodes, other.nodes) && pairing_.same(one, other);
    });
  }

  bool faults_differ(Micros at, const Instant& lines) {
    const auto is_fault = [](const Line& line) { return line.nodes == 0; };
    if (std::ranges::none_of(lines[0], is_fault) && std::ranges::none_of(lines[1], is_fault)) return false;
    const auto differ = [&](Pair node) {
      const Mismatch faults = mismatch(pairing_, lines, node, is_fault_of);
      if (faults && !found_.in_faults) found_.in_faults = {at, "", *faults};
      return faults.has_value();
    };
    return differ({kNoNode, kNoNode}) || std::ranges::any_of(pairing_.nodes(), differ);
  }

  bool nodes_differ(Micros at, const Instant& lines) {
    Both<Line> all;  // for the nodes that have any line
    for (const int side : {0, 1}) {
      for (const Line& line : lines[side]) all[side].nodes |= line.nodes;
    }
    return std::ranges::any_of(pairing_.nodes(), [&](Pair node) {
      if (!is_line_of(all[0], node.one) && !is_line_of(all[1], node.other)) return false;
      const Mismatch differing = mismatch(pairing_, lines, node, is_line_of);
      if (differing && !found_.at_a_node) {
        first_node_ = node;
        found_.at_a_node = {at, name_of(&vehicle::Vehicle::nodes, node), *differing};
      }
      return differing.has_value();
    });
  }

  // That line can be any time later. To read the record again is cheaper than to hold all that lies between.
  void find_next_lines(Difference& difference) const {
    for (const int side : {0, 1}) {
      const int node = side == 0 ? first_node_.one : first_node_.other;
      if (difference.lines[side] || node == Pair::kAbsent) continue;
      difference.lines[side] = History(runs_[side], unseen_).find([&](const Line& line) {
        return line.at > difference.at && is_line_of(line, node);
      });
    }
  }

  // Also a reading of its own, since one run can reach a position long before the other.
  void compare_orders() {
    Order ones(runs_[0], unseen_);
    Order others(runs_[1], unseen_);
    while (!found_.in_order) {
      const auto one = ones.next();
      const auto other = others.next();
      if (!one && !other) return;
      if (!one || !other || !pairing_.same(*one, *other)) found_.in_order = {{one, other}};
    }
  }

  void compare_streams() {
    const auto total = [&](int side, int stream) {
      return stream == Pair::kAbsent ? StreamTotal{} : found_.totals[side].streams[stream];
    };
    for (const Pair stream : pairing_.streams()) {
      const StreamTotal one = total(0, stream.one);
      const StreamTotal other = total(1, stream.other);
      if (one != other)
        found_.streams.push_back(
            {name_of(&vehicle::Vehicle::streams, stream), {one.messages, other.messages}});
    }
  }

  [[nodiscard]] std::string name_of(auto list, Pair pair) const {
    return (pair.one != Pair::kAbsent ? (vehicle(0).*list)[pair.one] : (vehicle(1).*list)[pair.other]).name;
  }

  const Both<record::Reader>& runs_;
  Pairing pairing_;
  Unseen unseen_;
  Comparison found_;
  Pair first_node_;  // of found_.at_a_node
};

}  // namespace

Comparison compare(const Both<record::Reader>& runs) { return Comparer(runs).compare(); }

}  // namespace kestrel::diff
