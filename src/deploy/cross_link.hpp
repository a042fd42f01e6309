// What a cross-link promises of a refill's time. The analysis prints it, and the checker holds runs to it.
#pragma once

#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

// As a disk holds it, with its tag.
constexpr int logged_bytes(int message_bytes) { return message_bytes + 2; }

inline double log_bytes_a_second(const vehicle::Vehicle& vehicle) {
  double bytes = 0;
  for (const vehicle::Stream& stream : vehicle.streams)
    bytes += stream.retired ? 0 : stream.burst * logged_bytes(stream.bytes) / Seconds(stream.period).count();
  return bytes;
}

inline constexpr int kLeastLinkMargin = 4;  // over the log's rate

// For a log of so many bytes. Nothing unless the vehicle has a link with that margin.
inline std::optional<Seconds> link_refill_time(const vehicle::Vehicle& vehicle, double bytes) {
  const double link_bytes_a_second = static_cast<double>(vehicle.hardware.cross_link_bitrate()) / 8;
  if (!vehicle.hardware.has_cross_link() ||
      link_bytes_a_second < kLeastLinkMargin * log_bytes_a_second(vehicle))
    return std::nullopt;
  return Seconds(1 + 2 * bytes / link_bytes_a_second) + 10 * vehicle.hardware.disk_sync;
}

}  // namespace kestrel::deploy
