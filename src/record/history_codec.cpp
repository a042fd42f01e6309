#include "record/history_codec.hpp"

#include <algorithm>

namespace kestrel::record {
namespace {

// The tags below these are the kinds of Event.
enum class Tag : std::uint8_t {
  life = kEventNames.size(),
  fault,
  entries,
  reference,
  body,
  holding,
  segment
};

constexpr std::size_t kLongestBatch = 1 << 24;

template <class Enum, std::size_t N>
void check_named(Enum value, const std::array<std::string_view, N>& /*names*/) {
  if (static_cast<std::size_t>(value) >= N) throw_damaged("a kind is out of range");
}

template <class Io>
void code_data(Io& io, can::Bytes& data, std::uint8_t size) {
  io.bytes(data, size == kLong ? data.size() : size);
}

}  // namespace

HistoryCodec::HistoryCodec(const vehicle::Vehicle& vehicle) : all_nodes_(vehicle.all_nodes()) {
  for (const vehicle::Segment& segment : vehicle.segments) stations_.push_back(segment.all_stations());
  streams_.reserve(vehicle.streams.size());
  for (const vehicle::Stream& stream : vehicle.streams) {
    streams_.push_back(
        {.size = static_cast<std::uint8_t>(std::min<int>(stream.bytes, kLong)), .sender = stream.sender});
  }
}

HistoryCodec::StreamState& HistoryCodec::state_of(StreamId stream) {
  if (stream >= streams_.size()) throw_damaged("a stream is out of range");
  return streams_[stream];
}

void HistoryCodec::check_nodes(NodeSet nodes) const {
  if (nodes == 0 || (nodes & ~all_nodes_) != 0) throw_damaged("a node is out of range");
}

template <class Io>
void HistoryCodec::code_time(Io& io, Nanos& at) {
  io.near(Column::time, at, last_at_);
  last_at_ = at;
}

template <class Io>
void HistoryCodec::code_life(Io& io, Nanos& at, NodeId& node, std::uint32_t& life) {
  code_time(io, at);
  io.plain(Column::rare, node);
  io.plain(Column::rare, life);
  check_nodes(node < kMaxNodes ? only(node) : 0);
}

template <class Io>
void HistoryCodec::code_event(Io& io, Event& event) {
  if (event.kind == EventKind::excluded) return code_life(io, event.at, event.node, event.life);
  code_time(io, event.at);
  io.plain(Column::stream, event.stream);
  StreamState& stream = state_of(event.stream);
  io.near(Column::node, event.node, stream.sender);
  check_nodes(event.node < kMaxNodes ? only(event.node) : 0);
  io.near(Column::node, event.life, lives_[event.node]);
  lives_[event.node] = event.life;

  // The guess has 32 bits, as the number once had, so that every stored record reads as it was written.
  std::uint32_t& next = event.kind == EventKind::submit ? stream.next_submit : stream.next_outcome;
  io.near(Column::number, event.n, next);
  next = static_cast<std::uint32_t>(event.n + 1);
  if (event.kind == EventKind::submit) {
    io.near(Column::node, event.size, stream.size);
    code_data(io, event.data, event.size);
    stream.payloads[stream.payload_count++ % kRecentPayloads] = event.data;
  } else if (event.kind == EventKind::accept) {
    io.near(Column::position, event.position, stream.last_position != 0 ? stream.last_position : last_first_);
    io.plain(Column::node, event.late);
  } else if (event.kind == EventKind::refuse) {
    io.plain(Column::rare, event.reason);
    check_named(event.reason, kRefusalNames);
  }
}

template <class Io>
void HistoryCodec::code_heading(Io& io, Delivery& delivery, std::size_t& count) {
  code_time(io, delivery.at);
  code_nodes(io, delivery.nodes, last_group_);
  check_nodes(delivery.nodes);
  io.near(Column::length, delivery.first, last_first_);
  last_first_ = delivery.first;
  io.plain(Column::length, count);
  if (count == 0 || count > kLongestBatch) throw_damaged("a batch has an impossible length");
}

template <class Io>
void HistoryCodec::code_entry(Io& io, Position position, HistoryEntry& entry) {
  io.plain(Column::stream, entry.stream);
  if (entry.is_view()) {
    NodeSet members = entry.members();
    io.plain(Column::rare, members);
    entry = HistoryEntry::view(members);
    return;
  }
  StreamState& stream = state_of(entry.stream);
  stream.last_position = position;
  // The payload is usually one of the stream's last few submits: say which, or kRecentPayloads for none.
  const auto recent = [&](unsigned age) {
    return stream.payloads[(stream.payload_count - 1 - age) % kRecentPayloads];
  };
  unsigned age = 0;
  while (Io::kWrites && age < kRecentPayloads && recent(age) != entry.data) ++age;
  io.plain(Column::copy, age);
  io.near(Column::node, entry.size, stream.size);
  io.plain(Column::node, entry.late);
  if (entry.size > kLong) throw_damaged("a payload is too long");
  if (age < kRecentPayloads) {
    entry.data = recent(age);
  } else {
    code_data(io, entry.data, entry.size);
  }
}

template <class Io>
void HistoryCodec::code_fault(Io& io, Fault& fault, NodeSet nodes) {
  code_time(io, fault.at);
  io.near(Column::rare, fault.until, kNever);
  io.plain(Column::rare, fault.side);
  io.plain(Column::rare, fault.factor);
  io.plain(Column::rare, fault.frames);
  io.near(Column::rare, fault.class_index, -1);
  io.plain(Column::rare, fault.kind);
  io.plain(Column::rare, fault.node);
  io.plain(Column::rare, fault.buses);
  io.plain(Column::rare, fault.disk);
  io.plain(Column::rare, fault.kind == FaultKind::crash ? fault.lines_may_be_missing : fault.dominant);
  if (fault.kind == FaultKind::repair) io.plain(Column::rare, fault.ends);
  check_named(fault.kind, vehicle::kFaultKindNames);
  check_named(fault.ends, vehicle::kFaultKindNames);
  check_named(fault.disk, vehicle::kDiskFateNames);
  if (fault.node != kNoNode && (fault.node >= kMaxNodes || !contains(nodes, fault.node)))
    throw_damaged("a node is out of range");
}

template <class Io>
void HistoryCodec::code_holding(Io& io, Holding& holding) {
  code_time(io, holding.at);
  io.plain(Column::rare, holding.kind);
  io.plain(Column::rare, holding.node);
  io.plain(Column::rare, holding.first);
  io.near(Column::rare, holding.end, holding.first);
  if (holding.kind == Holding::Kind::read_back || holding.kind == Holding::Kind::fetched ||
      holding.kind == Holding::Kind::latest_given || holding.kind >= Holding::Kind::state_reset) {
    io.plain(Column::rare, holding.sum.plain);
    io.plain(Column::rare, holding.sum.weighted);
  }
  if (holding.kind > Holding::Kind::fetch_over) throw_damaged("a kind is out of range");
  check_nodes(holding.node < kMaxNodes ? only(holding.node) : 0);
}

template <class Io>
void HistoryCodec::code_segment_line(Io& io, SegmentLine& line) {
  io.plain(Column::rare, line.kind);
  io.plain(Column::rare, line.segment);
  check_named(line.kind, kSegmentLineNames);
  if (line.segment >= stations_.size()) throw_damaged("a segment is out of range");
  if (line.kind == SegmentLine::Kind::fault) {
    code_fault(io, line.fault, stations_[line.segment]);
    line.at = line.fault.at;
    return;
  }
  code_time(io, line.at);
  if (line.kind == SegmentLine::Kind::end) return;
  can::Frame& frame = line.frame;
  io.near(Column::number, line.since, line.at);
  io.plain(Column::rare, frame.id);
  io.plain(Column::rare, frame.extended);
  io.plain(Column::rare, frame.remote);
  io.plain(Column::rare, frame.dlc);
  io.bytes(frame.data, frame.size());
  io.plain(Column::rare, line.senders);
  io.plain(Column::rare, line.receivers);
  if (((line.senders | line.receivers) & ~stations_[line.segment]) != 0)
    throw_damaged("a node is out of range");
  if (line.kind == SegmentLine::Kind::frame) return;
  io.plain(Column::rare, line.error);
  io.plain(Column::rare, line.error_bit);
  for (std::uint64_t& word : line.waveform.words) io.plain(Column::rare, word);
  check_named(line.error, kWireErrorNames);
}

// Empty unless every one of those positions is known.
std::span<HistoryEntry> HistoryCodec::known(Position first, std::size_t count) {
  const Position offset = first - known_first_;
  if (offset > known_.size() || count > known_.size() - offset) return {};
  return std::span(known_).subspan(offset, count);
}

std::span<HistoryEntry> HistoryCodec::make_known(Position first, std::size_t count) {
  if (first - known_first_ > known_.size()) {
    known_.clear();
    known_first_ = first;
  }
  known_.resize(std::max(known_.size(), first - known_first_ + count));
  return known(first, count);
}

void HistoryCodec::put_life(ColumnWriter& out, Nanos at, NodeId node, std::uint32_t life) {
  out.plain(Column::tag, Tag::life);
  code_life(out, at, node, life);
}

void HistoryCodec::put_body(ColumnWriter& out, ByteSpan body) {
  if (!bodies_.add(body)) return;
  out.plain(Column::tag, Tag::body);
  out.body(body);
}

void HistoryCodec::put(ColumnWriter& out, Event event) {
  out.plain(Column::tag, event.kind);
  code_event(out, event);
}

void HistoryCodec::put(ColumnWriter& out, Fault fault) {
  out.plain(Column::tag, Tag::fault);
  code_fault(out, fault, all_nodes_);
}

void HistoryCodec::put(ColumnWriter& out, Holding holding) {
  out.plain(Column::tag, Tag::holding);
  code_holding(out, holding);
}

void HistoryCodec::put(ColumnWriter& out, SegmentLine line) {
  out.plain(Column::tag, Tag::segment);
  code_segment_line(out, line);
}

void HistoryCodec::put(ColumnWriter& out, const Delivery& delivery) {
  std::size_t count = delivery.entries.size();
  const std::span<const HistoryEntry> earlier = known(delivery.first, count);
  const bool same =
      !earlier.empty() && std::memcmp(earlier.data(), delivery.entries.data(), earlier.size_bytes()) == 0;
  out.plain(Column::tag, same ? Tag::reference : Tag::entries);
  Delivery heading = delivery;
  code_heading(out, heading, count);
  if (same) return;
  const std::span<HistoryEntry> entries = make_known(delivery.first, count);
  std::ranges::copy(delivery.entries, entries.begin());
  for (Position position = delivery.first; HistoryEntry & entry : entries) code_entry(out, position++, entry);
}

void HistoryCodec::get_all(ColumnReader& in, Observer& observer, std::span<const int> classes) {
  const auto pass_on = [&](ByteSpan body) { observer.on_body(body); };
  while (!in.empty()) {
    Tag tag{};
    in.plain(Column::tag, tag);
    if (tag < Tag::life) {
      Event event{.kind = static_cast<EventKind>(tag)};
      code_event(in, event);
      bodies_.visit(std::span(&event, 1), pass_on);
      observer.on_event(event);
    } else if (tag == Tag::body) {
      ByteSpan body;
      in.body(body);
      bodies_.add(body);
    } else if (tag == Tag::life) {
      Batch start;
      code_life(in, start.at, start.node, start.life);
      observer.on_life(start.at, start.node, start.life);
    } else if (tag == Tag::holding) {
      Holding holding;
      code_holding(in, holding);
      observer.on_holding(holding);
    } else if (tag == Tag::segment) {
      SegmentLine line;
      code_segment_line(in, line);
      observer.on_segment(line);
    } else if (tag == Tag::fault) {
      Fault fault;
      code_fault(in, fault, all_nodes_);
      fault.renumber_class(classes);
      observer.on_fault(fault);
    } else {
      Delivery delivery;
      std::size_t count = 0;
      code_heading(in, delivery, count);
      if (tag == Tag::entries) {
        Position position = delivery.first;
        for (HistoryEntry& entry : make_known(delivery.first, count)) code_entry(in, position++, entry);
      }
      delivery.entries = known(delivery.first, count);
      if (delivery.entries.empty()) throw_damaged("a batch refers to positions that it lacks");
      bodies_.visit(delivery.entries, pass_on);
      observer.on_delivery(delivery);
    }
  }
}

}  // namespace kestrel::record
