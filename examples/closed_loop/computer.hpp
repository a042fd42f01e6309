// A flight computer. Its state depends on nothing but what is delivered and in which order, so three of them
// stay bit-identical without ever comparing notes. One that has missed something asks for a handover.
// That is done by hand, since it flies on plain CAN too. Other programs should use Replicated: docs/state.md.
#pragma once

#include <algorithm>
#include <numeric>
#include <optional>

#include "messages.hpp"

namespace closed_loop {

// Takes the middle one of a cycle's readings, so that any one IMU may say anything.
class Voter {
 public:
  void add(double reading) {
    if (count_ < readings_.size()) readings_[count_++] = reading;
  }
  // Of two readings, the last vote picks the nearer.
  [[nodiscard]] double vote() const {
    if (count_ < 2) return count_ == 0 ? last_ : readings_[0];
    const auto [low, high] = std::minmax(readings_[0], readings_[1]);
    return std::clamp(count_ == 2 ? last_ : readings_[2], low, high);
  }
  void end_cycle() {
    last_ = vote();
    count_ = 0;
  }

 private:
  std::array<double, 3> readings_{};
  std::size_t count_ = 0;
  double last_ = 0;
};

class Computer : public Program {
 public:
  void on_view(Position position, kestrel::NodeSet members) override {
    Program::on_view(position, members);
    if (position == 0) in_step_ = true;  // it has missed nothing
  }

  void on_excluded() override {
    Program::on_excluded();
    in_step_ = false;
    handover_cycles_.reset();
  }

  void on_deliver(Position position, const Entry& entry) override {
    const std::string_view stream = stream_of(entry).name;
    if (stream.ends_with(".sample")) take(position, read<Sample>(entry));
    if (stream.ends_with(".ask")) {
      handover_cycles_ = 0;
      drop_cycle();  // so that the one who asked counts the same cycles
    }
    if (stream.ends_with(".state") && handover_cycles_) start_from(read<State>(entry).integral);
  }

 private:
  static constexpr int kCyclesPerState = 4;
  static constexpr int kLongestHandover = 2 * kCyclesPerState;

  // The first sample of a cycle ends the one before, at the same position in every computer.
  void take(Position position, Sample sample) {
    if (cycle_ && sample.cycle != *cycle_) {
      if (static_cast<std::uint16_t>(*cycle_ - sample.cycle) <= kCyclesPerState) return;  // too late to count
      end_cycle(position);
    }
    cycle_ = sample.cycle;
    angle_.add(sample.angle * kSampleUnit);
    rate_.add(sample.rate * kSampleUnit);
    sampled_ = sample.cycle;
    if (whole_cycle_) steering_ = 25 * (kTarget - angle_.vote()) - 9 * rate_.vote();
  }

  void drop_cycle() {
    cycle_.reset();
    whole_cycle_ = false;
  }

  void end_cycle(Position position) {
    angle_.end_cycle();
    rate_.end_cycle();
    whole_cycle_ = true;
    integral_ = std::clamp(integral_ + 0.02 * (kTarget - angle_.vote()), -0.22, 0.22);
    const std::array state{angle_.vote(), rate_.vote(), integral_};
    if (in_step_) host().check_state("controller", position, std::as_bytes(std::span(state)));
    const auto words = std::bit_cast<std::array<std::uint16_t, 12>>(state);
    const auto digest = std::accumulate(words.begin(), words.end(), 0U,
                                        [](unsigned sum, unsigned word) { return sum * 31 + word; });
    state_ = {cycle_.value_or(0), static_cast<std::uint16_t>(digest), static_cast<float>(integral_)};
    if (handover_cycles_ && ++*handover_cycles_ >= kLongestHandover) start_from(0);
  }

  // All who saw the request do this at one position: at the next state that any computer reports, or, if none
  // does, from zero.
  void start_from(float integral) {
    angle_ = rate_ = {};
    integral_ = state_.integral = integral;
    drop_cycle();
    in_step_ = true;
    handover_cycles_.reset();
  }

  // By now this cycle's samples are past their deadline, so every computer has them. One that is not in step
  // answers too, and the thrusters outvote it.
  void tick() override {
    if (sampled_ == cycle()) send(".command", Torque{static_cast<float>(steering_ + integral_)});
    if (cycle() % kCyclesPerState != 0) return;
    if (in_step_) {
      send(".state", state_);
    } else if (!handover_cycles_) {
      send(".ask", Ask{cycle()});
    }
  }

  bool in_step_ = false;
  std::optional<int> handover_cycles_;    // since the last request, until it is met
  std::optional<std::uint16_t> cycle_;    // of the samples that the voters have
  std::optional<std::uint16_t> sampled_;  // the newest sample's cycle
  bool whole_cycle_ = true;               // the voters have all of its samples so far
  double steering_ = 0;
  Voter angle_;
  Voter rate_;
  double integral_ = 0;
  State state_{};
};

// With a bug planted for a campaign to find: after a rejoin it carries on as if it had missed nothing.
class ForgetfulComputer final : public Computer {
  void on_excluded() override { Program::on_excluded(); }  // NOLINT(bugprone-parent-virtual-call)
};

}  // namespace closed_loop
