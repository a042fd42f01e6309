// One value over time, thinned to what a plot can show.
#pragma once

#include <optional>

#include "report/json.hpp"

namespace kestrel::report {

// A stretch of a run, in steps that count from time 0.
struct Grid {
  Nanos from{};
  Nanos to{};
  Nanos step{};

  [[nodiscard]] bool holds(Nanos at) const { return at >= from && at < to; }
};

// Of each step it keeps the lowest and the highest sample, each with its own time, so no spike is lost. It
// also keeps the first that is not a finite number.
class Curve {
 public:
  explicit Curve(const Grid& grid) : grid_(grid) {}

  // In the order of time. A sample outside the grid is ignored.
  void add(Nanos at, double value);
  // [[time, value], ...], with null for a value that is not finite.
  [[nodiscard]] Json points() const;

 private:
  using Sample = std::pair<Nanos, double>;
  struct Step {
    Nanos end{};
    std::optional<Sample> lowest{};
    std::optional<Sample> highest{};
    std::optional<Sample> not_finite{};
  };

  Grid grid_;
  std::vector<Step> steps_;  // those that have a sample
};

}  // namespace kestrel::report
