#include "report/curve.hpp"

#include <cmath>

namespace kestrel::report {

void Curve::add(Nanos at, double value) {
  if (!grid_.holds(at)) return;
  if (steps_.empty() || at >= steps_.back().end) steps_.push_back({(at / grid_.step + 1) * grid_.step});
  Step& step = steps_.back();
  if (!std::isfinite(value)) {
    if (!step.not_finite) step.not_finite = {at, value};
    return;
  }
  if (!step.lowest || value < step.lowest->second) step.lowest = {at, value};
  if (!step.highest || value >= step.highest->second) step.highest = {at, value};
}

Json Curve::points() const {
  Json points = Json::array();
  std::vector<Sample> kept;
  for (const Step& step : steps_) {
    kept.clear();
    if (step.lowest) kept.push_back(*step.lowest);
    if (step.highest && step.highest != step.lowest) kept.push_back(*step.highest);
    if (step.not_finite) kept.push_back(*step.not_finite);
    std::ranges::sort(kept, {}, &Sample::first);
    for (const auto& [at, value] : kept) points.push_back({micros(at), value});
  }
  return points;
}

}  // namespace kestrel::report
