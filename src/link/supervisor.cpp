// Keeping watch on node processes. How they come to be seated is in supervisor_seating.cpp, and
// the dealings with their launchers are in supervisor_launchers.cpp.
#include "link/supervisor.hpp"

#include <fmt/format.h>

#include <csignal>

#include "link/process_state.hpp"
#include "link/stepper.hpp"

namespace kestrel::link {
namespace {

using namespace std::chrono_literals;
using Activity = ProcessState::Activity;

constexpr std::chrono::seconds kHeldAfter{1};

}  // namespace

void Supervisor::on_turn(NodeId node, const Asked& asked) {
  exits_.on_turn(node, asked);
  seats_[node].spent = {};
  seats_[node].last_sign = round_;
}

void Supervisor::on_sign_of_life(NodeId node) {
  seats_[node].last_sign = round_;
  seats_[node].seen_stopped = false;
}

void Supervisor::on_reply(NodeId node) {
  Seat& seat = seats_[node];
  if (seat.stepper && std::exchange(seat.stepper, {})->end()) {
    stopped_ |= only(node);
    news_.stopped |= only(node);
  }
  if (seat.stepped) release(node);
}

std::exception_ptr Supervisor::look_at(NodeId node, WallClock::duration waited) {
  call_roll();
  std::exception_ptr verdict =
      seats_[node].local_pid == 0 ? look_at_remote(node) : look_at_local(node, waited);
  if (contains(options_.debugged, node) && options_.interrupted() && waited > kHeldAfter)
    verdict = std::make_exception_ptr(Abandoned());
  return verdict;
}

std::exception_ptr Supervisor::look_at_local(NodeId node, WallClock::duration waited) {
  Seat& seat = seats_[node];
  const ProcessState state = state_of(seat.local_pid);
  // A process that it forked may keep its socket open.
  if (state.activity == Activity::gone || (seat.connection->bell && seat.connection->channel.hung_up()))
    return std::make_exception_ptr(Closed());
  if (contains(options_.debugged, node)) return nullptr;
  if (state.activity == Activity::stopped) {
    // It may be half-way through the turn, so it has to finish: its pause begins at this instant of bus
    // time. After its last turn there is no pause left to keep.
    if (seat.connection->asked.turn.order == node::Order::stop) {
      ::kill(seat.local_pid, SIGCONT);
    } else if (!seat.stepper) {
      seat.stepper = std::make_unique<Stepper>(seat.local_pid);
    }
  }
  if (seat.stepper) seat.stepper->keep_running_after(waited);
  // It may be waiting for its output to be read.
  seat.spent.add(state, has_stopped_parent(node) ? 0ms : kCheckPeriod);
  return is_overdue(node) ? std::make_exception_ptr(Stalled()) : nullptr;
}

// From what its launcher has said.
std::exception_ptr Supervisor::look_at_remote(NodeId node) {
  constexpr Round kRoundsInFlight = 10;
  Seat& seat = seats_[node];
  const Round silence = round_ - seat.last_sign;
  if (seat.ending && silence >= kRoundsInFlight) return std::make_exception_ptr(Closed());
  if (seat.orphaned) return std::make_exception_ptr(Unreachable("its launcher is lost"));
  if (contains(options_.debugged, node)) return nullptr;
  if (!seat.stepped && std::exchange(seat.seen_stopped, false)) {
    seat.stepped = seat.connection->asked.turn.order != node::Order::stop;
    tell_parent(node, seat.stepped ? Notice::Kind::step : Notice::Kind::wake);
    stopped_ &= ~only(node);
  }
  if (is_overdue(node)) return std::make_exception_ptr(Stalled());
  return silence >= kPatientRounds ? std::make_exception_ptr(Unreachable("it fell silent in its turn"))
                                   : nullptr;
}

// Its pause begins. If it has been continued meanwhile, the next probe shows that.
void Supervisor::release(NodeId node) {
  Seat& seat = seats_[node];
  seat.stepped = false;
  seat.seen_stopped = true;
  seat.released = round_;
  tell_parent(node, Notice::Kind::release);
  stopped_ |= only(node);
  news_.stopped |= only(node);
}

void Supervisor::note_wait(NodeId node, WallClock::time_point since) const {
  const WallClock::duration waited = WallClock::now() - since;
  if (waited < kHeldAfter) return;
  options_.on_held(node, waited);
  put_off_status("the run has not begun", only(node));
}

// For when there is no vehicle to describe.
void Supervisor::put_off_status(std::string_view why, NodeSet awaited) const {
  std::vector<std::string_view> names;
  for_each_node(awaited, [&](NodeId node) { names.push_back(setup_.vehicle.nodes[node].name); });
  acceptor_.put_off_status(fmt::format("{}: the bus is waiting for {}", why, fmt::join(names, ", ")));
}

// A node has nothing to say then, so whatever has come is its end.
void Supervisor::hear_between_turns(NodeId node) {
  Channel& channel = seats_[node].connection->channel;
  try {
    if (channel.timed_out()) throw Unreachable("the network failed");
    if (channel.hung_up()) throw Closed();
    // Over TCP, only what comes whole out of TLS is the node's own.
    if (channel.secured() && !channel.receive({})) throw Unreachable("its connection was altered");
    throw LinkError("it spoke out of turn");
  } catch (const LinkError& error) {
    drop(node, error);
  }
}

void Supervisor::drop(NodeId node, const LinkError& error) {
  // Nobody is left to say why it closed, and its launcher may be back already.
  if (is<Closed>(error) && seats_[node].orphaned && !seats_[node].ending)
    return drop(node, Unreachable("its launcher is lost"));
  seats_[node].stepper.reset();
  exits_.on_drop(node, error);
  if (!is<Closed>(error) && !is<Thrown>(error)) {
    fmt::print(stderr, "kestrel: dropped {}: {}\n", setup_.vehicle.nodes[node].name, error.what());
    have_killed(node);
  }
  launches_[node].dropped = round_;
  launches_[node].spent = {};
  if (seats_[node].local_pid == 0) next_round_ = {};  // to ask its launcher why
  kill(node);
  switched_off_ &= ~only(node);
  dropped_ |= only(node);
  news_.died |= only(node);
  // The network was at fault, not the node, so its launcher may try again.
  if (is<Unreachable>(error)) news_.arrived |= only(node) & offered();
}

// Closing its socket is what kills a node: see die_with() in node_process.cpp.
void Supervisor::kill(NodeId node) {
  exits_.on_kill(node);
  // Over TCP it would have to run to notice.
  if (seats_[node].local_pid == 0 && (contains(stopped_, node) || seats_[node].stepped)) have_killed(node);
  switched_off_ |= only(node) & seated_;
  if (const std::optional<Notice> ending = std::exchange(seats_[node], {}).ending) take_ending(*ending);
  board_.withdraw(node);
  pids_[node] = 0;
  for (NodeSet* set : {&seated_, &stopped_, &news_.died, &news_.stopped, &news_.continued})
    *set &= ~only(node);
}

void Supervisor::look_around() {
  loop_.run_once({});
  call_roll();
  for_each_node(seated_, [&](NodeId node) {
    if (seats_[node].ending) return drop(node, Closed());
    if (seats_[node].orphaned) drop(node, Unreachable("its launcher is lost"));
  });
  for_each_node(stopped_, [&](NodeId node) {
    if (seats_[node].local_pid == 0) return;  // its launcher is asked
    const Activity activity = state_of(seats_[node].local_pid).activity;
    if (activity == Activity::gone) return drop(node, Closed());
    if (activity == Activity::stopped) return;
    stopped_ &= ~only(node);
    news_.continued |= only(node);
  });
  const NodeSet known = seated_;
  seat_clients();
  news_.arrived |= seated_ & ~known;
  publish_pids();
}

std::vector<pid_t> Supervisor::local_pids() const {
  std::vector<pid_t> pids;
  for (const Seat& seat : seats_) {
    if (seat.local_pid != 0) pids.push_back(seat.local_pid);
  }
  return pids;
}

void Supervisor::publish_pids() {
  if (std::exchange(published_, pids_) != pids_) options_.on_pids(pids_);
}

}  // namespace kestrel::link
