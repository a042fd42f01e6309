// Keeps the times of a fleet's vehicles together (journal/ground-link.md).
//
// Each vehicle says how far it has come, and goes on only as far as the slowest plus the window. One that is
// held is out of step, and holds nobody up. When it runs again the others stand still until it has caught up.
#pragma once

#include <atomic>
#include <optional>
#include <span>

#include "can/units.hpp"
#include "link/channel.hpp"

namespace kestrel::sim {

// A view of memory that the fleet's processes share, and that starts as zeros.
class Lockstep {
 public:
  enum class State : std::uint8_t { starting, in_step, held, catching_up, gone };

  struct alignas(64) Seat {
    std::atomic<Nanos> reached;         // vehicle time
    std::atomic<Nanos> awaited;         // while it sleeps: how far it must be let go to be worth waking
    std::atomic<std::uint32_t> asleep;  // a futex
    std::atomic<std::uint32_t> beats;
    std::atomic<std::uint32_t> falls;  // out of step
    std::atomic<State> state;
    std::atomic<bool> under_way;
  };
  struct Shared {
    std::atomic<Nanos> limit;
    std::atomic<Nanos> worst_skew;
    std::atomic<link::WallClock::time_point> origin;
  };

  Lockstep(Nanos window, Shared& shared, std::span<Seat> seats);

  [[nodiscard]] Nanos window() const { return window_; }
  // The most that a vehicle may run between two arrivals.
  [[nodiscard]] Nanos longest_stride() const { return window_ / 2; }
  [[nodiscard]] const Seat& seat(std::size_t place) const { return seats_[place]; }
  // Between vehicles that were in step.
  [[nodiscard]] Nanos worst_skew() const { return shared_->worst_skew; }

  // A vehicle's side. True if it may take another stride.
  bool arrive(std::size_t place, Nanos now, Nanos stride, bool under_way) const;
  void show_life(std::size_t place) const { ++seats_[place].beats; }
  // After a false. It returns when the vehicle may go on, or sooner.
  void sleep(std::size_t place, std::chrono::milliseconds patience) const;
  // When vehicle time 0 was, for a paced fleet. None while some vehicle is starting or catching up.
  [[nodiscard]] std::optional<link::WallClock::time_point> origin() const;

  // Either side.
  void step_out(std::size_t place) const;
  void leave(std::size_t place) const;

  // The fleet's side. Returns a time that no vehicle has passed, or will until the limit is moved.
  [[nodiscard]] Nanos halt() const;
  void set_limit(Nanos limit) const;

 private:
  struct Survey {
    Nanos slowest = kNever;  // of those that others wait for
    Nanos slowest_in_step = kNever;
    bool settled = true;
  };

  [[nodiscard]] Survey survey() const;
  [[nodiscard]] Nanos horizon(const Survey& all) const;
  void rejoin(Seat& seat, Nanos now) const;
  void wake(Nanos horizon) const;

  Nanos window_;
  Shared* shared_;
  std::span<Seat> seats_;
};

}  // namespace kestrel::sim
