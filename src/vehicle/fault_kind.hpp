// The kinds of fault that a scenario asks for and that a run's record reports.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace kestrel::vehicle {

// Records store these values, so add new ones at the end.
enum class FaultKind : std::uint8_t {
  crash,
  restart,  // starts a dead node, or all of them
  pause,
  link_down,
  bus_off,
  bus_down,
  split,
  flip,
  last_bit,
  noise,
  burst,
  babble,
  surge,
  power_cycle,
  omission,      // a frame was destroyed or missed on a working bus
  resume,        // a stop from outside ended; with no node, the run was resumed and all faults are over
  disk_full,     // the node's disk takes no more bytes
  sync_fail,     // the node's syncs fail
  disk_corrupt,  // one stored byte of the node's disk, drawn from the seed, is inverted
  repair,        // ends faults that have no length
  leave,         // the node begins to leave on purpose
  left,          // it is out, and a crash follows when it is switched off
  wrong_plan,    // the node restarts with software that was built from another vehicle file
  plan_refused,  // it has found that out
  misled,        // the wire gave the node another frame, or verdict, than it gave most computers
  scarce,        // disk faults have left an accepted message on f or fewer computers
  garbled,       // flips made most computers keep a frame with other contents than were sent
  force,         // overrides a value of the plant, as a [[force]] does; no record has it
  switch_off,    // a flatsat's node was told to stop, and only waits for its outcomes
  unrecorded,    // a flatsat's node may have run on, but its history is missing
  driven_off,    // errors have driven a stock adapter bus-off, until a repair line
  refilled,      // a flatsat's computer has found its new disk whole
  send,          // a stream's sender submits a message; the record has only that submit
};
inline constexpr auto kFaultKindNames = std::to_array<std::string_view>(
    {"crash",      "restart",    "pause",        "link_down", "bus_off",      "bus_down", "split",
     "flip",       "last_bit",   "noise",        "burst",     "babble",       "surge",    "power_cycle",
     "omission",   "resume",     "disk_full",    "sync_fail", "disk_corrupt", "repair",   "leave",
     "left",       "wrong_plan", "plan_refused", "misled",    "scarce",       "garbled",  "force",
     "switch_off", "unrecorded", "driven_off",   "refilled",  "send"});
constexpr std::string_view name_of(FaultKind kind) {
  return kFaultKindNames.at(static_cast<std::size_t>(kind));
}

// Those that a scenario can ask for; the others only happen.
// What a campaign draws from a seed depends on their order.
inline constexpr auto kScenarioKinds = [] {
  using enum FaultKind;
  return std::array{crash,     pause,        link_down, bus_off, bus_down, split,       flip,
                    last_bit,  noise,        burst,     babble,  surge,    power_cycle, disk_full,
                    sync_fail, disk_corrupt, restart,   repair,  leave,    wrong_plan};
}();

constexpr bool is_on_bus(FaultKind kind) { return kind >= FaultKind::link_down && kind <= FaultKind::babble; }

constexpr bool may_strike_cross_link(FaultKind kind) {
  using enum FaultKind;
  return kind == bus_down || kind == link_down || kind == split || kind == noise;
}

// The kinds that stop or start a node's software, and that a plain device can suffer too.
constexpr bool strikes_software(FaultKind kind) {
  return kind <= FaultKind::pause || kind == FaultKind::babble;
}

// The kinds that are in force for a time, and that `repair` can end.
constexpr bool lasts(FaultKind kind) {
  using enum FaultKind;
  return (kind >= pause && kind <= split) || kind == noise || kind == babble || kind == surge ||
         kind == disk_full || kind == sync_fail || kind == wrong_plan || kind == force;
}

}  // namespace kestrel::vehicle
