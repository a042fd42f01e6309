// A flight computer. Kestrel keeps its controller in step with the others', through rejoins and power cycles.
#pragma once

#include <utility>

#include "controller.hpp"

namespace closed_loop {

class Computer : public Cyclic<kestrel::Replicated<Controller>> {
 public:
  Computer() : Cyclic("gnc") {}

  void on_deliver(Position position, const Entry& entry) override {
    if (!stream_of(entry).name.ends_with(".sample")) return;
    own_.apply(position, entry);
    const State& last = controller().last_cycle();
    if (std::exchange(checked_, last.cycle) != last.cycle && state() != nullptr)
      host().check_state("controller", position, std::as_bytes(std::span(&last, 1)));
  }

 protected:
  // The body cannot wait for the state. So out of step, and on plain CAN, it steers by the samples that it
  // has had itself. The thrusters outvote one that is wrong.
  [[nodiscard]] virtual const Controller& controller() const { return state() != nullptr ? *state() : own_; }

  Controller own_;

 private:
  // By now this cycle's samples are past their deadline, so every computer has them.
  void tick() override {
    if (controller().is_in(cycle())) send(".command", Torque{static_cast<float>(controller().torque())});
    if (cycle() % kCyclesPerState == 0) send(".state", controller().last_cycle());
  }

  std::uint16_t checked_ = 0;  // a cycle
};

// With a bug planted for a campaign to find. It copies the state once, and keeps the copy up by itself. So
// after an exclusion it carries on as if it had missed nothing.
class ForgetfulComputer final : public Computer {
  void on_in_step(Position /*position*/) override {
    if (!std::exchange(has_copied_, true)) own_ = *state();
  }
  [[nodiscard]] const Controller& controller() const override { return own_; }

  bool has_copied_ = false;
};

}  // namespace closed_loop
