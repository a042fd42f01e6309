// The plant: a rigid body of 1 kg m², pushed by the thrusters and by a steady disturbance. body.py is the
// same.
#pragma once

#include <cmath>
#include <random>

#include "messages.hpp"

namespace closed_loop {

class Body final : public kestrel::node::Plant {
  void on_start(kestrel::node::PlantHost& host) override {
    host_ = &host;
    random_.seed(host.seed());
  }

  void on_step(kestrel::Nanos span) override {
    const double seconds = kestrel::Seconds(span).count();
    const double torque =
        host_->read("thruster-plus") + host_->read("thruster-minus") + host_->read("gust") - 0.05;
    angle_ += (rate_ + torque * seconds / 2) * seconds;
    rate_ += torque * seconds;
    host_->check(std::abs(angle_ - kTarget) < 0.3, "the body is over 0.3 rad from its target");

    host_->write("angle", angle_);
    for (const std::string imu : {"imu-a", "imu-b", "imu-c"}) {
      host_->write(imu + ".angle", angle_ + noise());
      host_->write(imu + ".rate", rate_ + noise());
    }
  }

  double noise() { return 1e-6 * (static_cast<int>(random_() % 2001) - 1000); }

  kestrel::node::PlantHost* host_ = nullptr;
  std::mt19937_64 random_;
  double angle_ = 0;
  double rate_ = 0;
};

}  // namespace closed_loop
