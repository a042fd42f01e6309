// Which buses a round waits for. Either may be the one that joins everybody, so a silence must be on both.
// But that one keeps a known pace: it carries the same frames as the other, and is held up only by one slow
// frame and k omissions. A bus that takes longer is the faulty one, and the round goes on without it.
#pragma once

#include <array>

#include "protocol/core/policy/lines.hpp"

namespace kestrel::protocol::core {

class Pace {
 public:
  Pace(const Context& context, const Lines& lines) : context_(context), lines_(lines) { restart(); }

  // For a new round.
  void restart();
  // Call one of these for each event. A step is a frame that both buses should carry.
  void on_step(const can::Event& event);
  void on_slow_frame(const can::Event& event);
  void on_other_frame(const can::Event& event);
  void on_error(const can::Event& event);
  // Before on_step(): that is the first copy of an urgent message, which was submitted by then.
  void on_release(Nanos submitted);
  // After on_other_frame(): that was an ask or a recall, which only this bus needs.
  void on_repair(BusId bus);
  // Call soon after each event. Returns the buses on which some node has just rejected the last frame.
  BusSet look();
  // Every heeded bus is silent, so the next step starts on all of them at once.
  void on_silence();
  void drop(BusId bus) { dropped_ |= bus_bit(bus); }

  // Never empty.
  [[nodiscard]] BusSet heeded() const;
  // By when the good bus would be done with all that has been said. kNever if this one is done.
  [[nodiscard]] Nanos limit(BusId bus) const;
  // When a bus that has had one omission would be done.
  [[nodiscard]] Nanos slowest() const {
    const Timing& timing = context_.timing;
    return std::max(due_ + std::min(timing.lag, timing.frame + 2 * timing.error_frame),
                    repaired_ + timing.turn);
  }
  [[nodiscard]] Nanos ended(BusId bus) const { return buses_[bus].ended; }
  // When a busy line has outlasted any frame, or any error frame.
  [[nodiscard]] Nanos stuck_at(BusId bus, const can::Activity& line) const;

 private:
  enum class Last : std::uint8_t { step, other, rejected, error };
  struct Bus {
    can::Frame frame;  // its last
    Nanos ended = kLongAgo;
    Nanos spare{};  // by which it may yet fall behind
    int steps = 0;
    int omissions = 0;
    Last last = Last::other;
  };

  void count_omission(BusId bus, Last last);

  const Context& context_;
  const Lines& lines_;
  std::array<Bus, kBusCount> buses_{};
  Nanos due_ = kLongAgo;  // when a bus without omissions has carried every step so far
  Nanos repaired_ = kLongAgo;
  BusSet dropped_ = 0;
};

}  // namespace kestrel::protocol::core
