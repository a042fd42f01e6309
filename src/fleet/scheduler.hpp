// Shares a few cores among many vehicles, in long turns.
//
// Left to the kernel, vehicles on one core alternate at every hand-over and empty each other's caches. And
// vehicles that each keep to one core finish unevenly unless their number is a multiple of the cores'.
// A fleet that is paced or in lockstep has none, since waiting for a turn is itself lag.
#pragma once

#include <span>
#include <vector>

#include "sim/live_run.hpp"

namespace kestrel::fleet {

class Scheduler {
 public:
  explicit Scheduler(std::vector<int> cores) : cores_(std::move(cores)) {}

  // Returns the core to start on.
  int add(sim::Progress& vehicle);
  void remove(const sim::Progress& vehicle);
  // Call often.
  void turn();

 private:
  struct Vehicle {
    sim::Progress* progress;
    std::size_t place;  // in cores_, of its last turn
    link::WallClock::duration had{};
  };
  struct Ticks {
    std::uint64_t idle = 0;
    std::uint64_t all = 0;
  };

  [[nodiscard]] Ticks ticks() const;
  void adapt_to_idleness();
  static void trade_places(std::span<Vehicle> running);
  void deal();

  std::vector<int> cores_;
  std::vector<Vehicle> vehicles_;
  std::size_t added_ = 0;
  std::size_t extra_ = 0;  // vehicles that run beside another, because that one leaves its core idle
  bool changed_ = false;
  link::WallClock::time_point dealt_ = link::WallClock::now();
  Ticks ticks_ = ticks();
};

}  // namespace kestrel::fleet
