// A sample of the accepted messages that the retention limit does not yet let go, in order of submit.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "record/events.hpp"

namespace kestrel::verify {

class YoungAccepts {
 public:
  explicit YoungAccepts(Nanos retention) : every_(std::max(kMostOften, retention / kMostSamples)) {}

  // Ignores one that was submitted soon after the last.
  void add(Nanos submitted, record::Position position) {
    if (samples_.empty() || submitted >= samples_.back().first + every_)
      samples_.emplace_back(submitted, position);
  }
  void forget_before(Nanos submitted) {
    while (!samples_.empty() && samples_.front().first < submitted) samples_.pop_front();
  }
  // The position of the first that was submitted at that time or later.
  [[nodiscard]] std::optional<record::Position> first_from(Nanos submitted) const {
    const auto found = std::ranges::lower_bound(samples_, submitted, {}, &Sample::first);
    return found == samples_.end() ? std::nullopt : std::optional(found->second);
  }

  KESTREL_SAVED_EXCEPT((every_), samples_);

 private:
  using Sample = std::pair<Nanos, record::Position>;
  static constexpr Nanos kMostOften = std::chrono::milliseconds(10);
  static constexpr int kMostSamples = 4096;

  Nanos every_;
  std::deque<Sample> samples_;
};

}  // namespace kestrel::verify
