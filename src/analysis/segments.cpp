#include "analysis/segments.hpp"

#include <fmt/format.h>

#include "analysis/busy_period.hpp"

namespace kestrel::analysis {
namespace {

using vehicle::Mapping;

class SegmentTimes {
 public:
  SegmentTimes(const vehicle::Vehicle& vehicle, const vehicle::Segment& segment, const Analysis& analysis)
      : vehicle_(vehicle), segment_(segment), analysis_(analysis) {}

  // The gateway holds a frame for less than the stream's least gap. None is overtaken by the next, at the
  // device or at the gateway, if it is through the segment before that is released.
  [[nodiscard]] CrossingBound of_reading(const Mapping& mapping) const {
    const vehicle::Stream& stream = vehicle_.streams[mapping.stream];
    const Nanos gap = stream.min_gap.value_or(stream.period);
    const Nanos held = gap + vehicle_.hardware.jitter + analysis_.clock_error;
    return whole(mapping, response(mapping, key_of(mapping)), gap - stream.jitter, held);
  }

  // Commands go in their order, so each may wait behind that of the lowest priority.
  [[nodiscard]] CrossingBound of_command(const Mapping& mapping) const {
    std::uint32_t level = 0;
    for (const Mapping& other : segment_.mappings)
      level = other.command ? std::max(level, key_of(other)) : level;
    Nanos time = response(mapping, level);
    std::int64_t waiting = 0;
    for (const Mapping& other : segment_.mappings) {
      const Flow flow = flow_on_segment(other);
      if (other.command && time != kNever)
        waiting += ((time + flow.jitter) / flow.period + 1) * flow.burst + (other.repeat ? 1 : 0);
    }
    if (waiting > vehicle::kMaxWaitingCommands) time = kNever;
    // After the other gateway's reading it first lets its controller's events come.
    const Nanos reaction = 2 * vehicle_.hardware.reaction;
    return whole(mapping, time, segment_.command_timeout - reaction,
                 std::min(licence_wait() + reaction, kNever));
  }

 private:
  [[nodiscard]] std::uint32_t key_of(const Mapping& mapping) const {
    return vehicle_.streams[mapping.stream].frame_with({}).arbitration_key();
  }

  // Any command may wait behind one that awaits its licence.
  [[nodiscard]] Nanos licence_wait() const {
    if (!segment_.needs_licences()) return {};
    const Nanos report = std::max(analysis_.streams[segment_.reports].worst,
                                  analysis_.streams[segment_.reports + segment_.gateways.size() - 1].worst);
    return report == kNever ? kNever : vehicle_.licence_wait(segment_, report);
  }

  // By either gateway.
  [[nodiscard]] Nanos in_group(const Mapping& mapping) const {
    const bool has_copy = mapping.stream > 0 && vehicle_.streams[mapping.stream - 1].is_copy;
    return std::max(analysis_.streams[mapping.stream].worst,
                    analysis_.streams[mapping.stream - (has_copy ? 1 : 0)].worst);
  }

  // A device knows no vehicle time. A command may have taken any time to arrive, but a late one is not
  // written.
  [[nodiscard]] Flow flow_on_segment(const Mapping& mapping) const {
    const vehicle::Stream& stream = vehicle_.streams[mapping.stream];
    Flow flow =
        flow_of(stream, can::worst_bits(stream.bytes, stream.frame_with({}).extended) * segment_.bit_time());
    flow.offset.reset();
    if (mapping.command) {
      const Nanos longest =
          vehicle_.licence_wait(segment_, vehicle_.deadline(vehicle_.streams[segment_.reports]));
      flow.jitter += std::min(in_group(mapping), vehicle_.deadline(stream)) +
                     std::min(licence_wait(), longest) + analysis_.clock_error;
    }
    return flow;
  }

  // `level`: the arbitration key of the lowest priority that it waits for.
  [[nodiscard]] Nanos response(const Mapping& own, std::uint32_t level) const {
    Contention contention;
    contention.bit = segment_.bit_time();
    contention.errors.period = vehicle_.bound.window;
    contention.errors.burst = segment_.omissions;
    Nanos lower{0};
    for (const Mapping& mapping : segment_.mappings) {
      const Nanos cost = flow_on_segment(mapping).cost;
      contention.errors.cost = std::max(contention.errors.cost, cost + kErrorBits * contention.bit);
      if (key_of(mapping) > level) lower = std::max(lower, cost);
    }
    contention.blocking = lower + contention.bit;
    for (const Mapping& mapping : segment_.mappings) {
      if (key_of(mapping) > level) continue;
      Flow flow = flow_on_segment(mapping);
      // While the gateway loads its one mailbox, a less urgent frame may slip in.
      if (mapping.command) flow.cost += vehicle_.hardware.reaction + lower;
      if (mapping.repeat) contention.blocking += flow.cost;
      (&mapping == &own ? contention.own : contention.higher.emplace_back()) = flow;
    }
    return worst_response(contention).total;
  }

  [[nodiscard]] CrossingBound whole(const Mapping& mapping, Nanos on_segment, Nanos limit,
                                    Nanos in_gateway) const {
    const Nanos group = in_group(mapping);
    const bool bounded = on_segment != kNever && group != kNever && in_gateway != kNever;
    return {mapping.stream, on_segment, limit,
            in_gateway,     group,      bounded ? on_segment + in_gateway + group : kNever};
  }

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  const Analysis& analysis_;
};

}  // namespace

std::vector<CrossingBound> crossing_bounds(const vehicle::Vehicle& vehicle, const Analysis& analysis) {
  std::vector<CrossingBound> bounds;
  for (const vehicle::Segment& segment : vehicle.segments) {
    const SegmentTimes times(vehicle, segment, analysis);
    for (const Mapping& mapping : segment.mappings)
      bounds.push_back(mapping.command ? times.of_command(mapping) : times.of_reading(mapping));
  }
  return bounds;
}

std::string assumption_about(const vehicle::Segment& segment) {
  return fmt::format(
      "The segment {} loses at most {} frames in a window, and no sender there fails over one attempt in "
      "ten. Its devices send only their streams, no faster than min_gap_ms, and each its most urgent frame "
      "first.",
      segment.name, segment.omissions);
}

}  // namespace kestrel::analysis
