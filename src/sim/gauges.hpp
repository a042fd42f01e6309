// The figures of a vehicle that `kestrel watch` shows and serves as metrics.
#pragma once

#include <atomic>
#include <nlohmann/json_fwd.hpp>

#include "sim/health.hpp"
#include "verify/verdict.hpp"

namespace kestrel::sim {

struct Standing;

// Of a fixed size, so that it can lie in shared memory.
struct Gauges {
  // The histogram of a class's delivery times has a bucket for each of these shares of its deadline.
  static constexpr std::array kBucketPercents{10, 25, 50, 75, 100, 200};

  struct Class {
    std::uint64_t messages = 0;
    std::array<std::uint64_t, kBucketPercents.size()> within{};
    Nanos total{};
    Nanos median{};
    Nanos p99{};
    Nanos worst{};
  };

  Gauges() = default;
  Gauges(const vehicle::Vehicle& vehicle, const Standing& standing, const verify::Verdict& so_far,
         Nanos behind, Nanos most_behind);
  // With the names that summary.json has for the same figures.
  [[nodiscard]] nlohmann::json describe(const vehicle::Vehicle& vehicle) const;

  Nanos lag{};  // behind the wall clock
  Nanos worst_lag{};
  verify::Tally tally;
  std::array<BusState, kBusCount> buses{};
  std::array<double, kBusCount> load{};
  std::uint64_t short_of_copies = 0;
  std::uint64_t to_refill = 0;
  std::array<Class, vehicle::kMaxClasses> classes{};
};

// One process writes, and another reads. Neither ever waits, since the other may be stopped or dead.
class SharedGauges {
 public:
  void store(const Gauges& gauges) {
    copies_[(stores_ + 1) % 2] = gauges;
    ++stores_;
  }
  [[nodiscard]] Gauges load() const {
    for (;;) {
      const std::uint32_t seen = stores_;
      const Gauges copy = copies_[seen % 2];
      std::atomic_thread_fence(std::memory_order_acquire);
      if (stores_ == seen) return copy;
    }
  }

 private:
  std::array<Gauges, 2> copies_;
  std::atomic<std::uint32_t> stores_;
};

}  // namespace kestrel::sim
