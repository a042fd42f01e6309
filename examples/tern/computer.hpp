// Tern's on-board computer, with three planted bugs that each need a fault during a switch of mode.
//
// One that rejoins takes the state from another's next checkpoint. After a restart of the whole group, the
// lowest member takes it from the log: the last checkpoint, and the commands after that.
// It does so by hand, since that is where the bugs are. Other programs should use Replicated: docs/state.md.
#pragma once

#include "program.hpp"

namespace tern {

class Computer final : public Program {
 public:
  // `bug` is "view", "rejoin", "cold", or empty for none.
  explicit Computer(std::string_view bug) : bug_(bug) {}

 private:
  enum class Recovery : std::uint8_t { idle, fetching_latest, replaying, ready };

  Nanos begin() override {
    lane_ = name().back() - 'A';
    rate_streams_ = {host().stream("RateA")};
    angle_streams_ = {host().stream("AngleA")};
    checkpoints_ = {host().stream("CheckpointA")};
    commands_ = host().stream("Command");
    housekeeping_ = host().stream("SpeedX");
    return 10ms;
  }

  static void obey(State& state, const Entry& entry) {
    const auto command = payload_of<Command>(entry);
    state.last_command = command.number;
    const bool was_armed = std::exchange(state.armed, command.step == Command::Step::arm) != 0;
    if (command.step == Command::Step::arm) {
      state.armed_target = command.target;
    } else if (was_armed && state.armed_target == command.target) {
      state.target = command.target;
    }
  }

  void apply(Position position, const Entry& entry) {
    next_ = position + 1;
    if (entry.is_view()) {
      const auto primary = static_cast<std::uint8_t>(std::countr_zero(entry.members()));
      // BUG: a computer that becomes the primary clears the switch that is half done.
      if (bug_ == "view" && primary != state_.primary && primary == host().self()) state_.armed = 0;
      state_.primary = primary;
    } else if (entry.stream == commands_) {
      obey(state_, entry);
    } else if (angle_streams_.has(entry.stream)) {
      integrate(payload_of<Vector>(entry));
    } else if (entry.stream >= housekeeping_ && entry.stream < checkpoints_.first) {
      ++state_.archived;
      state_.archive_sum = state_.archive_sum * 31 + entry.data[0];
    }
    host().check_state("obc", position, std::as_bytes(std::span(&state_, 1)));
  }

  // The first reading of each cycle counts.
  void integrate(const Vector& angles) {
    if (std::exchange(state_.cycle, angles.cycle) == angles.cycle) return;
    for (int axis = 0; axis < 3; ++axis) {
      const int error = std::clamp((axis == 0 ? state_.target : 0) - angles.axes[axis], -50, 50);
      state_.integrals[axis] =
          static_cast<std::int16_t>(std::clamp(state_.integrals[axis] + error / 16, -500, 500));
    }
  }

  void on_view(Position position, NodeSet members) override {
    if (!std::exchange(is_member_, true)) {
      joined_ = position;
      joined_at_ = host().now();
      in_step_ = position == 0;
    }
    lowest_ = std::countr_zero(members);
    take(position, Entry::view(members));
  }
  void on_excluded() override {
    is_member_ = in_step_ = false;
    held_.clear();
    give_up_recovery();
  }
  void on_deliver(Position position, const Entry& entry) override {
    if (rate_streams_.has(entry.stream))
      rates_[entry.stream - rate_streams_.first] = payload_of<Vector>(entry);
    if (angle_streams_.has(entry.stream))
      angles_[entry.stream - angle_streams_.first] = payload_of<Vector>(entry);
    take(position, entry);
  }

  void take(Position position, const Entry& entry) {
    if (in_step_) return apply(position, entry);
    held_.emplace_back(position, entry).second.long_bytes = {};
    if (!checkpoints_.has(entry.stream)) return;
    const auto checkpoint = payload_of<Checkpoint>(entry);
    if (checkpoint.next < joined_) return;
    state_ = checkpoint.state;
    // BUG: the handover drops a switch that is half done.
    if (bug_ == "rejoin") state_.armed = 0;
    in_step_ = true;
    give_up_recovery();
    for (const auto& [place, held] : std::exchange(held_, {})) {
      if (place >= checkpoint.next) apply(place, held);
    }
  }

  void give_up_recovery() {
    fetch_is_stale_ = recovery_ == Recovery::fetching_latest || recovery_ == Recovery::replaying;
    if (!fetch_is_stale_) recovery_ = Recovery::idle;
  }
  void on_fetched(Position position, const Entry& entry) override {
    if (recovery_ == Recovery::replaying && entry.stream == commands_) obey(found_.state, entry);
    if (recovery_ != Recovery::fetching_latest || !checkpoints_.has(entry.stream) || position >= joined_)
      return;
    if (const auto checkpoint = payload_of<Checkpoint>(entry); checkpoint.next >= found_.next)
      found_ = checkpoint;
  }
  void on_fetch_done() override {
    if (std::exchange(fetch_is_stale_, false)) {
      recovery_ = Recovery::idle;
      return;
    }
    // BUG: after a restart of the whole group, the commands since the last checkpoint are not replayed.
    const bool replays = recovery_ == Recovery::fetching_latest && bug_ != "cold";
    recovery_ = replays && host().replay({found_.next, joined_}) ? Recovery::replaying : Recovery::ready;
  }

  void tick(std::uint16_t cycle) override {
    if (!is_member_) return;
    if (!in_step_ && recovery_ == Recovery::idle && host().now() - joined_at_ > 200ms) {
      found_ = {};
      if (host().fetch_latest()) recovery_ = Recovery::fetching_latest;
    }
    send(host().stream("TorqueA") + lane_, torque(cycle));
    if (cycle % 5 == 0)
      send(host().stream("StatusA") + lane_, std::array{state_.archived, state_.archive_sum});
    if (cycle % 6 != 2 * lane_) return;
    if (in_step_) {
      send(checkpoints_.first + lane_, Checkpoint{next_, state_});
    } else if (recovery_ == Recovery::ready && lowest_ == host().self()) {
      send(checkpoints_.first + lane_, recovered());
    }
  }

  [[nodiscard]] Checkpoint recovered() const {
    Checkpoint checkpoint{held_.back().first + 1, found_.state};
    for (const auto& [position, entry] : held_) {
      if (entry.stream == commands_) obey(checkpoint.state, entry);
    }
    return checkpoint;
  }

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
      const int pointing = 16 * ((axis == 0 ? state_.target : 0) - voted(angles_)) + state_.integrals[axis];
      torque.axes[axis] = static_cast<std::int16_t>(
          std::clamp((in_step_ ? pointing : 0) - 8 * voted(rates_), -20'000, 20'000));
    }
    return torque;
  }

  std::string_view bug_;
  int lane_ = 0;
  Triple rate_streams_;
  Triple angle_streams_;
  Triple checkpoints_;
  StreamId commands_ = 0;
  StreamId housekeeping_ = 0;
  State state_{};
  Position next_ = 0;
  std::array<Vector, 3> rates_{};
  std::array<Vector, 3> angles_{};
  bool is_member_ = false;
  int lowest_ = 0;  // member
  Position joined_ = 0;
  Nanos joined_at_{};
  bool in_step_ = false;
  std::vector<std::pair<Position, Entry>> held_;  // since it joined, until it is in step
  Recovery recovery_ = Recovery::idle;
  bool fetch_is_stale_ = false;
  Checkpoint found_{};
};

}  // namespace tern
