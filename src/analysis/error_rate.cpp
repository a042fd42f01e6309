#include "analysis/error_rate.hpp"

#include <cmath>

namespace kestrel::analysis {
namespace {

// The chance that a Poisson count is `count` or more. The tail is summed directly, since it may be tiny.
double at_least(int count, double mean) {
  if (count == 0) return 1;
  const int last = count + static_cast<int>(2 * mean) + 60;
  double sum = 0;
  for (int n = count; n <= last && mean > 0; ++n)
    sum += std::exp(n * std::log(mean) - mean - std::lgamma(n + 1));
  return sum;
}

}  // namespace

// A bus goes past k with each error that has k others in the window before it. Two buses leave the bound when
// either does so while the other is past k already.
Excesses excesses(const Faults& faults, Nanos window, double frames_per_second, double error_rate) {
  const double errors = frames_per_second * error_rate;
  const double in_window = errors * Seconds(window).count();
  const double one_bus = errors * at_least(faults.omissions, in_window);
  if (faults.crashes_only()) return {one_bus, 2 * errors * at_least(faults.omissions, 2 * in_window)};
  return {one_bus, std::min(one_bus, 2 * one_bus * at_least(faults.omissions + 1, in_window))};
}

}  // namespace kestrel::analysis
