#include "trace/sighting.hpp"

#include <fmt/format.h>
#include <linux/can/error.h>

#include <span>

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

// A stuff bit counts as the bit before it.
int unstuffed_index(const can::Frame& frame, int wire_bit) {
  const can::WireBits bits = can::encode(frame);
  can::BitRun run;
  int index = wire_bit;
  for (int i = 0; i <= wire_bit && i < bits.size - can::kTailBits; ++i) {
    if (run.stuff_bit_due()) --index;
    run.push(bits.levels[i]);
  }
  return index;
}

std::uint8_t location_of(const can::Frame& frame, int wire_bit) {
  const auto rest = std::to_array<Field>({{1, CAN_ERR_PROT_LOC_RES0},
                                          {4, CAN_ERR_PROT_LOC_DLC},
                                          {8 * frame.size(), CAN_ERR_PROT_LOC_DATA},
                                          {can::kCrcBits, CAN_ERR_PROT_LOC_CRC_SEQ},
                                          {1, CAN_ERR_PROT_LOC_CRC_DEL},
                                          {1, CAN_ERR_PROT_LOC_ACK},
                                          {1, CAN_ERR_PROT_LOC_ACK_DEL},
                                          {7, CAN_ERR_PROT_LOC_EOF}});
  using Fields = std::span<const Field>;
  int index = unstuffed_index(frame, wire_bit);
  for (const Fields fields : {Fields(kBaseHeader), frame.extended ? kExtension : Fields(), Fields(rest)}) {
    for (const Field& field : fields) {
      index -= field.bits;
      if (index < 0) return field.location;
    }
  }
  return CAN_ERR_PROT_LOC_INTERM;
}

ErrorFrame error_frame(std::uint8_t type, std::uint8_t location, std::uint32_t also = 0) {
  // Without CAN_ERR_BUSERROR, python-can would read it as data.
  return {CAN_ERR_PROT | CAN_ERR_BUSERROR | also, {0, 0, type, location}};
}

ErrorFrame error_frame(const record::Attempt& attempt) {
  const std::uint8_t location = location_of(attempt.frame, attempt.error_bit);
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

}  // namespace

std::string format_timestamp(Nanos time) {
  const auto micros = std::chrono::duration_cast<std::chrono::microseconds>(kEpoch + time).count();
  return fmt::format("{}.{:06}", micros / 1'000'000, micros % 1'000'000);
}

std::optional<FrameSighting> frame_of(const record::Attempt& attempt, Nanos bit_time) {
  // A cut can take a frame's receivers away after they have acknowledged it, and they then keep it.
  const bool undisturbed =
      attempt.sent && attempt.error == record::WireError::none && attempt.waveform.empty();
  if (!attempt.accepted && !undisturbed) return {};
  return FrameSighting{attempt.start + can::wire_length(attempt.frame) * bit_time, attempt.frame};
}

std::optional<ErrorSighting> error_of(const record::Attempt& attempt, Nanos bit_time) {
  if (attempt.error != record::WireError::none) {
    return ErrorSighting{attempt.start + (attempt.error_bit + 1) * bit_time, error_frame(attempt)};
  }
  if (attempt.waveform.empty()) return {};
  const int length = can::wire_length(attempt.frame);
  if (attempt.end - attempt.start <= (length + can::kIntermissionBits) * bit_time) return {};
  return ErrorSighting{attempt.start + length * bit_time,
                       error_frame(CAN_ERR_PROT_OVERLOAD, CAN_ERR_PROT_LOC_INTERM)};
}

}  // namespace kestrel::trace
