#include "analysis/native.hpp"

#include <algorithm>

#include "analysis/busy_period.hpp"
#include "can/frame.hpp"
#include "deploy/deployment.hpp"
#include "vehicle/revision.hpp"

namespace kestrel::analysis {
namespace {

// Nodes that send at least so many of those streams.
NodeSet senders_of(const vehicle::Vehicle& vehicle, std::span<const StreamId> ids, int least) {
  std::array<int, kMaxNodes> streams{};
  NodeSet nodes = 0;
  for (const StreamId id : ids) {
    const vehicle::Stream& stream = vehicle.streams[id];
    if (!stream.retired && ++streams[stream.sender] >= least) nodes |= only(stream.sender);
  }
  return nodes;
}

// For how long after that stream's release no other node's frame of this level may be ready.
Nanos alone_for(const vehicle::Vehicle& vehicle, std::span<const StreamId> level, StreamId id) {
  const vehicle::Stream& own = vehicle.streams[id];
  Nanos least = kNever;
  for (const StreamId each : level) {
    const vehicle::Stream& other = vehicle.streams[each];
    if (!own.offset || own.min_gap || other.min_gap || other.sender == own.sender) continue;
    if (other.offset == own.offset && own.period % other.period == Nanos{0})
      least = std::min(least, other.jitter + vehicle.hardware.reaction);
  }
  return least;
}

// A node whose mailboxes are full gives a frame that of its least urgent, and loads too late for the next
// arbitration if that was on the wire, or when it puts it back. `rank`: of the stream under analysis in
// `order`.
Contention with_reloads(const vehicle::Vehicle& vehicle, std::span<const StreamId> order, std::size_t rank,
                        Contention contention) {
  const auto level = order.first(rank + 1);
  const int boxes = vehicle.hardware.tx_mailboxes;
  // If it reloads within a frame, any other frame of this level that it holds fills the gap.
  const bool keeps_up = vehicle.hardware.reaction < can::unstuffed_bits(0) * vehicle.bit_time();
  const NodeSet displacing =
      keeps_up ? senders_of(vehicle, order.subspan(rank + 1), boxes) : senders_of(vehicle, order, boxes + 1);
  const auto sent_by = [&](NodeSet nodes, StreamId id) {
    return contains(nodes, vehicle.streams[id].sender);
  };
  Nanos gap{0};
  for (const StreamId id : level) {
    if (sent_by(displacing, id))
      gap = std::max(gap, std::min(contention.own_gap, alone_for(vehicle, level, id)));
  }
  contention.blocking += gap;
  // A frame of this level is displaced only by a full set of more urgent ones, which then go back to back.
  const Nanos share = contention.own_gap / (keeps_up ? boxes : 1);
  const NodeSet crowded = senders_of(vehicle, level, boxes + 1);
  for (std::size_t i = 0; i < rank; ++i) {
    if (sent_by(crowded, order[i])) contention.higher[i].cost += share;
  }
  return contention;
}

}  // namespace

Analysis analyze_native(const vehicle::Vehicle& vehicle, int omissions) {
  deploy::require_single_frames(vehicle);
  const Nanos bit = vehicle.bit_time();
  const auto cost = [&](StreamId id) { return can::worst_bits(vehicle.streams[id].bytes) * bit; };
  std::vector<StreamId> order = vehicle::by_rank(vehicle);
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

    const Contention reloading = with_reloads(vehicle, order, at - order.begin(), contention);
    if (const Response response = worst_response(reloading); response.total != kNever) {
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
