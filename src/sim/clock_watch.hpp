// Compares the synchronised clocks of nodes that claim an error bound.
#pragma once

#include <algorithm>
#include <map>

#include "node/turn.hpp"

namespace kestrel::sim {

class ClockWatch {
 public:
  void add(const node::Look& look) {
    const protocol::VehicleTime& clock = look.clock;
    auto& [least, most] = looks_.try_emplace({look.at, clock.era}, clock.now, clock.now).first->second;
    least = std::min(least, clock.now);
    most = std::max(most, clock.now);
    if (most - least > spread_) spread_at_ = look.at;
    spread_ = std::max(spread_, most - least);
    bound_ = std::min(bound_, clock.error);
    if (looks_.size() > kLooksKept) looks_.erase(looks_.begin());
  }

  // The furthest that two were apart.
  [[nodiscard]] Nanos spread() const { return spread_; }
  [[nodiscard]] Nanos spread_at() const { return spread_at_; }
  // The least that any claimed, or kNever.
  [[nodiscard]] Nanos bound() const { return bound_; }

 private:
  static constexpr std::size_t kLooksKept = 256;  // far more than a lazy node lags by

  std::map<std::pair<Nanos, std::uint32_t>, std::pair<Nanos, Nanos>> looks_;  // by instant and era
  Nanos spread_{};
  Nanos spread_at_{};
  Nanos bound_ = kNever;
};

}  // namespace kestrel::sim
