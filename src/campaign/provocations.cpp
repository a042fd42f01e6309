#include "campaign/provocations.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "campaign/crc_escape.hpp"
#include "campaign/fault_draw.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using enum vehicle::FaultKind;
using vehicle::BusChoice;
using vehicle::Fault;

constexpr auto kProvocationNames = std::to_array<std::string_view>({"", "forks", "misreadings"});
constexpr int kMostForks = 8;
constexpr int kMostMisreadings = 3;
constexpr int kCarryBits = 12'000;  // from a fork until it is repaired

BusChoice whole_channel(const vehicle::Vehicle& vehicle) {
  return vehicle.hardware.is_stock() ? BusChoice::a : BusChoice::both;
}

// Each is cut off for a few frames, at about the same time.
void add_fork(vehicle::Scenario& scenario, const vehicle::Vehicle& vehicle, Nanos at, FaultDraw& draw,
              vehicle::Random& random) {
  const int computers = std::popcount(vehicle.computers());
  const Nanos bit = vehicle.bit_time();
  const Nanos spread = random.pick(std::array{300, 1'000, 2'500}) * bit;
  const NodeSet deaf = random.pick_nodes(vehicle.computers(), random.between((computers + 1) / 2, computers));
  for_each_node(deaf, [&](NodeId node) {
    Fault& cut = scenario.faults.emplace_back();
    cut.kind = link_down;
    cut.bus = whole_channel(vehicle);
    cut.node = node;
    cut.at = at + draw.within(spread);
    cut.length = draw.span(50 * bit, 800 * bit);
  });
}

}  // namespace

Provocation provocation_named(std::string_view name) {
  const auto* const found = std::ranges::find(kProvocationNames, name);
  if (found != kProvocationNames.end()) return static_cast<Provocation>(found - kProvocationNames.begin());
  throw vehicle::InputError(fmt::format("--provoke takes {}, and not {}",
                                        fmt::join(std::span(kProvocationNames).subspan(1), " or "), name));
}

std::string_view provocation_name(Provocation provocation) {
  return kProvocationNames.at(static_cast<std::size_t>(provocation));
}

vehicle::Scenario calm_scenario(const vehicle::Vehicle& vehicle, std::optional<Nanos> duration,
                                vehicle::Random& random) {
  vehicle::Scenario scenario = blank_scenario(random);
  scenario.duration = duration.value_or(4 * vehicle.hardware.rejoin_time());
  if (vehicle.hardware.is_stock() || random.chance(0.7)) return scenario;
  Fault& dead = scenario.faults.emplace_back();
  dead.kind = bus_down;
  dead.bus = draw_spare_bus(vehicle, random);
  return scenario;
}

vehicle::Scenario forking_scenario(const vehicle::Vehicle& vehicle, std::optional<Nanos> duration,
                                   vehicle::Random& random) {
  const NodeSet frail = random.pick_nodes(vehicle.computers(), vehicle.bound.crashes);
  FaultDraw draw(vehicle, random, Severity::relentless, Targets::draw(vehicle, frail, false, random));
  vehicle::Scenario scenario = calm_scenario(vehicle, duration, random);
  Nanos at = draw.span(10ms, 100ms);
  for (int left = random.between(1, kMostForks); duration ? at < *duration : left > 0; --left) {
    add_fork(scenario, vehicle, at, draw, random);
    const Nanos carry = kCarryBits * vehicle.bit_time();
    if (random.chance(0.3)) add_fork(scenario, vehicle, at + draw.within(carry), draw, random);
    const auto kind =
        random.pick(std::array{crash, pause, link_down, bus_off, babble, burst, last_bit, split});
    if (random.chance(0.5) && draw.allows(kind))
      scenario.faults.emplace_back(draw.fault(kind, whole_channel(vehicle))).at = at + draw.within(carry);
    at += carry + draw.span(vehicle.hardware.rejoin_time() / 8, vehicle.hardware.rejoin_time());
  }
  scenario.duration = duration.value_or(std::chrono::ceil<std::chrono::milliseconds>(at + draw.recovery()));
  std::ranges::stable_sort(scenario.faults, {}, &Fault::at);
  return scenario;
}

void provoke_misreadings(sim::Job& job, vehicle::Random& random) {
  const vehicle::Vehicle& vehicle = job.vehicle;
  const int count = random.between(1, kMostMisreadings);
  const Nanos turn = job.scenario.duration / count;
  for (int index = 0; index < count; ++index) {
    // The rest of its turn is for the recovery, which the next one may still meet.
    const Nanos from = index * turn + random.between(1ns, turn / 4);
    const auto aim = find_misreading(job, from, from + turn / 4, 0);
    if (!aim) continue;
    const NodeSet computers = vehicle.computers() & ~aim->senders;
    const NodeSet others = random.pick(std::array{NodeSet{0}, random.next(), ~NodeSet{0}}) &
                           vehicle.all_nodes() & ~vehicle.computers() & ~aim->senders;
    const NodeSet seen_by =
        others | random.pick_nodes(computers, random.between(1, std::max(std::popcount(computers), 1)));
    if (seen_by != 0) add_flips(job.scenario, whole_channel(vehicle), aim->start, aim->flips, seen_by);
  }
}

}  // namespace kestrel::campaign
