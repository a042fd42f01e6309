#include "ground/packets.hpp"

#include "vehicle/numbering.hpp"

namespace kestrel::ground {
namespace {

// In the header's first word, whose top three bits are the version, 0.
constexpr unsigned kIsCommand = 0x1000;
constexpr unsigned kHasSecondaryHeader = 0x0800;
constexpr unsigned kApidBits = 0x07FF;
// In its second.
constexpr unsigned kUnsegmented = 0xC000;
constexpr unsigned kCountBits = 0x3FFF;

unsigned word_at(ByteSpan bytes, std::size_t index) { return bytes[2 * index] << 8 | bytes[2 * index + 1]; }

void put(Packet& out, std::uint64_t number, int bytes) {
  while (bytes-- > 0) out.push_back(static_cast<std::uint8_t>(number >> 8 * bytes));
}

// A packet cannot be empty, so an empty command has one spare byte.
std::size_t padded(std::size_t message_bytes) { return std::max<std::size_t>(message_bytes, 1); }

void put_primary_header(Packet& out, unsigned first_word, std::uint32_t count, std::size_t bytes_after) {
  put(out, first_word, 2);
  put(out, kUnsegmented | (count & kCountBits), 2);
  put(out, bytes_after - 1, 2);
}

}  // namespace

Apids::Apids(const vehicle::Vehicle& vehicle)
    : apids_(vehicle.streams.size(), kNoApid), streams_(kNoApid + 1) {
  const std::vector<std::optional<int>> given = vehicle::apids_of(vehicle);
  for (StreamId id = 0; id < apids_.size(); ++id) {
    apids_[id] = static_cast<Apid>(given[vehicle.original(id)].value_or(kNoApid));
    if (given[id]) streams_[apids_[id]] = id;
  }
}

Label label_of(ByteSpan datagram) {
  if (datagram.size() < 4) return {};
  return {static_cast<Apid>(word_at(datagram, 0) & kApidBits),
          static_cast<std::uint16_t>(word_at(datagram, 1) & kCountBits)};
}

std::variant<Command, Reason> read_command(ByteSpan datagram, const vehicle::Vehicle& vehicle,
                                           const Apids& apids) {
  if (datagram.size() < kPrimaryHeaderBytes) return Reason::bad_length;
  if ((word_at(datagram, 0) & ~kApidBits) != kIsCommand ||
      (word_at(datagram, 1) & ~kCountBits) != kUnsegmented)
    return Reason::bad_header;
  const std::optional<StreamId> stream = apids.stream_with(label_of(datagram).apid);
  if (!stream || !vehicle.streams[*stream].ground) return Reason::bad_apid;
  const std::size_t bytes = vehicle.streams[*stream].bytes;
  const ByteSpan data = datagram.subspan(kPrimaryHeaderBytes);
  if (data.size() != padded(bytes) || data.size() != word_at(datagram, 2) + 1) return Reason::bad_length;
  return Command{*stream, data.first(bytes)};
}

void put_command_header(Packet& out, Apid apid, std::size_t message_bytes) {
  put_primary_header(out, kIsCommand | apid, 0, padded(message_bytes));
}

void put_telemetry(Packet& out, Apid apid, std::uint32_t count, Stamp stamp, ByteSpan data) {
  put_primary_header(out, kHasSecondaryHeader | apid, count,
                     kTelemetryHeaderBytes - kPrimaryHeaderBytes + data.size());
  put(out, std::chrono::floor<std::chrono::microseconds>(stamp.at).count(), 8);
  put(out, stamp.position, 8);
  out.insert(out.end(), data.begin(), data.end());
}

void put_outcome(Packet& out, std::uint32_t count, Stamp stamp, Label command, Outcome outcome,
                 std::uint32_t rejected_so_far) {
  Packet data;
  put(data, command.apid, 2);
  put(data, command.count, 2);
  put(data, static_cast<std::uint8_t>(outcome.verdict), 1);
  put(data, static_cast<std::uint8_t>(outcome.reason), 1);
  put(data, outcome.late ? 1 : 0, 1);
  put(data, rejected_so_far, 4);
  put_telemetry(out, kOutcomeApid, count, stamp, data);
}

}  // namespace kestrel::ground
