// For stock adapters: for how long the bus has been busy without a break.
//
// A slow frame in an adapter holds up its node's vouches and life-signs for as long as it loses arbitration.
// So once the bus has been busy for half a beat, no node hands over another slow frame until it has fallen
// idle, which shows that every adapter is empty.
#pragma once

#include "protocol/core/planned.hpp"

namespace kestrel::protocol::core {

class Congestion : Planned {
 public:
  explicit Congestion(const Plan& plan) : Planned(plan) {}

  // From the start of a busy stretch until the adapters are empty, unless somebody babbles.
  static constexpr Nanos longest(const Plan& plan) {
    return plan.timing.beat + plan.timing.reaction + 2 * plan.nodes * plan.timing.frame;
  }

  void hear(const can::Event& event) {
    if (event.kind > can::EventKind::send_failed) return;
    if (event.at >= idle_at()) began_ = event.at;
    last_ = event.at;
  }
  // Slow frames wait until then.
  [[nodiscard]] Nanos holds_until() const {
    return last_ > began_ + plan_.timing.beat / 2 ? idle_at() : kLongAgo;
  }
  [[nodiscard]] bool is_jam() const { return last_ > began_ + longest(plan_); }

 private:
  [[nodiscard]] Nanos idle_at() const { return last_ + plan_.timing.idle; }

  Nanos began_ = kLongAgo;
  Nanos last_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
