#include "bridge/foreign_node.hpp"

#include <span>
#include <utility>

namespace kestrel::bridge {
namespace {

// One frame in so many bit times.
constexpr int kOutrankingPeriodBits = 10'000;
constexpr int kBackgroundPeriodBits = 1'000;
// Twice the longest that the guardian holds a frame.
constexpr int kStretchBits = 2 * kOutrankingPeriodBits;
// For a bus that does not work, and for one on which every arbitration is lost.
constexpr int kPatienceBits = 100'000;
constexpr int kBusyPatienceBits = 1'000'000;

}  // namespace

ForeignNode::ForeignNode(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment)
    : deployment_(deployment),
      node_(static_cast<NodeId>(vehicle.nodes.size())),
      bit_time_(vehicle.bit_time()),
      framing_(vehicle.framing) {}

std::optional<std::string_view> ForeignNode::objection(can::FrameView frame) const {
  if (node_ >= kMaxNodes) return "the buses have no room for a 65th node";
  if (frame.bare().base_id() >= can::kBaseIdCount)
    return "CAN forbids identifiers that begin with seven ones";
  if (frame.fd() && !framing_.fd()) return "the vehicle has no data_bitrate, so it cannot carry CAN FD";
  // The protocol's timeouts allow for no longer frame than its own.
  if (frame.fd() && (frame.brs() ? framing_ : can::Framing{1}).worst_bits(frame.size(), frame.extended) >
                        framing_.longest_bits())
    return "it could outlast the vehicle's longest frame; set BRS, and keep to max_frame_bytes";
  // With any length: one identifier from two senders would collide.
  can::Frame variant{.id = frame.id, .extended = frame.extended};
  bool assigned = deployment_.label(frame.head()).purpose != deploy::Purpose::foreign;
  for (; variant.dlc <= 8; ++variant.dlc)
    assigned |= deployment_.label(variant).purpose != deploy::Purpose::foreign;
  if (assigned) return "the identifier belongs to the protocol; 7E0 to 7EF are always free";
  return {};
}

void ForeignNode::queue(BusId bus, can::FrameView frame, ClientId client) {
  Lane& lane = lanes_.at(lane_of(bus));
  lane.queue.push({can::AnyFrame(frame), client, now_});
}

std::vector<Parcel> ForeignNode::feed(wire::Wire& wire, Nanos now) {
  now_ = now;
  if (now - stretch_from_ >= kStretchBits * bit_time_) {
    stretch_from_ = now;
    for (BusId bus = 0; bus < kBusCount; ++bus) {
      if (std::exchange(tallies_[bus], {}).works()) lanes_[lane_of(bus)].worked_at = now;
    }
  }
  std::vector<Parcel> expired;
  for (BusId bus = 0; bus < kBusCount; ++bus) feed(wire, bus, expired);
  return expired;
}

void ForeignNode::feed(wire::Wire& wire, BusId bus, std::vector<Parcel>& expired) {
  Lane& lane = lanes_[bus];
  const Nanos failed_since = now_ - kPatienceBits * bit_time_;
  const Nanos starved_since = now_ - kBusyPatienceBits * bit_time_;
  const bool failing = lane.worked_at < failed_since;
  const Nanos too_old = failing ? failed_since : lane.served_at < starved_since ? starved_since : kLongAgo;
  const std::string_view cause = failing ? "the bus is not working" : "the bus is too busy";
  const std::size_t earlier = expired.size();
  lane.queue.expire(too_old, expired);
  for (Parcel& parcel : std::span(expired).subspan(earlier)) parcel.dropped_because = cause;
  // The mailbox empties before the receivers' error frames end, and only then is it known who has the frame.
  if (lane.loaded && !lane.witnessed && !lane.aborted) {
    if (lane.loaded->queued_at >= too_old) return;
    wire.abort(node_, bus, 0);
    lane.aborted = lane.lost = true;
    lane.loaded->dropped_because = cause;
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
  Tally& tally = tallies_.at(attempt.bus);
  const bool through = attempt.sent && attempt.accepted;
  ++(through ? tally.through : tally.failed);
  if (!lane.loaded || lane.loaded->frame.view() != attempt.view()) return {};
  (through ? tally.own_through : tally.own_failed) = true;
  if (through) lane.served_at = now_;
  lane.witnessed |= attempt.sent;
  if (attempt.sent) lane.lost = !attempt.accepted;  // noise can forge an acknowledgement
  if (attempt.sent && lane.lost) lane.loaded->dropped_because = "no node received it";
  return lane.loaded->client;
}

std::size_t ForeignNode::unsent() const {
  std::size_t count = 0;
  for (const Lane& lane : lanes_) count += lane.queue.size() + (lane.loaded ? 1 : 0);
  return count;
}

}  // namespace kestrel::bridge
