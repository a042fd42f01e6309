// Failure detection, on every computer. A member that is overdue is polled k+2 times. Its reply outranks the
// next poll, so a run of polls on a bus shows that it has none waiting there.
#pragma once

#include <array>

#include "protocol/core/policy/transmitter.hpp"
#include "protocol/core/services/vehicle_clock.hpp"

namespace kestrel::protocol::core {

class Detector {
 public:
  Detector(Context& context, const Tip& tip, const Lines& lines, const VehicleClock& clock,
           Transmitter& transmitter, Arena& arena);

  void start();
  // `first_hand`: the bus, unless the frame may have been a relay. It shows that the node was `alive` then.
  void on_message(NodeId node, Nanos at, BusSet first_hand, Nanos alive);
  // `one_bus`: it may have taken only this bus by choice.
  void on_life_sign(NodeId node, const can::Event& event, bool one_bus);
  void on_error(BusId bus) { signs_[bus] = {}; }
  void on_request(NodeId node, Nanos at) { members_[node].requested = at; }
  // A vote or promise that belongs to the open round, and so is no replay of an old one.
  void on_voter(Seat seat, const can::Event& event);
  void on_poll(NodeId node, const can::Event& event);
  void on_vouch(const Header& header, const can::Event& event);
  // Any frame that bears that seat.
  void on_computer(Seat seat) { active_[seat] = context_.now; }
  // A round has had more trouble than the bound allows.
  void on_stall() { wary_until_ = context_.now + context_.timing.exclusion; }
  void on_decision() {
    decided_ = context_.now;
    unproved_ = 0;
  }
  // These have just been admitted, and the lead has moved on by so many seats.
  void on_view(NodeSet newcomers, int lead);
  // It polls nobody before `not_before`. Life-signs have been held back until `held_until`.
  void on_timer(Nanos not_before, Nanos held_until);
  void on_send_failed(const can::Event& event);

  // Its latest frame of any kind.
  [[nodiscard]] Nanos heard(NodeId node) const { return members_[node].spoke; }
  // Or the latest that another computer has vouched for.
  [[nodiscard]] Nanos heard_of(NodeId node) const { return std::max(heard(node), members_[node].heard); }

  // The latest of those from any node in the view that has not since asked to be removed.
  [[nodiscard]] Nanos heard_a_member() const;
  [[nodiscard]] NodeSet condemned() const { return condemned_ & tip_.view; }
  [[nodiscard]] bool polling() const { return polled_ != 0; }
  // Its polls wait for proof that it reaches a majority.
  [[nodiscard]] bool needs_a_round() const { return unproved_ != 0; }
  // Unless it is polling(), it polls nobody before this.
  [[nodiscard]] Nanos soonest_poll() const;
  // So few members are overdue that it cannot have been deaf itself.
  [[nodiscard]] bool hears_the_group() const;
  // Of the computers, in a stall.
  [[nodiscard]] bool hears_a_majority() const;
  // Of those, the ones that it has heard too lately for anyone to have missed them.
  [[nodiscard]] NodeSet alive(NodeSet nodes) const;

 private:
  struct Member {
    Nanos heard = kLongAgo;
    Nanos spoke = kLongAgo;
    Nanos requested = kLongAgo;  // to join
    Nanos deposed = kLongAgo;
    Nanos polled = kLongAgo;
    Nanos condemned = kLongAgo;
    std::array<Nanos, kBusCount> heard_on{kLongAgo, kLongAgo};
    std::array<std::uint8_t, kBusCount> polls{};
    Nanos accused = kNever;  // by the first of those

    void begin_anew() {
      polls = {};
      accused = kNever;
    }
  };

  // Until when a sign of life at that time holds good.
  [[nodiscard]] Nanos expiry(const Member& member, Nanos heard) const;
  [[nodiscard]] bool majority_spoke(Nanos since) const;
  [[nodiscard]] int place() const;
  [[nodiscard]] Nanos wait() const;
  [[nodiscard]] Nanos poll_at(NodeId node) const;
  [[nodiscard]] int polls_needed(BusId bus) const;
  [[nodiscard]] bool heard_only_on(const Member& member, BusId bus) const;
  [[nodiscard]] BusSet buses_to_poll(const Member& member) const;
  void on_heard(NodeId node, Nanos at);
  void poll(NodeId node, BusId bus);
  void acquit(NodeId node);
  void review_verdict(NodeId node);

  Context& context_;
  const Tip& tip_;
  const Lines& lines_;
  const VehicleClock& clock_;
  Transmitter& transmitter_;
  std::span<Member> members_;
  std::array<Nanos, kMaxSeats> active_{};
  std::array<std::array<NodeSet, 2>, kBusCount> signs_{};  // by whether their last life-sign was remote
  Nanos listens_until_ = kLongAgo;
  Nanos wary_until_ = kLongAgo;
  Nanos decided_ = kLongAgo;
  NodeSet polled_ = 0;
  NodeSet unproved_ = 0;
  NodeSet condemned_ = 0;
};

}  // namespace kestrel::protocol::core
