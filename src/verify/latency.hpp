// One class's delivery times, in flat memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "can/units.hpp"
#include "record/saved.hpp"

namespace kestrel::verify {

struct TimedMessage {
  Nanos submitted{};
  Nanos latency{};
  std::uint64_t n = 0;
  StreamId stream = 0;

  KESTREL_SAVED(submitted, latency, n, stream);
};

struct StreamLatency {
  TimedMessage slowest;  // as for its class
  Nanos worst_within_bound{};
  bool submitted = false;  // ever

  KESTREL_SAVED(slowest, worst_within_bound, submitted);
};

struct ChainLatency {
  TimedMessage slowest;  // its first message, with the whole chain's time
  Nanos worst_within_bound{};
  std::uint64_t count = 0;
  std::uint64_t past_deadline = 0;

  KESTREL_SAVED(slowest, worst_within_bound, count, past_deadline);
};

// From submit to delivery at the last correct node, for messages whose sender was not paused or cut off.
class ClassLatency {
 public:
  void add(Nanos latency);
  // One delivery of a message.
  void raise_worst(const TimedMessage& message);
  void raise_worst_anywhere(Nanos latency) { worst_anywhere = std::max(worst_anywhere, latency); }
  void raise_worst_within_bound(Nanos submitted, Nanos latency) {
    if (latency > worst_within_bound) worst_within_bound_from = submitted;
    worst_within_bound = std::max(worst_within_bound, latency);
  }
  // Rounded up, by less than 1%.
  [[nodiscard]] Nanos percentile(double share) const;
  // How many took at most that long. It may leave out those within 1% of it, if any took longer.
  [[nodiscard]] std::uint64_t count_within(Nanos limit) const;

  Nanos worst{};
  Nanos worst_anywhere{};  // with faulty senders and receivers too
  Nanos worst_within_bound{};
  Nanos worst_within_bound_from{};  // when that message was submitted
  TimedMessage slowest;
  std::uint64_t count = 0;
  Nanos total{};  // of those messages' times
  // The worst latency among those submitted in each step of the run. Steps lengthen as the run does.
  std::vector<Nanos> worst_by_step;
  Nanos step = std::chrono::milliseconds(10);

  KESTREL_SAVED(worst, worst_anywhere, worst_within_bound, worst_within_bound_from, slowest, count, total,
                worst_by_step, step, bins_);

 private:
  std::vector<std::uint64_t> bins_;
};

}  // namespace kestrel::verify
