#include "analysis/native.hpp"

#include <algorithm>
#include <numeric>

#include "analysis/busy_period.hpp"
#include "can/frame.hpp"
#include "deploy/deployment.hpp"

namespace kestrel::analysis {

Analysis analyze_native(const vehicle::Vehicle& vehicle, int omissions) {
  deploy::require_single_frames(vehicle);
  const Nanos bit = vehicle.bit_time();
  const auto cost = [&](StreamId id) { return can::worst_bits(vehicle.streams[id].bytes) * bit; };
  std::vector<StreamId> order(vehicle.streams.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](StreamId id) { return vehicle.streams[id].class_index; });
  // A frame's cost includes the 3-bit intermission after it, which hides that much of the reaction time.
  const Nanos reaction = std::max(Nanos{0}, vehicle.hardware.reaction - 3 * bit);

  Analysis analysis;
  analysis.streams.resize(order.size());
  analysis.assumptions = {"Worst-case stuffing.", "Senders do not crash: plain CAN may then lose a message."};
  Contention contention;
  contention.bit = bit;
  contention.errors.period = vehicle.bound.window;
  contention.errors.burst = omissions;
  for (auto at = order.begin(); at != order.end(); ++at) {
    contention.own = flow_of(vehicle.streams[*at], cost(*at));
    contention.blocking = Nanos{0};
    std::for_each(at + 1, order.end(),
                  [&](StreamId id) { contention.blocking = std::max(contention.blocking, cost(id)); });
    // Software that refills a mailbox after the intermission lets a less urgent frame slip in.
    contention.own_gap = reaction > Nanos{0} ? reaction + contention.blocking : Nanos{0};
    contention.errors.cost = std::max(contention.errors.cost, contention.own.cost + kErrorBits * bit);

    if (const Response response = worst_response(contention); response.total != kNever) {
      analysis.streams[*at] = {response.total + reaction,
                               {{"reaction", reaction},
                                {"blocking", response.blocking},
                                {"more urgent frames", response.higher},
                                {"omissions", response.errors},
                                {"own frames", response.own}}};
    }
    contention.higher.push_back(contention.own);
    contention.higher.back().jitter += (contention.own.burst - 1) * contention.own_gap;
    analysis.load += contention.own.load();
    analysis.frames_per_second += contention.own.burst / Seconds(contention.own.period).count();
  }
  analysis.load += contention.errors.load();
  return analysis;
}

}  // namespace kestrel::analysis
