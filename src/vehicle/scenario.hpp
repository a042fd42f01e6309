// A scenario: how long a vehicle runs and which faults strike it. Names are resolved against one vehicle.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "can/units.hpp"
#include "vehicle/fault_kind.hpp"

namespace kestrel::vehicle {

enum class BusChoice : std::uint8_t { a, b, both, link, any };
inline constexpr auto kBusChoiceNames = std::to_array<std::string_view>({"a", "b", "both", "link", "any"});
// In a record's set of buses. It is never there with another.
inline constexpr BusSet kCrossLink = 4;
// But for `any`, a choice is one less than its set.
constexpr BusSet buses_of(BusChoice choice) { return static_cast<BusSet>(static_cast<int>(choice) + 1); }
constexpr std::string_view name_of_buses(BusSet buses) { return kBusChoiceNames.at(buses - 1); }
static_assert(buses_of(BusChoice::both) == kBothBuses && buses_of(BusChoice::link) == kCrossLink);

// What a computer finds on its disk when it restarts.
enum class DiskFate : std::uint8_t { kept, old, empty };
inline constexpr auto kDiskFateNames = std::to_array<std::string_view>({"kept", "old", "empty"});

enum class Stuck : std::uint8_t { recessive, dominant };
inline constexpr auto kStuckNames = std::to_array<std::string_view>({"recessive", "dominant"});

enum class Payload : std::uint8_t { random, zeros, stuffed };
inline constexpr auto kPayloadNames = std::to_array<std::string_view>({"random", "zeros", "stuffed"});

// Values of Fault::node that are resolved when the fault strikes.
inline constexpr NodeId kAnyNode = 0xFE;     // a running member (a computer, for the disk faults)
inline constexpr NodeId kLeaderNode = 0xFD;  // always a computer
inline constexpr NodeId kThatNode = 0xFC;    // of the event that the fault follows

// A value of Fault::at: before the nodes boot, and so before time 0. Its other times count from power-on.
inline constexpr Nanos kAtPowerOn{-1};

// An event for a fault to follow.
struct Trigger {
  enum class Kind : std::uint8_t { reached, submit, view, frame };
  static constexpr auto kKindNames = std::to_array<std::string_view>({"reached", "submit", "view", "frame"});
  static constexpr std::string_view kShrinks = "shrinks";
  static constexpr std::string_view kGrows = "grows";

  Kind kind = Kind::reached;
  std::string name;  // of a mark, a stream or a kind of frame, or what a view does
  int nth = 1;       // counting from the fault's `at`
  Nanos delay{};

  bool operator==(const Trigger&) const = default;
};

// Each field is read only by the kinds named beside it.
struct Fault {
  FaultKind kind = FaultKind::crash;
  Nanos at{};
  std::optional<Nanos> every;
  std::optional<Nanos> length;  // for_ms; without it the fault lasts to the end

  NodeId node = kNoNode;  // crash, pause, link_down, bus_off, babble, the disk faults, restart and repair
  BusChoice bus = BusChoice::both;  // every fault on the wire
  // Key by kind: `side` (split), `seen_by` (flip; empty is everyone), `rejected_by` (last_bit),
  // `nodes` (power_cycle: whose disks meet the fate in `disk`).
  NodeSet nodes = 0;
  std::optional<int> class_index;  // flip, last_bit, burst, surge
  int skip = 0;                    // flip, last_bit, burst: let this many matching frames pass first

  std::optional<Nanos> restart_after;  // crash, last_bit, leave
  bool mid_frame = false;              // crash
  DiskFate disk = DiskFate::kept;      // crash, power_cycle, restart
  std::optional<FaultKind> ends;       // repair: only this kind

  Stuck stuck = Stuck::recessive;    // bus_down
  int bit = 0;                       // flip; flips that wait for the same frame all strike it
  int rejecter_count = 0;            // last_bit: how many receivers to draw when `nodes` is empty
  bool crash_sender = false;         // last_bit
  double frame_error_rate = 0;       // noise
  double last_bit_share = 0;         // noise
  int frames = 1;                    // burst
  bool own_frames = false;           // babble
  bool newest = false;               // babble, with own_frames
  bool any_recent = false;           // babble, with own_frames
  double factor = 1;                 // surge
  std::size_t value = 0;             // force: as in a Force
  std::optional<double> to{};        // force
  StreamId stream = 0;               // send
  std::vector<std::uint8_t> data{};  // send

  // If it strikes a segment or one of its devices. `node` and `nodes` are then stations of that segment.
  std::optional<SegmentId> segment{};
  std::optional<Trigger> after{};  // any kind. Its repeats count from its first strike.

  bool operator==(const Fault&) const = default;
};

// Overrides an input or output of the plant, as a stuck sensor, a stuck valve or a gust does.
struct Force {
  std::size_t value = 0;     // in Plant::values
  std::optional<double> to;  // or else it stays as it was
  Nanos at{};
  std::optional<Nanos> length;

  bool operator==(const Force&) const = default;
};

struct Scenario {
  Nanos duration = std::chrono::seconds(10);
  std::uint64_t seed = 1;  // at most INT64_MAX, the largest TOML integer
  Payload payload = Payload::random;
  std::vector<Fault> faults;  // in file order
  std::vector<Force> forces{};
  Nanos age{};  // vehicle time at the first view. The times of faults and of the record count from that view.

  bool operator==(const Scenario&) const = default;
};

}  // namespace kestrel::vehicle
