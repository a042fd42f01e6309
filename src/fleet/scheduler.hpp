// Shares a few cores among many vehicles, in long turns.
//
// Left to the kernel, vehicles on one core alternate at every hand-over and empty each other's caches. And
// vehicles that each keep to one core finish unevenly unless their number is a multiple of the cores'.
#pragma once

#include <span>
#include <vector>

#include "sim/live_run.hpp"

namespace kestrel::fleet {

class Scheduler {
 public:
  // Waiting for a turn is itself lag, so paced vehicles take turns only while some cannot keep up otherwise.
  // In lockstep they never do, since all would wait for the one whose turn it is not.
  Scheduler(std::vector<int> cores, bool paced, bool in_lockstep)
      : cores_(std::move(cores)), paced_(paced), in_lockstep_(in_lockstep) {}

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
  bool paced_;
  bool in_lockstep_;
  std::vector<Vehicle> vehicles_;
  std::size_t added_ = 0;
  std::size_t extra_ = 0;  // vehicles that run beside another, because that one leaves its core idle
  bool changed_ = false;
  link::WallClock::time_point dealt_ = link::WallClock::now();
  Ticks ticks_ = ticks();
};

}  // namespace kestrel::fleet
