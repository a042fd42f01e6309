#include "gateway/foreign_node.hpp"

#include <utility>

namespace kestrel::gateway {
namespace {

// One frame in so many bit times.
constexpr int kOutrankingPeriodBits = 10'000;
constexpr int kBackgroundPeriodBits = 1'000;
// Twice the longest that the guardian holds a frame.
constexpr int kLongWaitBits = 2 * kOutrankingPeriodBits;
constexpr int kPatienceBits = 100'000;

}  // namespace

ForeignNode::ForeignNode(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment)
    : deployment_(deployment),
      node_(static_cast<NodeId>(vehicle.nodes.size())),
      bit_time_(vehicle.bit_time()) {}

std::optional<std::string_view> ForeignNode::objection(const can::Frame& frame) const {
  if (node_ >= kMaxNodes) return "the buses have no room for a 65th node";
  if (frame.base_id() >= can::kBaseIdCount) return "CAN forbids identifiers that begin with seven ones";
  // With any length: one identifier from two senders would collide.
  can::Frame variant{.id = frame.id, .extended = frame.extended};
  bool assigned = deployment_.label(frame).purpose != deploy::Purpose::foreign;
  for (; variant.dlc <= 8; ++variant.dlc)
    assigned |= deployment_.label(variant).purpose != deploy::Purpose::foreign;
  if (assigned) return "the identifier belongs to the protocol; 7E0 to 7EF are always free";
  return {};
}

void ForeignNode::queue(BusId bus, const can::Frame& frame, ClientId client) {
  Lane& lane = lanes_.at(lane_of(bus));
  lane.queue.push({frame, client, lane.time_blocked});
}

std::vector<Parcel> ForeignNode::feed(wire::Wire& wire, Nanos now) {
  const Nanos elapsed = now - std::exchange(now_, now);
  std::vector<Parcel> expired;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    Lane& lane = lanes_[bus];
    lane.blocked |= lane.loaded && now - lane.loaded_at > kLongWaitBits * bit_time_;
    if (lane.blocked) lane.time_blocked += elapsed;
    feed(wire, bus, expired);
  }
  return expired;
}

void ForeignNode::feed(wire::Wire& wire, BusId bus, std::vector<Parcel>& expired) {
  Lane& lane = lanes_[bus];
  const Nanos too_old = lane.time_blocked - kPatienceBits * bit_time_;
  lane.queue.expire(too_old, expired);
  // The mailbox empties before the receivers' error frames end, and only then is it known who has the frame.
  if (lane.loaded && !lane.witnessed && !lane.aborted) {
    if (lane.loaded->queued_at >= too_old) return;
    wire.abort(node_, bus, 0);
    lane.aborted = lane.lost = true;
  }
  // An attempt that has begun may still succeed.
  if (lane.aborted && wire.sending(node_)) return;
  lane.aborted = lane.witnessed = false;
  if (std::exchange(lane.lost, false)) expired.push_back(*lane.loaded);
  lane.loaded = lane.queue.pop();
  if (!lane.loaded) return;
  // Only now, so that watching never changes a run.
  if (!contains(wire.powered(), node_)) switch_on(wire);
  wire.load(node_, bus, 0, lane.loaded->frame);
  lane.loaded_at = now_;
}

void ForeignNode::switch_on(wire::Wire& wire) const {
  const std::uint32_t boundary = can::Frame{.id = kFirstBackgroundId}.arbitration_key();
  wire.set_guardian(node_,
                    std::array{can::GuardianRule{0, boundary - 1, kOutrankingPeriodBits * bit_time_},
                               can::GuardianRule{boundary, UINT32_MAX, kBackgroundPeriodBits * bit_time_}});
  wire.power_on(node_);
}

std::optional<ClientId> ForeignNode::witness(const record::Attempt& attempt) {
  Lane& lane = lanes_.at(lane_of(attempt.bus));
  if (!lane.loaded || lane.loaded->frame != attempt.frame) return {};
  lane.blocked = !attempt.sent || !attempt.accepted;
  lane.witnessed |= attempt.sent;
  if (attempt.sent) lane.lost = !attempt.accepted;  // noise can forge an acknowledgement
  return lane.loaded->client;
}

std::size_t ForeignNode::unsent() const {
  std::size_t count = 0;
  for (const Lane& lane : lanes_) count += lane.queue.size() + (lane.loaded ? 1 : 0);
  return count;
}

}  // namespace kestrel::gateway
