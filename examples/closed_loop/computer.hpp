// A flight computer. Its state depends on nothing but what is delivered and in which order, so three of them
// stay bit-identical without ever comparing notes. One that has missed something asks for a handover.
#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "messages.hpp"

namespace closed_loop {

class Computer : public Program {
 public:
  void on_view(Position position, kestrel::NodeSet members) override {
    Program::on_view(position, members);
    imus_ = 0;
    kestrel::for_each_node(members, [&](kestrel::NodeId node) {
      if (host().vehicle().nodes[node].role == "imu") ++imus_;
    });
  }

  void on_excluded() override {
    Program::on_excluded();
    in_step_ = false;
    handover_cycles_.reset();
  }

  void on_deliver(Position position, const Entry& entry) override {
    const std::string_view stream = stream_of(entry).name;
    if (stream.ends_with(".rate")) estimate(read<Rate>(entry));
    if (stream.ends_with(".cycle")) step(position, read<Cycle>(entry));
    if (stream.ends_with(".ask")) handover_cycles_ = 0;
    if (stream.ends_with(".state") && handover_cycles_) start_from(read<State>(entry).angle);
  }

 private:
  static constexpr double kTarget = 0.1;
  static constexpr int kLongestHandover = 2;  // cycles

  void estimate(Rate rate) {
    rate_ += 0.3 * (rate.measured - rate_);
    angle_ += rate.measured * kSampleSeconds / std::max(imus_, 1);
  }

  // All who saw the request do this at one position: at the next angle that any computer reports, or, if
  // none does, from zero.
  void start_from(double angle) {
    angle_ = angle;
    rate_ = integral_ = 0;
    in_step_ = true;
    handover_cycles_.reset();
  }

  void step(Position position, Cycle cycle) {
    if (handover_cycles_ && ++*handover_cycles_ >= kLongestHandover) start_from(0);
    if (in_step_) {
      control(position, cycle);
    } else if (!handover_cycles_) {
      send(".ask", cycle);
    }
  }

  void control(Position position, Cycle cycle) {
    const double error = kTarget - angle_;
    integral_ = std::clamp(integral_ + 0.4 * error, -0.22, 0.22);
    const double torque = 25 * error - 9 * rate_ + integral_;
    host().check(std::isfinite(torque), "the torque is not a number");
    send(".command", Torque{static_cast<float>(torque)});

    const std::array state{angle_, rate_, integral_};
    host().check_state("controller", position, std::as_bytes(std::span(state)));
    const auto words = std::bit_cast<std::array<std::uint16_t, 12>>(state);
    const auto digest = std::accumulate(words.begin(), words.end(), 0U,
                                        [](unsigned sum, unsigned word) { return sum * 31 + word; });
    send(".state", State{static_cast<std::uint16_t>(cycle.number), static_cast<std::uint16_t>(digest),
                         static_cast<float>(angle_)});
  }

  bool in_step_ = false;
  std::optional<int> handover_cycles_;  // since the last request, until it is met
  int imus_ = 0;                        // in the view
  double angle_ = 0;
  double rate_ = 0;
  double integral_ = 0;
};

// With a bug planted for a campaign to find: after a rejoin it carries on as if it had missed nothing.
class ForgetfulComputer final : public Computer {
  void on_excluded() override { Program::on_excluded(); }  // NOLINT(bugprone-parent-virtual-call)
};

}  // namespace closed_loop
