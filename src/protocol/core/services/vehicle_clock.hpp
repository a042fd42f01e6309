// Vehicle time: the clock that all members share. It never steps back.
#pragma once

#include "protocol/core/codec/header.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/policy/transmitter.hpp"

namespace kestrel::protocol::core {

class VehicleClock {
 public:
  VehicleClock(Context& context, const Tip& /*tip*/, Transmitter& /*transmitter*/) : context_(context) {}

  // The node has a new tip from a snapshot, or has founded an era.
  void on_install(bool /*founder*/) {}
  // It has followed a round to its commit.
  void on_commit() {}
  void on_newcomer() {}
  void on_frame(const Header& /*header*/, const can::Event& /*event*/) {}
  void on_timer() {}
  void add_interest(Interest& /*interest*/) const {}

  [[nodiscard]] Nanos at(Nanos local) const { return context_.ports.pulse->vehicle_time(local); }
  [[nodiscard]] Nanos now() const { return at(context_.now); }
  // Whether it is within Timing::clock_error of every other clock that is sound.
  [[nodiscard]] bool sound() const { return true; }

 private:
  Context& context_;
};

}  // namespace kestrel::protocol::core
