#include "deploy/stock_timing.hpp"

#include "deploy/core_layout.hpp"

#include "can/frame.hpp"
#include "protocol/core/codec/data.hpp"
#include "vehicle/revision.hpp"

namespace kestrel::deploy {
namespace {

using namespace std::chrono_literals;

// What timeouts are counted in. However quick its host, a frame may wait behind another in the adapter.
Nanos timeout_unit(const vehicle::Vehicle& vehicle) { return std::max<Nanos>(round_trip(vehicle), 1ms); }

}  // namespace

Nanos round_trip(const vehicle::Vehicle& vehicle) {
  return vehicle.hardware.reaction + can::worst_bits(8, true) * vehicle.bit_time();
}

double adapter_load(const vehicle::Vehicle& vehicle, NodeId node) {
  double load = 0;
  for (const vehicle::Stream& stream : vehicle.streams) {
    if (stream.sender == node && !stream.retired)
      load += stream.burst * vehicle.framing.frames_for(stream.bytes) * Seconds(round_trip(vehicle)) /
              stream.period;
  }
  return load;
}

bool adapters_have_room(const vehicle::Vehicle& vehicle, const protocol::core::Plan& plan) {
  constexpr double kMostLoad = 0.3;
  constexpr int kUnitsToConfirm = 20;  // the wait for a beat, its vouches, and a few lost frames
  const auto fits = [&](const vehicle::MessageClass& one) {
    std::vector<double> load(vehicle.nodes.size());
    std::vector<Nanos> backlog(vehicle.nodes.size());
    Nanos on_the_bus{};  // every node's, since they may all be released together
    for (std::size_t id = 0; const vehicle::Stream& stream : vehicle.streams) {
      const protocol::core::StreamPlan& s = plan.streams[id++];
      if (stream.retired || s.deadline > one.deadline) continue;
      const Nanos release = stream.burst * s.parts * round_trip(vehicle);
      load[s.sender] += Seconds(release) / gap_of(stream);
      backlog[s.sender] += releases_in(stream, one.deadline) * release;
      on_the_bus += releases_in(stream, one.deadline) * stream.burst * s.parts * plan.timing.frame;
    }
    const Nanos most = std::ranges::max(backlog) + on_the_bus;
    return std::ranges::max(load) < kMostLoad &&
           (most == Nanos{0} || most + kUnitsToConfirm * timeout_unit(vehicle) <= one.deadline);
  };
  return std::ranges::all_of(vehicle.classes, fits);
}

void seat_idlest_first(const vehicle::Vehicle& vehicle, std::vector<NodeId>& computers) {
  std::ranges::stable_sort(computers, {}, [&](NodeId node) { return adapter_load(vehicle, node); });
}

protocol::core::Adapters adapters_of(const vehicle::Vehicle& vehicle) {
  if (!vehicle.hardware.is_stock()) return {};
  const std::int64_t pace = timeout_unit(vehicle) / (400 * vehicle.bit_time()) + 1;
  return {.missing = protocol::core::Adapters::kEveryAbility,
          .pace = static_cast<std::uint8_t>(std::min<std::int64_t>(pace, UINT8_MAX)),
          .crowd = 128,
          .turn = 3 * round_trip(vehicle),
          .busy = 46 * timeout_unit(vehicle)};
}

Nanos stock_beat(const vehicle::Vehicle& vehicle) {
  const Nanos spares_adapters = 6 * round_trip(vehicle);
  const Nanos spares_bus = (2500 + 60 * std::ssize(vehicle.nodes)) * vehicle.bit_time();
  return std::min(std::max(spares_adapters, spares_bus), vehicle.bound.removal / 8);
}

void pace_for_stock_adapters(const vehicle::Vehicle& vehicle, protocol::core::Timing& t) {
  const Nanos unit = timeout_unit(vehicle);
  const auto at_least = [&](Nanos& time, int units) { time = std::max(time, units * unit); };
  t.lull = 3 * round_trip(vehicle);
  t.objection = 2 * round_trip(vehicle);
  at_least(t.sync, 6);  // while a disk fails, each is announced
  at_least(t.confirm, 10);
  at_least(t.hello, 10);
  at_least(t.retry, 15);
  at_least(t.calm, 20);
  at_least(t.patience, 50);
  t.stall = std::max(t.stall, 2 * t.beat + 18 * unit);
  t.idle = t.frame + 31 * t.bit + vehicle.hardware.jitter;
  t.hush = (protocol::core::kMostQuietBeats + 2) * t.beat;
  t.announce = std::max(vehicle.hardware.accept_time() * 3 / 10 - t.disk_sync, t.disk_sync);
  t.checkpoint_beats = 0;
  t.stragglers = 50ms + t.hello;
  t.probation = vehicle.hardware.rejoin_time() * 2 / 5;
}

Nanos finest_step(const vehicle::Vehicle& vehicle, const protocol::core::Timing& t,
                  const protocol::core::StreamPlan& stream) {
  if (!vehicle.hardware.is_stock()) return 1ns;
  return ((protocol::core::kMostQuietBeats + 2) * t.beat + t.stall) / (1 << (stamp_bits(stream) - 1)) + 1ns;
}

void lay_out_stock_slots(const vehicle::Vehicle& vehicle, protocol::core::Plan& plan) {
  for (int slot = 0;
       const NodeId node : vehicle::by_rank(vehicle, vehicle.all_nodes() & ~vehicle.retired_nodes())) {
    for (const int later : {0, plan.quiet_beats / 2})
      plan.slots[(slot + later) % plan.quiet_beats] |= only(node);
    ++slot;
  }
}

}  // namespace kestrel::deploy
