#include "protocol/core/policy/reach.hpp"

namespace kestrel::protocol::core {

void Reach::on_frame(NodeId node, const can::Event& event, bool prompt) {
  const Nanos longest_wait = 3 * context_.timing.round_period;
  const BusId other = other_bus(event.bus);
  Member& member = members_[node];
  member.heard[event.bus] = event.at;
  member.missed[event.bus] = kNever;
  absent_[event.bus] &= ~only(node);
  if (prompt && event.at - member.heard[other] > longest_wait)
    member.missed[other] = std::min(member.missed[other], event.at);
  if (event.at - member.missed[other] <= longest_wait) return;
  absent_[other] |= only(node);
  const bool lacks_a_computer = ((absent_from(0) | absent_from(1)) & ~listeners(context_.plan)) != 0;
  if (lacks_a_computer && absent_from(event.bus) != 0) bridged_at_ = event.at;
}

// A node that has just left the view needs its bus in order to rejoin.
bool Reach::lacks_anybody(BusId bus) const {
  bool lacks = absent_from(bus) != 0;
  for_each_node(absent_[bus] & ~tip_.view,
                [&](NodeId node) { lacks |= context_.now - heard(node) < 4 * context_.timing.exclusion; });
  return lacks;
}

// The repeats themselves hide who is absent, so the last proof stands for a while.
bool Reach::bridged() const { return context_.now - bridged_at_ < 4 * context_.timing.exclusion; }

// A bus that lacks a node or two may still be the only one of some other node. One that lacks more is cut.
// It is still needed if the other lacks anybody.
BusSet Reach::uncut(BusSet buses) const {
  constexpr int kMostAbsent = 2;
  if ((absent_[0] | absent_[1]) == 0) return buses;
  BusSet whole = buses;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (std::popcount(absent_from(bus)) > kMostAbsent && !lacks_anybody(other_bus(bus)))
      whole &= ~bus_bit(bus);
  }
  return whole != 0 ? whole : buses;
}

}  // namespace kestrel::protocol::core
