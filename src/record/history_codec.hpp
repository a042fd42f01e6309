// Events, deliveries and faults to and from columns. Each chunk starts afresh, so it can be read alone.
#pragma once

#include <vector>

#include "record/bodies.hpp"
#include "record/columns.hpp"
#include "record/observer.hpp"

namespace kestrel::record {

class HistoryCodec {
 public:
  explicit HistoryCodec(const vehicle::Vehicle& vehicle);

  void put_life(ColumnWriter& out, Nanos at, NodeId node, std::uint32_t life);
  void put_body(ColumnWriter& out, ByteSpan body);
  void put(ColumnWriter& out, Event event);
  void put(ColumnWriter& out, const Delivery& delivery);
  void put(ColumnWriter& out, Fault fault);
  void put(ColumnWriter& out, Holding holding);
  void put(ColumnWriter& out, SegmentLine line);
  // `classes` renumbers the classes that faults name.
  void get_all(ColumnReader& in, Observer& observer, std::span<const int> classes = {});

 private:
  static constexpr unsigned kRecentPayloads = 8;

  // What the chunk has said about a stream so far: the guesses for what it says next.
  struct StreamState {
    std::array<can::Bytes, kRecentPayloads> payloads{};
    unsigned payload_count = 0;
    std::uint32_t next_submit = 0;
    std::uint32_t next_outcome = 0;
    Position last_position = 0;
    std::uint8_t size = 0;
    NodeId sender = 0;
  };

  template <class Io>
  void code_time(Io& io, Nanos& at);
  template <class Io>
  void code_life(Io& io, Nanos& at, NodeId& node, std::uint32_t& life);
  template <class Io>
  void code_event(Io& io, Event& event);
  template <class Io>
  void code_heading(Io& io, Delivery& delivery, std::size_t& count);
  template <class Io>
  void code_entry(Io& io, Position position, HistoryEntry& entry);
  template <class Io>
  void code_fault(Io& io, Fault& fault, NodeSet nodes);
  template <class Io>
  void code_holding(Io& io, Holding& holding);
  template <class Io>
  void code_segment_line(Io& io, SegmentLine& line);

  StreamState& state_of(StreamId stream);
  void check_nodes(NodeSet nodes) const;
  std::span<HistoryEntry> known(Position first, std::size_t count);
  std::span<HistoryEntry> make_known(Position first, std::size_t count);

  std::vector<StreamState> streams_;
  std::array<std::uint32_t, kMaxNodes> lives_{};
  std::vector<HistoryEntry> known_;  // the latest copy of each position from known_first_, for references
  Bodies bodies_;
  Position known_first_ = 0;
  Position last_first_ = 0;
  NodeSet last_group_ = 0;
  NodeSet all_nodes_;
  std::vector<NodeSet> stations_;  // by segment
  Nanos last_at_{};
};

}  // namespace kestrel::record
