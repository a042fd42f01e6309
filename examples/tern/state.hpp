// What Tern's computers replicate, with two planted bugs that each need a fault during a switch of mode.
#pragma once

#include "program.hpp"

namespace tern {

// Only the bugs need this. A sound `apply` reads nothing but its state and its message.
struct Planted {
  std::string_view bug;         // "view", "rejoin", or empty for none
  bool has_taken_over = false;  // as the primary, since the last command
  std::int16_t armed_target = 0;
};
inline Planted planted;

struct State {
  std::array<std::int16_t, 3> integrals{};
  std::int16_t target = 0;
  std::int16_t armed_target = 0;
  std::uint16_t armed = 0;
  std::uint16_t last_command = 0;
  std::uint16_t cycle = 0;

  void apply(Position /*position*/, const Entry& entry, std::string_view stream) {
    stream == "Command" ? obey(payload_of<Command>(entry)) : integrate(payload_of<Vector>(entry));
  }

  [[nodiscard]] int error(int axis, int angle) const { return (axis == 0 ? target : 0) - angle; }

 private:
  void obey(Command command) {
    // BUG: a computer that has become the primary drops the switch that is half done.
    if (std::exchange(planted.has_taken_over, false) && planted.bug == "view") armed = 0;
    // BUG: the armed target is kept outside the state, so no checkpoint has it.
    std::int16_t& wanted = planted.bug == "rejoin" ? planted.armed_target : armed_target;

    last_command = command.number;
    const bool was_armed = std::exchange(armed, command.step == Command::Step::arm) != 0;
    if (command.step == Command::Step::arm) {
      wanted = command.target;
    } else if (was_armed && wanted == command.target) {
      target = command.target;
    }
  }

  // The first reading of each cycle counts.
  void integrate(const Vector& angles) {
    if (std::exchange(cycle, angles.cycle) == angles.cycle) return;
    for (int axis = 0; axis < 3; ++axis) {
      const int step = std::clamp(error(axis, angles.axes[axis]), -50, 50) / 16;
      integrals[axis] = static_cast<std::int16_t>(std::clamp(integrals[axis] + step, -500, 500));
    }
  }
};

}  // namespace tern
