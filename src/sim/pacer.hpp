// Holds a run to the wall clock, and measures how far it falls behind.
#pragma once

#include <bit>
#include <map>
#include <optional>
#include <string>

#include "can/units.hpp"
#include "link/channel.hpp"

namespace kestrel::sim {

// A histogram in steps of 0.1 ms. Past 0.1 s they widen to at most 0.2%, so that it stays small in a run that
// falls ever further behind.
class Lags {
 public:
  void add(Nanos lag) {
    const auto steps = static_cast<std::uint64_t>(std::chrono::ceil<Step>(std::max(lag, Nanos{0})).count());
    const std::uint64_t width = std::uint64_t{1} << std::bit_width(steps >> kExactBits);
    ++counts_[steps | (width - 1)];
    most_ = std::max(most_, steps);
    ++samples_;
  }

  // Rounded up. There must be a sample.
  [[nodiscard]] std::chrono::microseconds percentile(unsigned percent) const {
    auto bin = counts_.begin();
    for (std::uint64_t seen = bin->second; seen * 100 < samples_ * percent;) seen += (++bin)->second;
    return Step(std::min(bin->first, most_));
  }
  [[nodiscard]] std::size_t bins() const { return counts_.size(); }

 private:
  using Step = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;
  static constexpr int kExactBits = 10;

  std::map<std::uint64_t, std::uint64_t> counts_;  // by the most steps that the bin takes
  std::uint64_t most_ = 0;
  std::uint64_t samples_ = 0;
};

class Pacer {
 public:
  // How far the wall clock has run past `elapsed`, counting from the first call. No more of that than
  // `most_made_up` will be made up. If it is negative, the run must wait.
  Nanos lag_behind(Nanos elapsed, Nanos most_made_up) {
    const link::WallClock::time_point now = link::WallClock::now();
    if (!origin_) origin_ = now - elapsed;
    const Nanos lag = now - *origin_ - elapsed;
    lags_.add(lag);
    if (lag > most_made_up) *origin_ += lag - most_made_up;
    return lag;
  }

  void start_at(link::WallClock::time_point origin) { origin_ = origin; }
  // The time lost so far is not to be made up.
  void start_again() { origin_.reset(); }

  void report(std::map<std::string, std::uint64_t>& counters) const {
    if (lags_.bins() == 0) return;
    for (const auto& [name, percent] :
         {std::pair{"lag_p50_us", 50U}, {"lag_p99_us", 99U}, {"lag_max_us", 100U}}) {
      counters[name] = lags_.percentile(percent).count();
    }
  }

 private:
  std::optional<link::WallClock::time_point> origin_;
  Lags lags_;
};

}  // namespace kestrel::sim
