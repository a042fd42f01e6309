// When one stream's messages are released.
#pragma once

#include <cstdint>

#include "vehicle/random.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::node {

// A function of the seed and the stream alone, so a restarted node falls back into its old rhythm.
class ReleaseSchedule {
 public:
  ReleaseSchedule(const vehicle::Stream& stream, StreamId id, std::uint64_t seed);

  [[nodiscard]] Nanos next() const { return next_; }
  void advance();
  // Drops the releases before `time`.
  void skip_to(Nanos time);
  // From `now` on, gaps are divided by `factor`. A factor of 1 returns to the declared schedule.
  void surge(Nanos now, double factor);

 private:
  [[nodiscard]] Nanos gap(std::uint64_t index) const;
  [[nodiscard]] Nanos jittered() const;
  // A sporadic stream starts afresh in each, so that a node that starts late need not draw every earlier gap.
  [[nodiscard]] Nanos epoch() const;
  void begin_epoch(std::int64_t number);
  void advance_declared();

  const vehicle::Stream* stream_;
  std::uint64_t key_;
  std::uint64_t index_ = 0;  // of the declared release at `nominal_`
  Nanos nominal_{};          // before jitter
  Nanos next_{};
  Nanos epoch_end_ = Nanos::max();
  double factor_ = 1;
  std::uint64_t surge_index_ = 0;
};

}  // namespace kestrel::node
