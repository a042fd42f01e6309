// The nodes that are wired to the plant.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "messages.hpp"

namespace closed_loop {

class Imu final : public Program {
  [[nodiscard]] std::int16_t measure(const char* quantity) const {
    const double units = host().sense(std::string(name()) + quantity) / kSampleUnit;
    return static_cast<std::int16_t>(std::lround(std::clamp<double>(units, INT16_MIN, INT16_MAX)));
  }
  void tick() override { send(".sample", Sample{cycle(), measure(".angle"), measure(".rate")}); }
};

// Follows the middle one of the computers' recent commands. It pushes one way only, with 1 N m at most.
class Thruster final : public Program {
  struct Command {
    kestrel::Nanos at;
    float torque;
  };

  void on_deliver(Position /*position*/, const Entry& entry) override {
    if (!stream_of(entry).name.ends_with(".command")) return;
    commands_[entry.stream] = {host().now(), read<Torque>(entry).newton_metres};
    fire();
  }
  void tick() override { send(".torque", Torque{fire()}); }

  float fire() {
    std::vector<float> recent;
    for (const auto& [stream, command] : commands_) {
      if (host().now() - command.at < 2 * kCycle) recent.push_back(command.torque);
    }
    std::ranges::sort(recent);
    const float lowest = name().ends_with("minus") ? -1 : 0;
    const float torque = recent.empty() ? 0 : std::clamp(recent[recent.size() / 2], lowest, lowest + 1);
    host().actuate(name(), torque);
    return torque;
  }

  std::map<kestrel::StreamId, Command> commands_;
};

}  // namespace closed_loop
