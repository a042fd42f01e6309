// Tern's on-board computer. Kestrel keeps its state in step, through rejoins and power cycles.
#pragma once

#include "state.hpp"

namespace tern {

class Computer final : public Cyclic<kestrel::Replicated<State>> {
 public:
  Computer() : Cyclic("pointing") {}

 private:
  Nanos begin() override {
    lane_ = name().back() - 'A';
    rate_streams_ = {host().stream("RateA")};
    angle_streams_ = {host().stream("AngleA")};
    commands_ = host().stream("Command");
    return 10ms;
  }

  void on_view(Position /*position*/, NodeSet members) override {
    is_member_ = true;
    const bool was_primary = std::exchange(is_primary_, std::countr_zero(members) == host().self());
    planted.has_taken_over |= is_primary_ && !was_primary;
  }
  void on_excluded() override { is_member_ = is_primary_ = false; }
  void on_deliver(Position position, const Entry& entry) override {
    next_ = position + 1;
    if (rate_streams_.has(entry.stream))
      rates_[entry.stream - rate_streams_.first] = payload_of<Vector>(entry);
    if (angle_streams_.has(entry.stream))
      angles_[entry.stream - angle_streams_.first] = payload_of<Vector>(entry);
    // Kestrel compares the states at each checkpoint. This names the command at which they part.
    if (entry.stream == commands_ && state() != nullptr)
      host().check_state("mode", position, std::as_bytes(std::span(state(), 1)));
  }

  void tick(std::uint16_t cycle) override {
    if (!is_member_) return;
    send(host().stream("TorqueA") + lane_, torque(cycle));
    if (cycle % 5 == 0 && state() != nullptr)
      send(host().stream("StatusA") + lane_, Status{next_, state()->last_command, state()->target});
  }

  // Out of step it does not know where to point, and only damps the rates.
  [[nodiscard]] Vector torque(std::uint16_t cycle) const {
    Vector torque{{}, cycle};
    for (int axis = 0; axis < 3; ++axis) {
      const auto voted = [&](const std::array<Vector, 3>& readings) {
        std::vector<int> fresh;
        for (const Vector& reading : readings) {
          if (static_cast<std::uint16_t>(cycle - reading.cycle) <= 1) fresh.push_back(reading.axes[axis]);
        }
        return vote(fresh);
      };
      const int pointing =
          state() == nullptr ? 0 : 16 * state()->error(axis, voted(angles_)) + state()->integrals[axis];
      torque.axes[axis] =
          static_cast<std::int16_t>(std::clamp(pointing - 8 * voted(rates_), -20'000, 20'000));
    }
    return torque;
  }

  int lane_ = 0;
  Triple rate_streams_;
  Triple angle_streams_;
  StreamId commands_ = 0;
  Position next_ = 0;
  std::array<Vector, 3> rates_{};
  std::array<Vector, 3> angles_{};
  bool is_member_ = false;
  bool is_primary_ = false;  // the lowest member
};

}  // namespace tern
