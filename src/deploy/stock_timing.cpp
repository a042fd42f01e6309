#include "deploy/stock_timing.hpp"

#include "can/frame.hpp"
#include "vehicle/revision.hpp"

namespace kestrel::deploy {
namespace {

using namespace std::chrono_literals;
int K(const char* n, int d) { const char* v = getenv(n); return v ? atoi(v) : d; }

}  // namespace

Nanos round_trip(const vehicle::Vehicle& vehicle) {
  return vehicle.hardware.reaction + can::worst_bits(8, true) * vehicle.bit_time();
}

Nanos unit(const vehicle::Vehicle& vehicle) { return std::max<Nanos>(round_trip(vehicle), K("K_FLOOR", 1000) * 1us); }

protocol::core::Adapters adapters_of(const vehicle::Vehicle& vehicle) {
  if (!vehicle.hardware.is_stock()) return {};
  const std::int64_t pace = unit(vehicle) / (K("K_PACE", 400) * vehicle.bit_time()) + 1;
  return {.stock = true, .pace = static_cast<std::uint8_t>(std::min<std::int64_t>(pace, UINT8_MAX))};
}

Nanos stock_beat(const vehicle::Vehicle& vehicle) {
  return std::min(std::max(K("K_BEAT", 6) * round_trip(vehicle), (K("K_BB", 2500) + K("K_NB", 60) * std::ssize(vehicle.nodes)) * vehicle.bit_time()), vehicle.bound.removal / 8);
}

void pace_for_stock_adapters(const vehicle::Vehicle& vehicle, protocol::core::Timing& t) {
  const Nanos trip = unit(vehicle);
  const auto at_least = [&](Nanos& time, int trips) { time = std::max(time, trips * trip); };
  t.lull = K("K_LULL", 3) * round_trip(vehicle);
  t.objection = K("K_OBJ", 2) * round_trip(vehicle);
  at_least(t.confirm, K("K_CONFIRM", 10));
  at_least(t.hello, K("K_HELLO", 10));
  at_least(t.calm, K("K_CALM", 20));
  t.stall = std::max(t.stall, 2 * t.beat + K("K_STALL", 18) * trip);
  at_least(t.retry, K("K_RETRY", 15));
  at_least(t.patience, K("K_PATIENCE", 50));
  t.idle = t.frame + 31 * t.bit + vehicle.hardware.jitter;
  t.hush = (protocol::core::kMostQuietBeats + 2) * t.beat;
  if (K("K_ANN", 30)) t.announce = std::max(vehicle.hardware.accept_time() * K("K_ANN", 30) / 100 - t.disk_sync, t.disk_sync);
  t.checkpoint_beats = 0;
  t.stragglers = 50ms + t.hello;
  t.probation = vehicle.hardware.rejoin_time() * K("K_PROB", 40) / 100;
}

void lay_out_stock_slots(const vehicle::Vehicle& vehicle, protocol::core::Plan& plan) {
  for (int slot = 0; const NodeId node : vehicle::by_rank(vehicle, vehicle.all_nodes() & ~vehicle.retired_nodes())) {
    for (const int later : {0, plan.quiet_beats / 2}) plan.slots[(slot + later) % plan.quiet_beats] |= only(node);
    ++slot;
  }
}

}  // namespace kestrel::deploy
