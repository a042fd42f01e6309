// The control law's state. It depends on nothing but the IMUs' samples and their order, so three computers'
// stay bit-identical.
#pragma once

#include <algorithm>
#include <numeric>

#include "messages.hpp"

namespace closed_loop {

// Takes the middle one of a cycle's readings, so that any one IMU may say anything.
class Voter {
 public:
  void add(double reading) {
    if (count_ < readings_.size()) readings_[count_++] = reading;
  }
  // Of two readings, the last vote picks the nearer.
  [[nodiscard]] double vote() const {
    if (count_ < 2) return count_ == 0 ? last_ : readings_[0];
    const auto [low, high] = std::minmax(readings_[0], readings_[1]);
    return std::clamp(count_ == 2 ? last_ : readings_[2], low, high);
  }
  void end_cycle() {
    last_ = vote();
    count_ = 0;
  }

 private:
  std::array<double, 3> readings_{};
  double last_ = 0;
  std::uint8_t count_ = 0;
};

class Controller {
 public:
  // The first sample of a cycle ends the one before, at the same position in every computer.
  void apply(Position /*position*/, const Entry& entry) {
    const auto sample = read<Sample>(entry);
    if (has_begun_ && sample.cycle != cycle_) {
      if (static_cast<std::uint16_t>(cycle_ - sample.cycle) <= kCyclesPerState) return;  // too late to count
      end_cycle();
    }
    has_begun_ = true;
    cycle_ = sample.cycle;
    angle_.add(sample.angle * kSampleUnit);
    rate_.add(sample.rate * kSampleUnit);
  }

  [[nodiscard]] bool is_in(std::uint16_t cycle) const { return has_begun_ && cycle_ == cycle; }
  [[nodiscard]] double torque() const {
    return 25 * (kTarget - angle_.vote()) - 9 * rate_.vote() + integral_;
  }
  [[nodiscard]] const State& last_cycle() const { return last_cycle_; }

 private:
  void end_cycle() {
    angle_.end_cycle();
    rate_.end_cycle();
    integral_ = std::clamp(integral_ + 0.02 * (kTarget - angle_.vote()), -0.22, 0.22);
    const auto words =
        std::bit_cast<std::array<std::uint16_t, 12>>(std::array{angle_.vote(), rate_.vote(), integral_});
    const auto digest = std::accumulate(words.begin(), words.end(), 0U,
                                        [](unsigned sum, unsigned word) { return sum * 31 + word; });
    last_cycle_ = {cycle_, static_cast<std::uint16_t>(digest), static_cast<float>(integral_)};
  }

  Voter angle_;
  Voter rate_;
  double integral_ = 0;
  State last_cycle_{};
  std::uint16_t cycle_ = 0;  // of the samples that the voters have
  bool has_begun_ = false;
};

}  // namespace closed_loop
