// Passes on only the part of a history that the user asked for.
#pragma once

#include <set>
#include <string>

#include "record/bodies.hpp"
#include "record/observer.hpp"

namespace kestrel::record {

// A line must meet every condition. An empty set is no condition; any other is met only by a line that has
// the field, with one of those values.
struct HistoryQuery {
  NodeSet nodes = 0;
  std::set<StreamId> streams;
  std::set<std::string, std::less<>> events;  // as in the field `ev`
  std::set<std::string, std::less<>> signals;
  Nanos from = kLongAgo;
  Nanos to = kNever;
};

// The values of `ev`.
std::vector<std::string_view> history_event_names();

class HistoryFilter final : public Observer {
 public:
  HistoryFilter(const vehicle::Vehicle& vehicle, HistoryQuery query, Observer& next)
      : vehicle_(vehicle), query_(std::move(query)), next_(next) {}

  void on_part(const Part& part) override { next_.on_part(part); }
  void on_life(Nanos at, NodeId node, std::uint32_t life) override { next_.on_life(at, node, life); }
  void on_body(ByteSpan body) override;
  void on_event(const Event& event) override;
  void on_delivery(const Delivery& delivery) override;
  void on_fault(const Fault& fault) override;
  void on_segment(const SegmentLine& line) override;
  void on_progress(Nanos at) override;

 private:
  [[nodiscard]] NodeSet wanted(NodeSet nodes) const {
    return query_.nodes == 0 ? nodes : nodes & query_.nodes;
  }
  [[nodiscard]] bool wants(Nanos at, std::string_view event, StreamId stream = kNoStream,
                           std::span<const std::uint8_t> data = {}) const;

  const vehicle::Vehicle& vehicle_;
  HistoryQuery query_;
  Observer& next_;
  Bodies bodies_;
};

}  // namespace kestrel::record
