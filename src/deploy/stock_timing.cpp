#include "deploy/stock_timing.hpp"

#include "can/frame.hpp"

namespace kestrel::deploy {
namespace {

using namespace std::chrono_literals;

}  // namespace

Nanos round_trip(const vehicle::Vehicle& vehicle) {
  return vehicle.hardware.reaction + can::worst_bits(8, true) * vehicle.bit_time();
}

protocol::core::Adapters adapters_of(const vehicle::Vehicle& vehicle) {
  if (!vehicle.hardware.is_stock()) return {};
  const std::int64_t pace = round_trip(vehicle) / (400 * vehicle.bit_time()) + 1;
  return {.stock = true, .pace = static_cast<std::uint8_t>(std::min<std::int64_t>(pace, UINT8_MAX))};
}

Nanos stock_beat(const vehicle::Vehicle& vehicle) {
  return std::min(std::max(6 * round_trip(vehicle), 2'500 * vehicle.bit_time()), vehicle.bound.removal / 8);
}

void pace_for_stock_adapters(const vehicle::Vehicle& vehicle, protocol::core::Timing& t) {
  const Nanos trip = round_trip(vehicle);
  const auto at_least = [&](Nanos& time, int trips) { time = std::max(time, trips * trip); };
  at_least(t.lull, 3);
  at_least(t.confirm, 10);
  at_least(t.hello, 10);
  at_least(t.calm, 20);
  t.stall = std::max(t.stall, 2 * t.beat + 18 * trip);
  at_least(t.retry, 15);
  at_least(t.patience, 30);
  t.hush = (protocol::core::kMostQuietBeats + 2) * t.beat;
  t.stragglers = 50ms + t.hello;
  t.probation = vehicle.hardware.rejoin_time() * 40 / 100;
}

}  // namespace kestrel::deploy
