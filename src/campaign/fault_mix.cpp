#include "campaign/fault_mix.hpp"

#include <algorithm>
#include <array>

#include "campaign/fault_draw.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using enum vehicle::FaultKind;
using vehicle::BusChoice;
using vehicle::Fault;
using vehicle::FaultKind;

class Mixer {
 public:
  Mixer(const vehicle::Vehicle& vehicle, vehicle::Random& random, Severity severity, const Kinds& kinds)
      : vehicle_(vehicle),
        random_(random),
        severity_(severity),
        draw_(vehicle, random, severity,
              Targets::draw(vehicle, random.pick_nodes(vehicle.computers(), vehicle.bound.crashes),
                            severity == Severity::gentle, random),
              kinds),
        chosen_(kinds),
        spare_bus_(draw_spare_bus(vehicle, random)) {}

  vehicle::Scenario mix(std::optional<Nanos> duration) {
    scenario_ = blank_scenario(random_);
    if (random_.chance(0.3)) add_lasting_trouble();
    if (random_.chance(0.05)) add_trouble_at_power_on();

    Nanos start = draw_.span(1ms, 200ms);
    for (int left = random_.between(1, severity_ == Severity::relentless ? 30 : 4);
         duration ? start < *duration : left > 0; --left) {
      start_ = start;
      spread_ = draw_.spread();
      if (severity_ == Severity::gentle) {
        for (const Fault& fault : draw_.episode_within_bound(spare_bus_)) add(placed(fault));
      } else {
        add_episode_beyond_bound();
      }
      // No stock adapter has a guardian, and so many babblers would leave little of those runs to be judged.
      if (!vehicle_.hardware.guardian && !vehicle_.hardware.is_stock() && random_.chance(0.5))
        add_drawn(babble, some_bus());
      start = next_start();
    }
    // Long enough after the last fault, as a rule, for the recovery promise to fall due.
    scenario_.duration = duration.value_or(std::chrono::ceil<std::chrono::milliseconds>(
        calm_ + (random_.chance(0.85) ? draw_.recovery() : 1ms)));
    if (chosen_ == every_kind() && random_.chance(0.25)) spell_out_ends();
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::at);
    return std::move(scenario_);
  }

 private:
  // Beyond the bound, the next episode often strikes during the recovery from this one.
  Nanos next_start() {
    if (severity_ == Severity::relentless) return start_ + draw_.span(4ms, 150ms);
    if (severity_ == Severity::rough && random_.chance(0.6)) return start_ + draw_.span(5ms, 400ms);
    return calm_ + vehicle_.bound.grace() + vehicle_.hardware.rejoin_time() + draw_.span(1ms, 400ms);
  }

  BusChoice some_bus() {
    if (vehicle_.hardware.is_stock()) return BusChoice::a;
    return random_.pick(std::array{BusChoice::a, BusChoice::b, BusChoice::both, BusChoice::both});
  }

  Fault placed(Fault fault) {
    fault.at = start_ + draw_.within(spread_);
    return fault;
  }

  void add(const Fault& fault) {
    if (!can_strike(vehicle_, fault)) return;
    calm_ = std::max(calm_, end_of(fault));
    scenario_.faults.push_back(fault);
  }

  bool add_drawn(FaultKind kind, BusChoice bus) {
    if (draw_.allows(kind)) add(placed(draw_.fault(kind, bus)));
    return draw_.allows(kind);
  }

  // Gives some faults no end of their own, and a `repair` or `restart` in its place. That may end others too.
  void spell_out_ends() {
    std::vector<Fault> remedies;
    for (Fault& fault : scenario_.faults) {
      const bool kills = fault.kind == power_cycle || (fault.kind == crash && !fault.mid_frame);
      std::optional<Nanos>& length = fault.kind == crash ? fault.restart_after : fault.length;
      if (!(kills || lasts(fault.kind)) || !length || fault.at < 0ns || random_.chance(0.5)) continue;
      Fault& remedy = remedies.emplace_back();
      remedy.kind = kills ? restart : repair;
      remedy.at = end_of(fault);
      if (!kills) remedy.ends = fault.kind;
      if (fault.node < kMaxNodes) remedy.node = fault.node;
      remedy.bus = fault.bus;
      length.reset();
    }
    scenario_.faults.insert(scenario_.faults.end(), remedies.begin(), remedies.end());
  }

  // Either the spare bus is dead throughout, or both buses have the occasional error.
  void add_lasting_trouble() {
    Fault fault =
        random_.chance(0.75) ? draw_.fault(bus_down, spare_bus_) : draw_.fault(noise, BusChoice::both);
    if (!draw_.allows(fault.kind)) return;
    if (fault.kind == noise) fault.frame_error_rate = severity_ == Severity::gentle ? 0.0005 : 0.005;
    fault.length.reset();
    add(fault);
  }

  void add_trouble_at_power_on() {
    const FaultKind kind = random_.pick(std::array{crash, bus_down, link_down});
    if (!draw_.allows(kind)) return;
    Fault fault = draw_.fault(kind, spare_bus_);
    fault.at = vehicle::kAtPowerOn;
    fault.mid_frame = false;
    if (fault.node == vehicle::kLeaderNode) fault.node = vehicle::kAnyNode;
    add(fault);
  }

  // Some episodes draw on every kind, and others on a few, which piles those up.
  void add_episode_beyond_bound() {
    std::vector<FaultKind> kinds{crash};
    const double share = random_.pick(std::array{0.15, 0.4, 1.0});
    for (const FaultKind kind : vehicle::kScenarioKinds) {
      if (random_.chance(share)) kinds.push_back(kind);
    }
    if (chosen_ != every_kind()) kinds.assign(chosen_.begin(), chosen_.end());
    for (int left = random_.between(1, severity_ == Severity::relentless ? 4 : 8); left > 0; --left) {
      const FaultKind kind = random_.pick(kinds);
      const BusChoice bus = some_bus();
      if (!add_drawn(kind, bus)) continue;
      if (kind == power_cycle && random_.chance(0.5)) start_ = end_of(scenario_.faults.back());
      // Two nodes that share no bus.
      if (kind == link_down && bus != BusChoice::both)
        add_drawn(link_down, bus == BusChoice::a ? BusChoice::b : BusChoice::a);
    }
  }

  const vehicle::Vehicle& vehicle_;
  vehicle::Random& random_;
  const Severity severity_;
  FaultDraw draw_;
  const Kinds chosen_;
  const BusChoice spare_bus_;  // within the bound, the one that may fail altogether
  vehicle::Scenario scenario_;
  Nanos start_{};  // of the current episode
  Nanos spread_{};
  Nanos calm_{};  // when every fault so far is over
};

}  // namespace

vehicle::Scenario random_scenario(const vehicle::Vehicle& vehicle, std::optional<Nanos> duration,
                                  vehicle::Random& random, bool relentless) {
  const Severity usual = random.chance(0.5) ? Severity::gentle : Severity::rough;
  return Mixer(vehicle, random, relentless ? Severity::relentless : usual, every_kind()).mix(duration);
}

vehicle::Scenario scenario_of_kinds(const vehicle::Vehicle& vehicle, const Kinds& kinds,
                                    std::optional<Nanos> duration, vehicle::Random& random, bool relentless) {
  return Mixer(vehicle, random, relentless ? Severity::relentless : Severity::rough, kinds).mix(duration);
}

}  // namespace kestrel::campaign
