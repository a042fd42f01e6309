// A socketcand endpoint on the loopback interface, for watching a running vehicle's buses and sending on
// them.
#pragma once

#include <cstdint>

#include "sim/simulation.hpp"

namespace kestrel::bridge {

struct Options {
  std::uint16_t port = 0;  // 0 takes any free one
  bool forward_errors = false;
  bool send_empty = false;  // take Send::may_be_remote for a data frame
};

// Starts to listen, and says where on standard error. Throws vehicle::InputError if the port is taken.
sim::Attendant serve(const sim::Job& job, const Options& options);

}  // namespace kestrel::bridge
