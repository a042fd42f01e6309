// An attempt as a SocketCAN interface on that bus would show it: a frame, an error frame, or both.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "record/events.hpp"
#include "trace/output.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::trace {

inline constexpr std::array<std::string_view, kBusCount> kInterfaceNames{"can0", "can1"};
// In a candump log, for what passes behind a cut through both cables.
inline constexpr std::array<std::string_view, kBusCount> kCutInterfaceNames{"behind0", "behind1"};

// The Unix time that stands for vehicle time 0. Tools take a time below 1 s for one that is not set, and with
// this round number the vehicle time can still be read off.
inline constexpr std::chrono::seconds kEpoch{1'000'000'000};

// A vehicle time as Unix seconds, with the six decimals that can-utils insists on.
std::string format_timestamp(Nanos time);
// As `candump -L` writes it.
void write_log_line(Output& out, Nanos at, std::string_view interface, std::string_view frame);

// As in linux/can/error.h.
struct ErrorFrame {
  std::uint32_t error_class = 0;
  can::Bytes data{};
};

struct FrameSighting {
  Nanos at{};  // the end of its last bit
  can::AnyFrame frame;
};
struct ErrorSighting {
  Nanos at{};  // the end of the bit in which it was first detected
  ErrorFrame frame;
};

// When its last end-of-frame bit ends, if it is undisturbed.
Nanos end_of_frame(const record::Attempt& attempt, const vehicle::Vehicle& vehicle);
// Every copy that some receiver accepted, so a frame that was sent again appears again.
std::optional<FrameSighting> frame_of(const record::Attempt& attempt, const vehicle::Vehicle& vehicle);
// An error or an overload.
std::optional<ErrorSighting> error_of(const record::Attempt& attempt, const vehicle::Vehicle& vehicle);

}  // namespace kestrel::trace
