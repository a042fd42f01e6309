// The faults that can be put on the wire, with nodes and buses already chosen.
#pragma once

#include <cstdint>
#include <functional>
#include <variant>

#include "wire/report.hpp"

namespace kestrel::wire {

inline constexpr NodeSet kEveryNode = ~NodeSet{0};

// Which frames a fault may aim at. Empty means any. It is given an FD frame's head().
using FrameFilter = std::function<bool(const can::Frame&)>;

// Standing faults last until `until`, end by themselves, may overlap, and outlive a node's restart.

// The node's controller is alone on its stub: it hears nothing, and nobody acknowledges it.
struct LinkDown {
  NodeId node = 0;
  Nanos until = kNever;
  bool operator==(const LinkDown&) const = default;
};
// The node misreads a bit of every frame that it sends, and its answers in musters are lost.
struct BusOff {
  NodeId node = 0;
  Nanos until = kNever;
  bool operator==(const BusOff&) const = default;
};
struct BusDown {
  bool dominant = false;
  Nanos until = kNever;
  bool operator==(const BusDown&) const = default;
};
struct Split {
  NodeSet side = 0;
  Nanos until = kNever;
  bool operator==(const Split&) const = default;
};
struct Noise {
  double frame_error_rate = 0;
  double last_bit_share = 0;
  Nanos until = kNever;
  bool operator==(const Noise&) const = default;
};

// Aimed faults wait for the next frame to start that passes `filter`. All that wait for a frame hit it
// together.

struct Flip {
  int bit = 0;  // from start of frame; -1 is the last end-of-frame bit. Waits for a frame that long.
  NodeSet seen_by = kEveryNode;
  FrameFilter filter{};
};
// On both buses it hits both copies of one frame.
struct LastBit {
  NodeSet rejected_by = 0;
  int drawn_rejecters = 0;  // if `rejected_by` is empty, this many are drawn from the frame's receivers
  bool crash_sender = false;
  FrameFilter filter{};
};
struct Burst {
  int frames = 1;
  FrameFilter filter{};  // for the first frame only
};
// Kills the node part-way through the next frame with which it wins either of the buses.
struct CrashMidFrame {
  NodeId node = 0;
};

using Fault = std::variant<LinkDown, BusOff, BusDown, Split, Noise, Flip, LastBit, Burst, CrashMidFrame>;

}  // namespace kestrel::wire
