#include "campaign/aimed_draw.hpp"

#include "campaign/bounded_mix.hpp"
#include "campaign/link_faults.hpp"
#include "campaign/segment_faults.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using enum vehicle::FaultKind;
using vehicle::BusChoice;
using vehicle::Fault;
using vehicle::FaultKind;

constexpr int kMostHands = 200;
// Most faults on the wire never reach a program. These do, so each counts this many more times.
constexpr std::array kFeltByPrograms{crash,       crash,       crash, crash, crash,
                                     power_cycle, power_cycle, pause, pause, link_down};
// For a program to notice, and to act on, what the faults have done.
constexpr Nanos kLeastTail = 250ms;
constexpr double kLongerTailShare = 1.0 / 3;

Nanos in_micros(Nanos time) { return std::chrono::floor<std::chrono::microseconds>(time); }

// To any node that is exposed.
bool may_be_moved(const Fault& fault) {
  const bool harms_disk = fault.disk != vehicle::DiskFate::kept || fault.kind == disk_corrupt;
  return !fault.segment && fault.bus != BusChoice::link && !harms_disk;
}

// Those that would do if any kind may be drawn.
Targets targets_for(const vehicle::Vehicle& vehicle, const Kinds& kinds, vehicle::Random& random) {
  Targets targets;
  for (int tries = 0; tries < kMostHands; ++tries) {
    targets =
        Targets::draw(vehicle, random.pick_nodes(vehicle.computers(), vehicle.bound.crashes), false, random);
    const FaultDraw draw(vehicle, random, Severity::rough, targets, kinds);
    if (std::ranges::any_of(kinds, [&](FaultKind kind) { return draw.allows(kind); })) break;
  }
  return targets;
}

}  // namespace

Nanos AimedFaults::start() const {
  return placed.empty() ? end : std::ranges::min(placed, {}, &Fault::at).at;
}

AimedDraw::AimedDraw(const vehicle::Vehicle& vehicle, const Kinds& kinds,
                     const std::optional<vehicle::Proof>& limits, Nanos duration, vehicle::Random random)
    : vehicle_(vehicle),
      kinds_(kinds),
      limits_(limits),
      duration_(duration),
      random_(random),
      targets_(targets_for(vehicle, kinds, random_)),
      draw_(vehicle, random_, Severity::rough, targets_, kinds) {}

AimedFaults AimedDraw::afresh(Moment moment) {
  AimedFaults faults{.placed = {}, .spare = hand()};
  play(faults, moment, 0ns);
  return faults;
}

AimedFaults AimedDraw::after(AimedFaults earlier, Moment moment) {
  if (!limits_) earlier.spare = hand();
  earlier.spare.resize(std::min(earlier.spare.size(), kMostAimedFaults - earlier.placed.size()));
  play(earlier, moment, earlier.start());
  return earlier;
}

// Inside limits they are of one episode, which keeps to those whenever its faults fall.
std::vector<Fault> AimedDraw::hand() {
  std::vector<Fault> faults;
  if (!limits_) {
    for (int tries = 0; tries < kMostHands && faults.size() < kMostAimedFaults; ++tries) {
      const Fault fault = any_fault();
      if (fault.kind != restart && can_strike(vehicle_, fault)) faults.push_back(fault);
    }
    return faults;
  }
  Kinds inside;
  std::ranges::set_intersection(kinds_, kinds_inside(vehicle_, *limits_),
                                std::inserter(inside, inside.end()));
  for (int tries = 0; tries < kMostHands && faults.empty(); ++tries)
    faults = bounded_episode(vehicle_, *limits_, inside, random_);
  faults.resize(std::min(faults.size(), kMostAimedFaults));
  return faults;
}

// A `restart` if there is none this time.
Fault AimedDraw::any_fault() {
  if (random_.chance(0.25)) {
    vehicle::Scenario others;
    others.duration = 1s;
    add_segment_faults(others, vehicle_, kinds_, false, random_.next());
    add_link_faults(others, vehicle_, kinds_, random_.next());
    std::erase_if(others.faults, [](const Fault& one) { return one.every.has_value(); });
    if (!others.faults.empty()) return random_.pick(others.faults);
  }
  std::vector<FaultKind> kinds(kinds_.begin(), kinds_.end());
  kinds.insert(kinds.end(), kFeltByPrograms.begin(), kFeltByPrograms.end());
  const FaultKind kind = random_.pick(kinds);
  if (!draw_.allows(kind)) return draw_.fault(restart, BusChoice::both);
  const BusChoice one_bus = vehicle_.hardware.is_stock() || random_.chance(0.5) ? BusChoice::a : BusChoice::b;
  return draw_.fault(kind, vehicle_.hardware.is_stock() || random_.chance(0.25) ? one_bus : BusChoice::both);
}

void AimedDraw::play(AimedFaults& faults, Moment moment, Nanos earliest) {
  const std::size_t before = faults.placed.size();
  for (int left = random_.pick(std::array{1, 1, 2, 2, 3}); left > 0 && !faults.spare.empty(); --left) {
    Fault fault = faults.spare.front();
    faults.spare.erase(faults.spare.begin());
    const Fault* last = faults.placed.size() > before ? &faults.placed.back() : nullptr;
    const std::optional<Fault> twin = last != nullptr && random_.chance(0.4) ? twin_of(*last) : std::nullopt;
    twin ? void(fault = *twin) : choose_victim(fault, moment.node);
    // A bug that takes two faults may need the second in the recovery from the first.
    Nanos anchor = moment.at();
    if (last != nullptr && random_.chance(0.25)) anchor = random_.chance(0.5) ? last->at : end_of(*last);
    if (!twin || random_.chance(0.5)) choose_time(fault, std::min(anchor, duration_ - 1us), earliest);
    faults.placed.push_back(fault);
  }
  Nanos calm = moment.at();
  for (const Fault& fault : faults.placed) calm = std::max(calm, end_of(fault));
  faults.end = std::min<Nanos>(std::chrono::ceil<std::chrono::milliseconds>(calm + tail()), duration_);
}

// Redundant nodes share causes of failure, and programs are seldom tried without two of them.
std::optional<Fault> AimedDraw::twin_of(Fault fault) {
  if (limits_ || fault.node >= kMaxNodes || !may_be_moved(fault)) return std::nullopt;
  const vehicle::Node& struck = vehicle_.nodes[fault.node];
  NodeSet alike = 0;
  for_each_node(targets_.exposed & ~vehicle_.retired_nodes() & ~only(fault.node), [&](NodeId id) {
    const vehicle::Node& node = vehicle_.nodes[id];
    const bool same_program = !node.program.empty() && node.program == struck.program;
    alike |= (struck.is_computer() ? node.is_computer() : same_program && !node.is_computer()) ? only(id) : 0;
  });
  fault.node = random_.pick_node(alike);
  return alike != 0 ? std::optional(fault) : std::nullopt;
}

// The moment's own node, or one whose program may depend on it, or else the one that was drawn.
void AimedDraw::choose_victim(Fault& fault, NodeId that) {
  const bool on_disk = fault.kind == disk_full || fault.kind == sync_fail;
  if (!may_be_moved(fault) || (limits_ && on_disk)) return;
  NodeSet allowed = on_disk ? vehicle_.computers() : vehicle_.all_nodes() & ~vehicle_.retired_nodes();
  // An episode inside limits has its own targets, which it shows by drawing `any` or `leader`.
  if (!limits_) {
    allowed &= targets_.exposed;
  } else if (fault.node < kMaxNodes && !vehicle_.nodes[fault.node].is_computer()) {
    allowed &= ~vehicle_.computers();
  } else if (fault.node < kMaxNodes) {
    allowed &= ~vehicle_.computers() | only(fault.node);
  }
  const NodeSet own = that < kMaxNodes ? only(that) : 0;
  const NodeSet chosen = allowed & random_.pick(std::array{own, own, own, vehicle_.computers() & ~own,
                                                           vehicle_.computers() & ~own,
                                                           vehicle_.programmed_nodes() & ~own, NodeSet{0}});
  if (chosen == 0) return;
  if (fault.node != kNoNode) fault.node = random_.pick_node(chosen);
  const bool parts_nodes = fault.kind == split || fault.kind == last_bit || fault.kind == flip;
  if (parts_nodes && !limits_ && random_.chance(0.5)) fault.nodes = only(random_.pick_node(chosen));
}

void AimedDraw::choose_time(Fault& fault, Nanos moment, Nanos earliest) {
  fault.at = {};
  const Nanos length = end_of(fault);
  const Nanos after = moment + lag();
  const Nanos across = moment - (length > 0ns && random_.chance(0.5) ? draw_.within(length) : lag());
  const Nanos before = moment - length - draw_.span(1ms, 250ms);
  fault.at = in_micros(random_.pick(std::array{after, after, across, before}));
  if (fault.at < earliest) fault.at = in_micros(after);
  if (fault.at >= duration_) fault.at = in_micros(across);
  fault.at = std::max(fault.at, earliest);
}

// Nobody knows how long the moment's window is, so each doubling is as likely as any other.
Nanos AimedDraw::lag() {
  const Nanos frame = 125 * vehicle_.bit_time();
  if (random_.chance(0.1)) return 1us + draw_.within(frame);
  return draw_.span(frame, std::max<Nanos>(2 * frame, random_.chance(0.15) ? 1024ms : 128ms));
}

// Most bugs show soon. Those that show late get a share of the time that shrinks only slowly.
Nanos AimedDraw::tail() {
  Nanos tail = vehicle_.hardware.rejoin_time() + kLeastTail;
  while (tail < duration_ && random_.chance(kLongerTailShare)) tail *= 2;
  return tail;
}

}  // namespace kestrel::campaign
