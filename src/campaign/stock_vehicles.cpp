#include "campaign/stock_vehicles.hpp"

#include <cmath>

#include "can/frame.hpp"
#include "deploy/stock_timing.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using vehicle::Stream;
using vehicle::Vehicle;

constexpr double kMostAdapterLoad = 0.5;
constexpr int kLeastDeadlineMs = 30;  // with adapters of 1 ms or less, at 1 Mbit/s

int frames_of(const Stream& stream) { return stream.burst * can::Framing{}.frames_for(stream.bytes); }

// A stream that is too much for its sender goes to the idlest node, and is slowed if even that has no room.
void spread_streams(Vehicle& vehicle) {
  std::vector<double> used(vehicle.nodes.size());
  const auto share = [&](const Stream& stream) {
    return frames_of(stream) * Seconds(deploy::round_trip(vehicle)) / stream.min_gap.value_or(stream.period);
  };
  for (Stream& stream : vehicle.streams) {
    if (used[stream.sender] + share(stream) > kMostAdapterLoad) {
      stream.sender = static_cast<NodeId>(std::ranges::min_element(used) - used.begin());
      stream.name = vehicle.nodes[stream.sender].name + stream.name.substr(stream.name.find('.'));
    }
    used[stream.sender] += share(stream);
  }
  for (Stream& stream : vehicle.streams) {
    const int tenths = std::max(static_cast<int>(std::ceil(10 * used[stream.sender] / kMostAdapterLoad)), 10);
    stream.period = stream.period * tenths / 10;
    if (stream.min_gap) stream.min_gap = *stream.min_gap * tenths / 10;
  }
}

// The longest that any node needs for the frames of that class and those above it.
Nanos longest_backlog(const Vehicle& vehicle, int class_index) {
  Nanos busy{};
  for (Nanos next = 1ns; next > busy;) {
    busy = next;
    std::vector<Nanos> needed(vehicle.nodes.size());
    for (const Stream& stream : vehicle.streams) {
      if (stream.class_index > class_index) continue;
      const auto releases = (busy + stream.jitter) / stream.min_gap.value_or(stream.period) + 1;
      needed[stream.sender] += releases * frames_of(stream) * deploy::round_trip(vehicle);
    }
    next = std::ranges::max(needed) * 3 / 2;  // a third is left for the protocol, and for others' frames
  }
  return busy;
}

}  // namespace

Recipe stock_recipe(vehicle::Random& random) {
  Recipe recipe = random_recipe(random);
  vehicle::Hardware& hardware = recipe.hardware = vehicle::Hardware::with(vehicle::Adapter::stock);
  hardware.reaction =
      random.chance(0.5) ? 1000us : random.pick(std::array{100us, 250us, 500us, 2000us, 4000us});
  hardware.reaction_spread = hardware.reaction * random.pick(std::array{0, 5, 9}) / 10;
  hardware.jitter = random.pick(std::array{2us, 40us});
  hardware.rx_queue = random.pick(std::array{64, 512});
  recipe.load = random.chance(0.5) ? 0.2 : random.between(5, 20) / 100.0;
  return recipe;
}

void fit_to_stock_adapters(Vehicle& vehicle) {
  vehicle.bound.removal = vehicle.hardware.default_removal();
  spread_streams(vehicle);
  const Nanos least = kLeastDeadlineMs * std::max(vehicle.hardware.reaction, 1000 * vehicle.bit_time());
  Nanos above{};
  for (int index = 0; vehicle::MessageClass & each : vehicle.classes) {
    const Nanos needed = std::max(each.deadline, longest_backlog(vehicle, index++)) + least / 2;
    above = each.deadline =
        std::chrono::ceil<std::chrono::milliseconds>(std::max({least, needed, above + 1ms}));
  }
}

}  // namespace kestrel::campaign
