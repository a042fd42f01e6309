#include "verify/latency.hpp"

#include <algorithm>
#include <numeric>

namespace kestrel::verify {
namespace {

constexpr int kBinBits = 7;  // 128 bins to each doubling
constexpr std::size_t kMostSteps = 1024;

std::size_t bin_of(std::uint64_t micros) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(micros)) - kBinBits - 1);
  return (static_cast<std::size_t>(shift) << kBinBits) + (micros >> shift);
}

std::chrono::microseconds top_of(std::size_t bin) {
  const std::size_t shift = std::max<std::size_t>(bin >> kBinBits, 1) - 1;
  return std::chrono::microseconds((bin - (shift << kBinBits) + 1) << shift);
}

}  // namespace

void ClassLatency::add(Nanos latency) {
  const std::size_t bin = bin_of(std::max(latency, Nanos{0}) / std::chrono::microseconds(1));
  if (bin >= bins_.size()) bins_.resize(bin + 1);
  ++bins_[bin];
  ++count;
  total += latency;
}

void ClassLatency::raise_worst(const TimedMessage& message) {
  if (message.latency > worst) {
    worst = message.latency;
    slowest = message;
  }
  const Nanos at = std::max(message.submitted, Nanos{0});
  while (at >= step * static_cast<int>(kMostSteps)) {
    worst_by_step.resize(kMostSteps);
    for (std::size_t index = 0; index < kMostSteps / 2; ++index) {
      worst_by_step[index] = std::max(worst_by_step[2 * index], worst_by_step[2 * index + 1]);
    }
    worst_by_step.resize(kMostSteps / 2);
    step *= 2;
  }
  const auto index = static_cast<std::size_t>(at / step);
  if (index >= worst_by_step.size()) worst_by_step.resize(index + 1);
  worst_by_step[index] = std::max(worst_by_step[index], message.latency);
}

Nanos ClassLatency::percentile(double share) const {
  std::uint64_t seen = 0;
  for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
    seen += bins_[bin];
    if (static_cast<double>(seen) >= share * static_cast<double>(count))
      return std::min<Nanos>(top_of(bin), worst);
  }
  return worst;
}

std::uint64_t ClassLatency::count_within(Nanos limit) const {
  if (worst <= limit) return count;
  const std::size_t end = std::min(bin_of(limit / std::chrono::microseconds(1)), bins_.size());
  return std::reduce(bins_.data(), bins_.data() + end);
}

}  // namespace kestrel::verify
