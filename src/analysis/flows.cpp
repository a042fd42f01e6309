#include "analysis/flows.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

namespace kestrel::analysis {
namespace {

constexpr std::size_t kMostLatest = 64;
constexpr int kMostStepsEach = 32;

}  // namespace

// Flows that differ only in cost are kept as one.
void Flows::add(const Flow& flow) {
  const auto alike = std::ranges::find_if(
      latest_, [&](const Flow& other) { return other.period == flow.period && other.jitter == flow.jitter; });
  if (alike != latest_.end()) {
    alike->cost += flow.cost;
    alike->variance += flow.variance;
    return;
  }
  if (latest_.size() == kMostLatest) build_staircase();
  latest_.push_back(flow);
}

// The next streams wait a little longer than the last did.
void Flows::build_staircase() {
  earlier_load_ = load();
  for (std::vector<Flow>* more : {&frequent_, &latest_}) {
    stepped_.insert(stepped_.end(), more->begin(), more->end());
    more->clear();
  }
  horizon_ = longest_asked_ + longest_asked_ / 4;
  longest_asked_ = {};
  const auto frequent = std::ranges::partition(
      stepped_, [&](const Flow& flow) { return (horizon_ + flow.jitter) / kMostStepsEach < flow.period; });
  frequent_.assign(frequent.begin(), frequent.end());
  stepped_.erase(frequent.begin(), frequent.end());

  Work at_once;
  steps_.clear();
  for (const Flow& flow : stepped_) {
    const Work each{flow.cost, flow.variance};
    for (Nanos after = -flow.jitter; after < horizon_; after += flow.period)
      after <= Nanos{0} ? void(at_once += each) : steps_.push_back({after, each});
  }
  steps_.push_back({Nanos{0}, at_once});
  std::ranges::sort(steps_, {}, &Step::after);
  for (Work sum; Step & step : steps_) step.sum = sum += step.sum;
}

Work Flows::released(Nanos length) const {
  longest_asked_ = std::max(longest_asked_, length);
  const Work earlier = length > Nanos{0} && length <= horizon_
                           ? std::prev(std::ranges::lower_bound(steps_, length, {}, &Step::after))->sum
                           : analysis::released(stepped_, length);
  return earlier + analysis::released(frequent_, length) + analysis::released(latest_, length);
}

double Flows::load() const {
  return std::transform_reduce(latest_.begin(), latest_.end(), earlier_load_, std::plus{},
                               std::mem_fn(&Flow::load));
}

}  // namespace kestrel::analysis
