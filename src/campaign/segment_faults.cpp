#include "campaign/segment_faults.hpp"

#include "vehicle/random.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using enum vehicle::FaultKind;

constexpr std::uint64_t kSegmentDraws = 0x7365'676D'656E'7400;

class SegmentDraw {
 public:
  SegmentDraw(const vehicle::Vehicle& vehicle, SegmentId id, std::uint64_t seed)
      : vehicle_(vehicle), segment_(vehicle.segments[id]), id_(id), random_(seed, kSegmentDraws, id) {}

  void add_episodes(vehicle::Scenario& scenario, const std::vector<vehicle::FaultKind>& kinds) {
    const std::vector<vehicle::Fault> others = scenario.faults;
    for (auto left = random_.below(4 + 2 * (scenario.duration / 1s)); left > 0; --left) {
      const Nanos start = !others.empty() && random_.chance(0.4) ? std::max(random_.pick(others).at, 0ns)
                                                                 : random_.between(0ns, scenario.duration);
      // Long enough to meet a removal, or a return.
      const Nanos spread = vehicle_.bound.removal * random_.pick(std::array{1, 2, 8}) / 2;
      for (int count = random_.between(1, 4); count > 0; --count) {
        vehicle::Fault& fault = scenario.faults.emplace_back(draw(random_.pick(kinds)));
        fault.at = start + random_.between(0ns, spread);
      }
    }
  }

  // They are far apart, since a sender that fails over one attempt in ten goes bus-off.
  void add_omissions(vehicle::Scenario& scenario, const std::vector<vehicle::FaultKind>& kinds) {
    Nanos wait = scenario.duration;
    for (const vehicle::Mapping& mapping : segment_.mappings) {
      const vehicle::Stream& stream = vehicle_.streams[mapping.stream];
      if (!mapping.command) wait = std::min(wait, stream.period + stream.jitter);
    }
    for (Nanos at = some_time(); at < scenario.duration;
         at += 10 * segment_.omissions * wait + vehicle_.bound.window + some_time()) {
      vehicle::Fault& fault = scenario.faults.emplace_back(draw(random_.pick(kinds)));
      fault.at = at;
      fault.frames = std::min(fault.frames, segment_.omissions);
    }
  }

 private:
  Nanos some_time() {
    return random_.between(0ns, random_.pick(std::array<Nanos, 3>{3ms, 30ms, 300ms})) + 100us;
  }

  vehicle::Fault draw(vehicle::FaultKind kind) {
    vehicle::Fault fault;
    fault.kind = kind;
    fault.segment = id_;
    const NodeSet all = segment_.all_stations();
    if (lasts(kind)) fault.length = some_time();
    if (kind == crash) fault.restart_after = some_time();
    if (kind == link_down || kind == bus_off) fault.node = random_.pick_node(all);
    if (strikes_software(kind)) fault.node = random_.pick_node(segment_.device_stations());
    if (kind == split || kind == last_bit || (kind == flip && random_.chance(0.5)))
      fault.nodes = random_.pick_nodes(all, random_.between(1, segment_.stations() - 1));
    if (kind == flip) fault.bit = random_.between(-40, 40);
    if (kind == burst) fault.frames = random_.between(1, random_.chance(0.7) ? 5 : 80);
    if (kind == bus_down && random_.chance(0.5)) fault.stuck = vehicle::Stuck::dominant;
    if (kind == noise) {
      fault.frame_error_rate = random_.pick(std::array{0.02, 0.2, 0.6});
      fault.last_bit_share = random_.pick(std::array{0.0, 0.3, 1.0});
    }
    fault.mid_frame = kind == crash && random_.chance(0.3);
    fault.own_frames = kind == babble && random_.chance(0.6);
    // Handovers need more than their share. A computer's faults are left to those that count them.
    const NodeId gateway = segment_.gateways[random_.chance(0.75) ? 0 : segment_.gateways.size() - 1];
    if ((kind == crash || kind == pause) && random_.chance(0.75) && !vehicle_.nodes[gateway].is_computer()) {
      fault.segment.reset();
      fault.node = gateway;
    }
    return fault;
  }

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  SegmentId id_;
  vehicle::Random random_;
};

}  // namespace

void add_segment_faults(vehicle::Scenario& scenario, const vehicle::Vehicle& vehicle, const Kinds& kinds,
                        bool bounded, std::uint64_t seed) {
  std::vector drawn{flip, last_bit, burst};
  if (!bounded)
    drawn.insert(drawn.end(), {crash, crash, crash, pause, pause, link_down, bus_off, bus_down, split, noise,
                               babble, babble});
  std::erase_if(drawn, [&](vehicle::FaultKind kind) { return !kinds.contains(kind); });
  for (SegmentId id = 0; const vehicle::Segment& segment : vehicle.segments) {
    SegmentDraw draw(vehicle, id++, seed);
    if (drawn.empty() || segment.devices.empty() || (bounded && segment.omissions == 0)) continue;
    bounded ? draw.add_omissions(scenario, drawn) : draw.add_episodes(scenario, drawn);
  }
}

}  // namespace kestrel::campaign
