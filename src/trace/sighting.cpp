#include "trace/sighting.hpp"

#include <fmt/format.h>
#include <linux/can/error.h>

#include <span>

#include "can/any_bits.hpp"

namespace kestrel::trace {
namespace {

struct Field {
  int bits;
  std::uint8_t location;
};

constexpr auto kBaseHeader = std::to_array<Field>({{1, CAN_ERR_PROT_LOC_SOF},
                                                   {8, CAN_ERR_PROT_LOC_ID28_21},
                                                   {3, CAN_ERR_PROT_LOC_ID20_18},
                                                   {1, CAN_ERR_PROT_LOC_SRTR},
                                                   {1, CAN_ERR_PROT_LOC_IDE}});
constexpr auto kExtension = std::to_array<Field>({{5, CAN_ERR_PROT_LOC_ID17_13},
                                                  {8, CAN_ERR_PROT_LOC_ID12_05},
                                                  {5, CAN_ERR_PROT_LOC_ID04_00},
                                                  {1, CAN_ERR_PROT_LOC_RTR},
                                                  {1, CAN_ERR_PROT_LOC_RES1}});

constexpr auto kTail = std::to_array<Field>({{1, CAN_ERR_PROT_LOC_CRC_DEL},
                                             {1, CAN_ERR_PROT_LOC_ACK},
                                             {1, CAN_ERR_PROT_LOC_ACK_DEL},
                                             {7, CAN_ERR_PROT_LOC_EOF}});

// A stuff bit counts as the bit before it.
int unstuffed_index(can::FrameView frame, int wire_bit) {
  const can::AnyBits bits = can::encode(frame);
  can::BitRun run;
  int index = wire_bit;
  for (int i = 0; i <= wire_bit; ++i) {
    if (run.stuff_bit_due()) --index;
    run.push(bits.levels[i]);
  }
  return index;
}

using Fields = std::span<const Field>;

std::uint8_t location_among(std::initializer_list<Fields> parts, int index, std::uint8_t past_them) {
  for (const Fields fields : parts) {
    for (const Field& field : fields) {
      index -= field.bits;
      if (index < 0) return field.location;
    }
  }
  return past_them;
}

// In a data phase, that of the bit time's first bit.
std::uint8_t location_of(can::FrameView frame, int bit_time, int ratio) {
  const can::Shape shape = can::shape_of(frame);
  int wire_bit = 0;
  while (shape.bit_time_of(wire_bit, ratio) < bit_time) ++wire_bit;
  if (const int tail = shape.bits - can::kTailBits; wire_bit >= tail)
    return location_among({kTail}, wire_bit - tail, CAN_ERR_PROT_LOC_INTERM);
  const int fd_bits = frame.extended ? 3 : 4;  // SocketCAN has no names for FDF, BRS and ESI
  const auto rest = std::to_array<Field>({{frame.fd() ? fd_bits : 1, CAN_ERR_PROT_LOC_RES0},
                                          {4, CAN_ERR_PROT_LOC_DLC},
                                          {8 * frame.size(), CAN_ERR_PROT_LOC_DATA}});
  return location_among({kBaseHeader, frame.extended ? kExtension : Fields(), rest},
                        unstuffed_index(frame, wire_bit), CAN_ERR_PROT_LOC_CRC_SEQ);
}

ErrorFrame error_frame(std::uint8_t type, std::uint8_t location, std::uint32_t also = 0) {
  // Without CAN_ERR_BUSERROR, python-can would read it as data.
  return {CAN_ERR_PROT | CAN_ERR_BUSERROR | also, {0, 0, type, location}};
}

ErrorFrame error_frame(const record::Attempt& attempt, int ratio) {
  const std::uint8_t location = location_of(attempt.view(), attempt.error_bit, ratio);
  switch (attempt.error) {
    case record::WireError::bit:
      return error_frame(CAN_ERR_PROT_BIT, location);
    case record::WireError::stuff:
      return error_frame(CAN_ERR_PROT_STUFF, location);
    case record::WireError::form:
      return error_frame(CAN_ERR_PROT_FORM, location);
    case record::WireError::crc:
      return error_frame(CAN_ERR_PROT_UNSPEC, CAN_ERR_PROT_LOC_CRC_SEQ);
    case record::WireError::acknowledgement:
      return error_frame(CAN_ERR_PROT_UNSPEC, location, CAN_ERR_ACK);
    default:
      return error_frame(CAN_ERR_PROT_UNSPEC, CAN_ERR_PROT_LOC_UNSPEC);
  }
}

void write_timestamp(Nanos time, auto write) {
  constexpr std::size_t kDecimals = 6;
  const fmt::format_int micros(std::chrono::duration_cast<std::chrono::microseconds>(kEpoch + time).count());
  const std::string_view digits(micros.data(), micros.size());
  write(digits.substr(0, digits.size() - kDecimals));
  write(".");
  write(digits.substr(digits.size() - kDecimals));
}

}  // namespace

std::string format_timestamp(Nanos time) {
  std::string text;
  write_timestamp(time, [&](std::string_view part) { text += part; });
  return text;
}

void write_log_line(Output& out, Nanos at, std::string_view interface, std::string_view frame) {
  out.add('(');
  write_timestamp(at, [&](std::string_view part) { out.add(part); });
  out.add(") ");
  out.add(interface);
  out.add(' ');
  out.add(frame);
  out.add('\n');
}

Nanos end_of_frame(const record::Attempt& attempt, const vehicle::Vehicle& vehicle) {
  return attempt.start + can::shape_of(attempt.view()).bit_times(vehicle.framing.ratio) * vehicle.bit_time();
}

std::optional<FrameSighting> frame_of(const record::Attempt& attempt, const vehicle::Vehicle& vehicle) {
  // A cut can take a frame's receivers away after they have acknowledged it, and they then keep it.
  const bool undisturbed =
      attempt.sent && attempt.error == record::WireError::none && attempt.waveform.empty();
  if (!attempt.accepted && !undisturbed) return {};
  return FrameSighting{end_of_frame(attempt, vehicle), can::AnyFrame(attempt.view())};
}

std::optional<ErrorSighting> error_of(const record::Attempt& attempt, const vehicle::Vehicle& vehicle) {
  if (attempt.error != record::WireError::none) {
    return ErrorSighting{attempt.start + (attempt.error_bit + 1) * vehicle.bit_time(),
                         error_frame(attempt, vehicle.framing.ratio)};
  }
  if (attempt.waveform.empty()) return {};
  const Nanos end = end_of_frame(attempt, vehicle);
  if (attempt.end <= end + can::kIntermissionBits * vehicle.bit_time()) return {};
  return ErrorSighting{end, error_frame(CAN_ERR_PROT_OVERLOAD, CAN_ERR_PROT_LOC_INTERM)};
}

}  // namespace kestrel::trace
