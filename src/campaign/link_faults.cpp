#include "campaign/link_faults.hpp"

#include "campaign/fault_draw.hpp"

namespace kestrel::campaign {

constexpr std::uint64_t kLinkDraws = 0x6C69'6E6B;

void add_cross_link(vehicle::Vehicle& vehicle, std::uint64_t seed) {
  constexpr std::array kKbitRates{500, 2'000, 10'000, 100'000, 100'000, 1'000'000};
  vehicle.hardware.cross_link_kbit_s = vehicle::Random(seed, kLinkDraws, 1).pick(kKbitRates);
}

void add_link_faults(vehicle::Scenario& scenario, const vehicle::Vehicle& vehicle, const Kinds& kinds,
                     std::uint64_t seed) {
  using namespace std::chrono_literals;
  using enum vehicle::FaultKind;
  const NodeSet computers = vehicle.computers();
  std::vector<vehicle::FaultKind> drawn;
  std::ranges::copy_if(kinds, std::back_inserter(drawn), vehicle::may_strike_cross_link);
  if (!vehicle.hardware.has_cross_link() || std::popcount(computers) < 2 || drawn.empty()) return;
  vehicle::Random random(seed, kLinkDraws);
  FaultDraw draw(vehicle, random, Severity::rough, {});
  const std::vector<vehicle::Fault> others = scenario.faults;
  for (int left = random.chance(0.3) ? 0 : random.between(1, 4); left > 0; --left) {
    vehicle::Fault fault;
    fault.kind = random.pick(drawn);
    fault.bus = vehicle::BusChoice::link;
    fault.at = others.empty() || random.chance(0.3)
                   ? random.between(0ns, scenario.duration)
                   : std::max(end_of(random.pick(others)) + random.between(-1ms, 3ms), 0ns);
    if (random.chance(0.8)) fault.length = draw.span(100us, 500ms);
    if (fault.length && random.chance(0.25)) fault.every = *fault.length + draw.span(100us, 50ms);
    if (fault.kind == link_down) fault.node = random.pick_node(computers);
    if (fault.kind == split)
      fault.nodes = random.pick_nodes(computers, random.between(1, std::popcount(computers) - 1));
    if (fault.kind == noise) {
      fault.frame_error_rate = random.pick(std::array{0.01, 0.1, 0.5, 0.9});
      fault.last_bit_share = random.pick(std::array{0.0, 0.5, 1.0});
    }
    if (fault.at < scenario.duration) scenario.faults.push_back(fault);
  }
  std::ranges::stable_sort(scenario.faults, {}, &vehicle::Fault::at);
}

}  // namespace kestrel::campaign
