#include "node/log_options.hpp"

#include <cmath>

#include "deploy/relief.hpp"
#include "node/state/checkpoint.hpp"

namespace kestrel::node {

// The retention time as a count of messages, at the fastest that the streams may go.
disk::LogOptions log_options(const vehicle::Vehicle& vehicle, std::function<Nanos()> clock) {
  disk::LogOptions options{.overlaps_syncs = true, .clock = std::move(clock)};
  if (!vehicle.hardware.disk_retention) return options;
  options.retain_entries = 0;
  options.retention_grain = vehicle.retention_grain().value();
  if (!vehicle.states.empty())
    options.retention_floor = [states = vehicle.states](protocol::Store& disk) {
      return retention_floor(states, disk);
    };
  options.retain_per_start.resize(vehicle.nodes.size());
  // Admission lets a stream run 1% fast by its sender's clock, one release and its jitter ahead, and
  // further after each surge.
  const double haste = (1 + vehicle.hardware.clock_ppm * 1e-6) / 0.99;
  for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams) {
    if (vehicle.is_stand_in(id++)) continue;
    const Nanos gap = stream.min_gap.value_or(stream.period);
    const Nanos relief = deploy::relief_of(stream);
    const auto messages_in = [&](Nanos time) {
      const auto gained =
          relief * (time * haste / protocol::core::relief_gap(deploy::kAfterSurge, relief) + 1);
      return static_cast<std::uint64_t>(std::ceil((time + gained) * haste / gap) + 2) * stream.burst;
    };
    // A message may be ordered after one that was submitted a deadline later.
    *options.retain_entries +=
        messages_in(*vehicle.hardware.disk_retention + vehicle.deadline(stream) + stream.jitter);
    options.retain_per_start[stream.sender] += messages_in(stream.jitter);
  }
  return options;
}

}  // namespace kestrel::node
