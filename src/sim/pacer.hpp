// Holds a run to the wall clock, and measures how far it falls behind.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <thread>

#include "can/units.hpp"
#include "link/channel.hpp"

namespace kestrel::sim {

class Pacer {
 public:
  // Returns once the wall clock has run as long as `elapsed`, counting from the first call. Returns how far
  // it had run past that, of which no more than `most_made_up` will be made up.
  Nanos keep_to(Nanos elapsed, Nanos most_made_up) {
    const link::WallClock::time_point now = link::WallClock::now();
    if (!origin_) origin_ = now - elapsed;
    const Nanos lag = now - *origin_ - elapsed;
    ++lags_[std::max<std::int64_t>(std::chrono::ceil<Step>(lag).count(), 0)];
    ++samples_;
    if (lag > most_made_up) *origin_ += lag - most_made_up;
    if (lag < Nanos{0}) std::this_thread::sleep_for(-lag);
    return std::max(lag, Nanos{0});
  }

  // The time lost so far is not to be made up.
  void start_again() { origin_.reset(); }

  void report(std::map<std::string, std::uint64_t>& counters) const {
    for (const auto& [name, percent] :
         {std::pair{"lag_p50_us", 50U}, {"lag_p99_us", 99U}, {"lag_max_us", 100U}}) {
      std::uint64_t seen = 0;
      for (auto lag = lags_.begin(); seen * 100 < samples_ * percent; ++lag) {
        seen += lag->second;
        counters[name] = std::chrono::microseconds(Step(lag->first)).count();
      }
    }
  }

 private:
  using Step = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;

  std::optional<link::WallClock::time_point> origin_;
  std::map<std::int64_t, std::uint64_t> lags_;  // how many samples lagged by each number of steps
  std::uint64_t samples_ = 0;
};

}  // namespace kestrel::sim
