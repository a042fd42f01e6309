// The ground link's CCSDS space packets (docs/ground-link.md). Their headers are big-endian.
#pragma once

#include <variant>

#include "can/refusal.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::ground {

using Apid = std::uint16_t;
inline constexpr Apid kOutcomeApid = vehicle::kLastStreamApid + 1;
inline constexpr Apid kNoApid = kOutcomeApid + 1;  // that of idle packets
inline constexpr std::size_t kPrimaryHeaderBytes = 6;
inline constexpr std::size_t kTelemetryHeaderBytes = kPrimaryHeaderBytes + 16;

// Which stream has which APID. One that the file gives none has its place in the file, or else the lowest
// that is free.
class Apids {
 public:
  explicit Apids(const vehicle::Vehicle& vehicle);

  // kNoApid for a stream that is retired, or that programs never see.
  [[nodiscard]] Apid of(StreamId stream) const { return apids_[stream]; }
  [[nodiscard]] std::optional<StreamId> stream_with(Apid apid) const { return streams_.at(apid); }

 private:
  std::vector<Apid> apids_;
  std::vector<std::optional<StreamId>> streams_;
};

// Ground systems store the values of these two.
enum class Verdict : std::uint8_t {
  accepted,
  refused,   // no node has delivered it, or ever will
  unknown,   // it may have been delivered
  rejected,  // it is no command
};
inline constexpr auto kVerdictNames =
    std::to_array<std::string_view>({"accepted", "refused", "unknown", "rejected"});

// The sender's own refusals lie between the first two.
enum class Reason : std::uint8_t {
  none,
  sender_down = 32,
  no_run,
  link_lost,
  bad_header,
  bad_apid,
  bad_length,
  bad_user,
};
inline constexpr auto kReasonNames = std::to_array<std::string_view>(
    {"sender_down", "no_run", "link_lost", "bad_header", "bad_apid", "bad_length", "bad_user"});
constexpr Reason reason_of(Refusal refusal) { return static_cast<Reason>(static_cast<int>(refusal) + 1); }

struct Outcome {
  Verdict verdict = Verdict::accepted;
  Reason reason = Reason::none;
  bool late = false;
};

// Telemetry's secondary header.
struct Stamp {
  Nanos at{};
  std::uint64_t position = 0;
};

// What an outcome knows its command by.
struct Label {
  Apid apid = kNoApid;
  std::uint16_t count = 0;
};
Label label_of(ByteSpan datagram);

struct Command {
  StreamId stream;
  ByteSpan data;
};
std::variant<Command, Reason> read_command(ByteSpan datagram, const vehicle::Vehicle& vehicle,
                                           const Apids& apids);

using Packet = std::vector<std::uint8_t>;
// Each appends to `out`. A count wraps.
void put_command_header(Packet& out, Apid apid, std::size_t message_bytes);
void put_telemetry(Packet& out, Apid apid, std::uint32_t count, Stamp stamp, ByteSpan data);
void put_outcome(Packet& out, std::uint32_t count, Stamp stamp, Label command, Outcome outcome,
                 std::uint32_t rejected_so_far);

}  // namespace kestrel::ground
