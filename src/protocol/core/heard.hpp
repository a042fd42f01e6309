// The values that pass between a node's steps: see node.cpp.
#pragma once

#include "protocol/core/order/machine.hpp"

namespace kestrel::protocol::core {

// One frame, and what it did. The Follower fills it in, step by step, and every other part only reads it.
struct Heard {
  Heard(const can::Event& heard, Decoded decoded, bool is_own) : event(heard), what(decoded), own(is_own) {}

  const can::Event& event;
  Decoded what;
  bool own;
  bool alarms = false;  // see Stack::alarmed

  // Its step in the log.
  Step step;
  Nanos due = kNever;             // when its message, if it ends one, is no longer provably on time
  SeatSet stewards = 0;           // that have come or gone
  bool carries = false;           // it releases this log, or carries it on
  bool ends_beat = false;         // it is the last vouch of one,
  bool makes_checkpoint = false;  // and that beat makes one

  // Its count, if it is a vouch.
  bool confirms = false;          // more of the log
  bool is_first = false;          // to confirm anything of this log
  bool makes_safe = false;        // it tells of a sync, and more entries may now be on f+1 disks
  std::optional<Length> matched;  // the length that it is for, if it is for this log
};

// What a step has shown of the node's log. Only node.cpp acts on it, so no part loses the log under another.
enum class Ruling : std::uint8_t { keep, doubt, lose, vetoed };

// What a node's other duties let it do about its own membership.
struct Consent {
  bool rinse = true;
  bool join = true;
  bool leave = true;     // the group can go on without it
  bool steward = false;  // as a leaver that is out, it must offer to be one
  bool has_vote = false;
};

// When the parts want to be called.
struct Timers {
  void add(Nanos at) { next = std::min(next, at); }
  // For one that a calm member leaves until it is awake anyway.
  void add_lazy(Nanos at) { lazy = std::min(lazy, at); }

  Nanos next = kNever;
  Nanos lazy = kNever;
  Nanos log = kNever;  // when on_timer next has something to do
};

}  // namespace kestrel::protocol::core
