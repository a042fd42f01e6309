// A node's own clock: bus time with an offset and a constant drift, both drawn from the seed.
#pragma once

#include "can/units.hpp"
#include "vehicle/random.hpp"

namespace kestrel::node {

class Clock {
 public:
  // The crystal is the node's for good; the counter starts anywhere in each life.
  Clock(std::uint64_t seed, NodeId node, std::uint32_t life, double tolerance_ppm)
      : drift_(static_cast<std::int64_t>((2 * vehicle::Random(seed, kDriftDraw, node).unit() - 1) *
                                         tolerance_ppm * 1e-6 * 0x1p64)),
        inverse_drift_(static_cast<std::int64_t>(static_cast<double>(drift_) /
                                                 (1 + static_cast<double>(drift_) * 0x1p-64))),
        origin_(vehicle::Random(seed, kOriginDraw + node, life).between(Nanos{0}, std::chrono::hours(1))) {}

  // So that its own counters wrap at about the time at which those of vehicle time do.
  void start_near(Nanos time) { origin_ = time + origin_ % std::chrono::milliseconds(100); }
  void put_forward(Nanos span) { origin_ += span; }
  [[nodiscard]] Nanos local(Nanos bus) const { return origin_ + bus + gained(bus); }

  // The first bus time at which this clock shows `reading` or more.
  [[nodiscard]] Nanos bus(Nanos reading) const {
    if (reading >= kNever / 2) return kNever;
    if (reading <= origin_) return Nanos{0};
    Nanos guess = reading - origin_ - scaled(reading - origin_, inverse_drift_);
    while (local(guess) < reading) ++guess;
    while (local(guess - Nanos{1}) >= reading) --guess;
    return guess;
  }

 private:
  static constexpr std::uint64_t kDriftDraw = 0x6472'6966'7400;
  static constexpr std::uint64_t kOriginDraw = 0x6F72'6967'696E'00;

  static Nanos scaled(Nanos time, std::int64_t share) {
    return Nanos{static_cast<std::int64_t>(static_cast<__int128_t>(time.count()) * share >> 64)};
  }
  [[nodiscard]] Nanos gained(Nanos bus) const { return scaled(bus, drift_); }

  std::int64_t drift_;          // in units of 2^-64
  std::int64_t inverse_drift_;  // what it has gained, as a share of its own reading
  Nanos origin_;
};

}  // namespace kestrel::node
