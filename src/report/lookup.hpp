// Finds single messages in a record.
#pragma once

#include "record/reader.hpp"

namespace kestrel::report {

struct Submit {
  record::Event event;
  std::vector<std::uint8_t> payload;
  std::optional<record::Event> outcome{};
};

struct Arrival {
  Nanos at{};
  record::HistoryEntry entry;
};

// Message `n` of the stream, once for each life in which it was submitted.
std::vector<Submit> find_numbered(const record::Reader& reader, StreamId stream, std::uint64_t n);
// The stream's first message from that time.
std::optional<Submit> find_next(const record::Reader& reader, StreamId stream, Nanos from);
// The first delivery of that position.
std::optional<Arrival> find_position(const record::Reader& reader, record::Position position);
// The message that arrived so.
std::optional<Submit> find_origin(const record::Reader& reader, record::Position position,
                                  const Arrival& arrival);
// When that node delivered the message.
std::optional<Arrival> find_arrival(const record::Reader& reader, const Submit& submit, NodeId node);

}  // namespace kestrel::report
