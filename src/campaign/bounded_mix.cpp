#include "campaign/bounded_mix.hpp"

#include <algorithm>

#include "campaign/fault_draw.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using enum vehicle::FaultKind;
using vehicle::BusChoice;
using vehicle::Fault;
using vehicle::FaultKind;
using vehicle::FaultModel;

// A fault that waits for its frame, or a node that leaves, may take this long to strike.
constexpr Nanos kLongestWait = 100ms;

Targets targets_inside(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits,
                       vehicle::Random& random) {
  if (limits.faults != FaultModel::all) return {.exposed = vehicle.all_nodes()};
  return Targets::draw(vehicle, random.pick_nodes(vehicle.computers(), limits.crashes), true, random);
}

class BoundedMixer {
 public:
  BoundedMixer(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits, const Kinds& kinds,
               vehicle::Random& random)
      : vehicle_(vehicle),
        limits_(limits),
        random_(random),
        targets_(targets_inside(vehicle, limits, random)),
        draw_(vehicle, random, Severity::gentle, targets_, kinds),
        spare_bus_(draw_spare_bus(vehicle, random)),
        good_bus_(spare_bus_ == BusChoice::a ? BusChoice::b : BusChoice::a),
        spare_computers_(limits.faults == FaultModel::few_crashes ? 0
                                                                  : vehicle.bound.crashes - limits.crashes) {}

  vehicle::Scenario mix(std::optional<Nanos> duration) {
    scenario_ = blank_scenario(random_);
    if (draw_.allows(bus_down) && random_.chance(0.25)) kill_spare_bus();
    start_ = draw_.span(1ms, 200ms);
    for (int left = random_.between(1, 4); duration ? start_ < *duration : left > 0; --left) {
      add_episode();
      start_ = std::max(start_, calm_) + kLongestWait + vehicle_.bound.window + 2 * vehicle_.bound.grace() +
               vehicle_.hardware.rejoin_time() + draw_.span(1ms, 400ms);
    }
    scenario_.duration =
        duration.value_or(std::chrono::ceil<std::chrono::milliseconds>(calm_ + draw_.recovery()));
    std::erase_if(scenario_.faults, [&](const Fault& fault) { return fault.at >= scenario_.duration; });
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::at);
    return std::move(scenario_);
  }

  std::vector<Fault> episode() {
    add_episode();
    return std::move(scenario_.faults);
  }

 private:
  [[nodiscard]] bool crashes_only() const { return limits_.faults != FaultModel::all; }

  std::optional<FaultKind> one_of(std::vector<FaultKind> kinds) {
    std::erase_if(kinds, [&](FaultKind kind) { return !draw_.allows(kind); });
    return kinds.empty() ? std::nullopt : std::optional(random_.pick(kinds));
  }

  void add(Fault fault) {
    if (!can_strike(vehicle_, fault)) return;
    // It would wait into a later episode.
    if (fault.kind != surge && fault.class_index && !comes_often(*fault.class_index))
      fault.class_index.reset();
    fault.at = start_ + draw_.within(spread_);
    calm_ = std::max(calm_, end_of(fault));
    scenario_.faults.push_back(fault);
  }

  // A program sends when it likes, and a failed node not at all.
  [[nodiscard]] bool comes_often(int class_index) const {
    NodeSet senders = 0;
    for (const vehicle::Stream& stream : vehicle_.streams) {
      const bool regular =
          !stream.retired && !stream.min_gap && vehicle_.nodes[stream.sender].program.empty();
      if (regular && stream.class_index == class_index && stream.period <= kLongestWait / 2)
        senders |= only(stream.sender);
    }
    return std::popcount(senders) > vehicle_.bound.crashes;
  }

  void kill_spare_bus() {
    Fault fault = draw_.fault(bus_down, spare_bus_);
    fault.length.reset();
    add(fault);
    spare_is_dead_ = true;
  }

  void add_episode() {
    spread_ = draw_.spread();
    omissions_left_ = limits_.omissions;
    for (int failed = 0; failed < limits_.crashes && random_.chance(0.8); ++failed) add_failed_node();
    while (omissions_left_ > 0 && random_.chance(0.8)) add_omission();
    if (crashes_only()) {
      if (!spare_is_dead_ && draw_.allows(bus_down) && random_.chance(0.25)) kill_spare_bus();
      return;
    }
    const auto trouble = one_of({bus_down, split, burst, noise, link_down, bus_off});
    if (trouble && !spare_is_dead_ && random_.chance(0.5)) add(draw_.fault(*trouble, spare_bus_));
    if (draw_.allows(surge) && random_.chance(0.15)) add(draw_.fault(surge, BusChoice::both));
    if (const auto kind = one_of({disk_full, sync_fail, disk_corrupt});
        kind && targets_.frail != 0 && random_.chance(0.2)) {
      Fault fault = draw_.fault(*kind, BusChoice::both);
      fault.node = random_.pick_node(targets_.frail);
      add(fault);
    }
  }

  // What a fault on a frame's two copies costs.
  [[nodiscard]] int copies() const { return crashes_only() && !spare_is_dead_ ? 2 : 1; }

  void add_failed_node() {
    std::vector<FaultKind> kinds{pause, pause};
    if (omissions_left_ > 0 || crashes_only()) kinds.insert(kinds.end(), {crash, crash, crash});
    if (omissions_left_ > 0) kinds.insert(kinds.end(), {link_down, babble, leave, wrong_plan});
    if (omissions_left_ > 0 && draw_.allows(crash) && draw_.anyone_may_fail()) kinds.push_back(last_bit);
    const auto kind = one_of(kinds);
    if (!kind) return;
    Fault fault = draw_.fault(*kind, omissions_left_ >= copies() ? BusChoice::both : good_bus_);
    if (*kind == last_bit) {
      fault.crash_sender = true;
      fault.restart_after = draw_.outage();
    }
    if (omissions_left_ < copies()) fault.mid_frame = false;
    // Any of these but a pause may cut a frame short.
    if (fault.mid_frame || fault.crash_sender || (*kind != pause && !crashes_only()))
      omissions_left_ -= copies();
    if (*kind == crash && spare_computers_ > 0 && random_.chance(0.3)) {
      --spare_computers_;
      fault.restart_after.reset();
    }
    add(fault);
  }

  void add_omission() {
    const bool both = omissions_left_ >= copies() && random_.chance(0.7);
    omissions_left_ -= both ? copies() : 1;
    const auto kind = one_of({flip, last_bit, last_bit, burst});
    if (!kind) return;
    Fault fault = draw_.fault(*kind, both ? BusChoice::both : good_bus_);
    fault.frames = 1;
    add(fault);
  }

  const vehicle::Vehicle& vehicle_;
  const vehicle::Proof limits_;
  vehicle::Random& random_;
  const Targets targets_;
  FaultDraw draw_;
  const BusChoice spare_bus_;  // the one that may fail altogether
  const BusChoice good_bus_;
  int spare_computers_;  // that may stay out of the view for good
  bool spare_is_dead_ = false;
  vehicle::Scenario scenario_;
  Nanos start_{};  // of the current episode
  Nanos spread_{};
  int omissions_left_ = 0;
  Nanos calm_{};  // when every fault so far is over
};

}  // namespace

vehicle::Proof whole_bound(const vehicle::Vehicle& vehicle) {
  return {vehicle.bound.omissions, vehicle.bound.crashes, FaultModel::all};
}

Kinds kinds_inside(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits) {
  const bool omits = limits.omissions > 0;
  const bool fails = limits.crashes > 0;
  const bool has_spare_bus = !vehicle.hardware.is_stock();
  Kinds kinds;
  if (has_spare_bus) kinds.insert(bus_down);
  if (omits) kinds.insert({flip, last_bit, burst});
  if (limits.faults != FaultModel::all) {
    if (fails) kinds.insert(crash);
    return kinds;
  }
  if (has_spare_bus) kinds.insert({split, burst, noise, link_down, bus_off});
  // A proof is of the declared rates.
  if (limits == whole_bound(vehicle)) kinds.insert(surge);
  if (fails) kinds.insert({pause, disk_full, sync_fail, disk_corrupt});
  if (fails && omits) kinds.insert({crash, link_down, leave, wrong_plan});
  if (fails && omits && vehicle.hardware.guardian) kinds.insert(babble);
  return kinds;
}

vehicle::Scenario bounded_scenario(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits,
                                   const Kinds& kinds, std::optional<Nanos> duration,
                                   vehicle::Random& random) {
  return BoundedMixer(vehicle, limits, kinds, random).mix(duration);
}

std::vector<Fault> bounded_episode(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits,
                                   const Kinds& kinds, vehicle::Random& random) {
  return BoundedMixer(vehicle, limits, kinds, random).episode();
}

}  // namespace kestrel::campaign
