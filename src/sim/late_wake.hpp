// A node that was woken too late to do what it would have done.
#pragma once

#include "can/units.hpp"

namespace kestrel::sim {

// Thrown to give up a run, so that it can be repeated with every node awake at that time.
struct LateWake {
  NodeId node = 0;
  Nanos due{};    // when it had to act, in bus time
  Nanos woken{};  // likewise
};

}  // namespace kestrel::sim
