// When a run had breaches, so that a record that is bounded can keep their surroundings.
#pragma once

#include <set>

#include "can/units.hpp"
#include "record/saved.hpp"

namespace kestrel::verify {

class BreachTimes {
 public:
  void add(Nanos at) { ticks_.insert(ticks_.end(), std::chrono::floor<Tick>(at)); }
  // It may also be true for one that is up to a tick outside.
  [[nodiscard]] bool any_between(Nanos from, Nanos to) const {
    const auto next = ticks_.lower_bound(std::chrono::floor<Tick>(from));
    return next != ticks_.end() && *next <= to;
  }

  KESTREL_SAVED(ticks_);

 private:
  using Tick = std::chrono::duration<std::int64_t, std::deci>;

  std::set<Tick> ticks_;
};

}  // namespace kestrel::verify
