// Tern's sensors, wheels and radio, and the body that they are fixed to.
#pragma once

#include <cmath>
#include <map>
#include <random>

#include "program.hpp"

namespace tern {

inline std::int16_t in_steps(double value) {
  return static_cast<std::int16_t>(std::clamp(std::lround(value / kStep), -32'000L, 32'000L));
}

// A gyro or a star tracker.
class Sensor final : public Program {
  [[nodiscard]] bool reacts() const override { return false; }
  Nanos begin() override {
    const bool is_gyro = name().starts_with("Gyro");
    stream_ = host().stream((is_gyro ? "Rate" : "Angle") + name().substr(4));
    return is_gyro ? 0ms : 5ms;
  }
  void tick(std::uint16_t cycle) override {
    const auto read = [&](const char* axis) { return in_steps(host().sense(name() + axis)); };
    send(stream_, Vector{{read(".x"), read(".y"), read(".z")}, cycle});
  }

  StreamId stream_ = 0;
};

// Votes on the computers' fresh torques.
class Wheel final : public Program {
  [[nodiscard]] bool reacts() const override { return false; }
  Nanos begin() override {
    axis_ = name().back() - 'X';
    torques_ = {host().stream("TorqueA")};
    return 15ms;
  }
  void on_deliver(Position, const Entry& entry) override {
    if (torques_.has(entry.stream))
      heard_[entry.stream] = {host().now(), payload_of<Vector>(entry).axes[axis_]};
  }
  void tick(std::uint16_t cycle) override {
    std::vector<int> fresh;
    for (const auto& [stream, heard] : heard_) {
      if (host().now() - heard.first < kCycle) fresh.push_back(heard.second);
    }
    host().actuate(name(), vote(fresh) * kStep);
    if (cycle % 5 == 0) send(host().stream("SpeedX") + axis_, vote(fresh));
  }

  int axis_ = 0;
  Triple torques_;
  std::map<StreamId, std::pair<Nanos, int>> heard_;
};

// Commands a switch whenever the plant's `uplink` changes, and checks that none that was accepted is
// forgotten.
class Radio final : public Program {
  Nanos begin() override {
    statuses_ = {host().stream("StatusA")};
    return 2ms;
  }
  void tick(std::uint16_t cycle) override {
    if (std::exchange(has_armed_, false)) return command(Command::Step::execute, cycle);
    const std::int16_t wanted = in_steps(host().sense("uplink"));
    if (std::exchange(target_, wanted) == wanted) return;
    command(Command::Step::arm, cycle);
    has_armed_ = true;
    host().reached("armed");
  }
  void command(Command::Step step, std::uint16_t number) {
    numbers_[send(host().stream("Command"), Command{number, step, target_})] = number;
  }
  void on_accept(StreamId, kestrel::node::Serial serial, Position position, bool) override {
    accepted_ = {position, numbers_.at(serial)};
  }
  void on_deliver(Position, const Entry& entry) override {
    if (!statuses_.has(entry.stream) || !accepted_) return;
    const auto status = payload_of<Status>(entry);
    host().check(status.next <= accepted_->first || status.last_command >= accepted_->second,
                 "an accepted command was forgotten");
  }

  Triple statuses_;
  std::int16_t target_ = 0;
  bool has_armed_ = false;
  std::map<kestrel::node::Serial, std::uint16_t> numbers_;
  std::optional<std::pair<Position, std::uint16_t>> accepted_;
};

// A rigid body of 1 kg m² about each axis, at small angles, under a steady disturbance.
class Body final : public kestrel::node::Plant {
  void on_start(kestrel::node::PlantHost& host) override {
    host_ = &host;
    random_.emplace(host.seed());
  }
  void on_step(Nanos span) override {
    const double seconds = std::chrono::duration<double>(span).count();
    for (int axis = 0; axis < 3; ++axis) {
      rates_[axis] += (host_->read(std::string("Wheel") + "XYZ"[axis]) + 0.002) * seconds;
      angles_[axis] += rates_[axis] * seconds;
      host_->check(std::abs(angles_[axis]) < 0.5, "the body has lost its attitude");
      for (const std::string unit : {"A.", "B.", "C."}) {
        host_->write("Gyro" + unit + "xyz"[axis], rates_[axis] + noise());
        host_->write("Star" + unit + "xyz"[axis], angles_[axis] + noise());
      }
    }
  }
  double noise() { return 1e-7 * (static_cast<int>(random_.value()() % 2001) - 1000); }

  kestrel::node::PlantHost* host_ = nullptr;
  std::optional<std::mt19937_64> random_;
  std::array<double, 3> angles_{};
  std::array<double, 3> rates_{0.02, -0.01, 0.01};
};

}  // namespace tern
