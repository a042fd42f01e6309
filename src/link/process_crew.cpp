// Taking turns with node processes. How they come to be seated is in process_crew_seating.cpp.
#include "link/process_crew.hpp"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <csignal>

#include "link/process_state.hpp"
#include "link/stepper.hpp"

namespace kestrel::link {
namespace {

using namespace std::chrono_literals;
using Activity = ProcessState::Activity;

// How soon an unanswered turn makes the bus ask the kernel why.
constexpr std::chrono::milliseconds kCheckPeriod = 5ms;
constexpr std::chrono::seconds kHeldAfter{1};

}  // namespace

void ProcessCrew::post(NodeId node, const node::Turn& turn) {
  Seat& seat = seats_[node];
  if (!seat.channel) return;
  Asked& asked = seat.asked;
  if (turn.order == node::Order::start) asked = {.node = node, .life = turn.life, .turn = turn};
  asked.earliest = std::max(asked.turn.until - asked.turn.zero, Nanos{0});
  asked.turn = turn;
  exits_.on_turn(node, asked);
  if (seat.bell) return board_.post(node, turn, seat.bell);
  try {
    encode(turn, board_.ring(), node, outbox_);
    seat.channel->send(outbox_);
    seat.posted = WallClock::now();
  } catch (const LinkError& error) {
    drop(node, error);
  }
}

std::optional<node::Reply> ProcessCrew::collect(NodeId node) {
  Seat& seat = seats_[node];
  if (!seat.channel) return std::nullopt;
  try {
    const std::optional<Message> prompt = try_reply(node);
    return decode_reply(prompt ? *prompt : await_slow_reply(node), setup_.vehicle, seat.asked);
  } catch (const LinkError& error) {
    drop(node, error);
    return std::nullopt;
  }
}

std::optional<Message> ProcessCrew::try_reply(NodeId node) {
  Seat& seat = seats_[node];
  return seat.bell ? board_.await_reply(node, kCheckPeriod) : seat.channel->receive(kCheckPeriod);
}

Message ProcessCrew::await_slow_reply(NodeId node) {
  const Seat& seat = seats_[node];
  std::optional<std::chrono::milliseconds> first_used;
  std::chrono::milliseconds slept{};
  std::optional<Stepper> stepper;
  for (const WallClock::time_point since = WallClock::now();; note_wait(node, since)) {
    const bool hung_up = seat.bell && seat.channel->hung_up();
    if (contains(options_.debugged, node)) {
      if (options_.interrupted() && WallClock::now() - since > kHeldAfter) throw Abandoned();
    } else if (seat.local_pid == 0) {
      if (WallClock::now() - seat.posted > kNetworkPatience) throw Unreachable("it stalled in its turn");
    } else if (const ProcessState state = state_of(seat.local_pid); state.activity == Activity::stopped) {
      // It may be half-way through the turn, so it has to finish: its pause begins at this instant of bus
      // time. After its last turn there is no pause left to keep.
      if (seat.asked.turn.order == node::Order::stop) {
        ::kill(seat.local_pid, SIGCONT);
      } else if (!stepper) {
        stepper.emplace(seat.local_pid);
      }
    } else if (state.activity != Activity::gone) {
      first_used = first_used.value_or(state.processor_time);
      if (state.activity == Activity::sleeping) slept += kCheckPeriod;
      if (state.processor_time - *first_used + slept > options_.stall_limit) throw Stalled();
    }
    if (stepper && !stepper->keep_running()) note_no_ptrace(node, since);
    if (const std::optional<Message> message = try_reply(node)) {
      if (stepper && stepper->end()) {
        stopped_ |= only(node);
        news_.stopped |= only(node);
      }
      return *message;
    }
    if (hung_up) throw Closed();
  }
}

void ProcessCrew::note_wait(NodeId node, WallClock::time_point since) const {
  if (const auto waited = WallClock::now() - since; waited >= kHeldAfter) options_.on_held(node, waited);
}

// The node then holds up the bus, as one in a debugger does.
void ProcessCrew::note_no_ptrace(NodeId node, WallClock::time_point since) {
  if (WallClock::now() - since < kHeldAfter) return;
  if (options_.interrupted()) throw Abandoned();
  if (std::exchange(told_of_no_ptrace_, true)) return;
  fmt::print(stderr,
             "kestrel: {} is stopped and ptrace is not permitted, so bus time waits for its SIGCONT\n",
             setup_.vehicle.nodes[node].name);
}

void ProcessCrew::drop(NodeId node, const LinkError& error) {
  exits_.on_drop(node, error);
  if (!is<Closed>(error) && !is<Thrown>(error)) {
    fmt::print(stderr, "kestrel: dropped {}: {}\n", setup_.vehicle.nodes[node].name, error.what());
  }
  kill(node);
  dropped_ |= only(node);
  news_.died |= only(node);
  // The network was at fault, not the node, so its launcher may try again.
  if (is<Unreachable>(error)) news_.arrived |= only(node) & offered();
}

// Closing its socket is what kills a node: see die_with() in node_process.cpp.
void ProcessCrew::kill(NodeId node) {
  exits_.on_kill(node);
  if (seats_[node].channel) ::epoll_ctl(hangups_.get(), EPOLL_CTL_DEL, seats_[node].channel->fd(), nullptr);
  seats_[node] = {};
  board_.withdraw(node);
  pids_[node] = 0;
  for (NodeSet* set : {&seated_, &stopped_, &news_.died, &news_.stopped, &news_.continued})
    *set &= ~only(node);
}

void ProcessCrew::look_around() {
  std::array<epoll_event, kMaxNodes> events{};
  const int count = ::epoll_wait(hangups_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const auto node = static_cast<NodeId>(event.data.u32);
    if (node == kNoNode) {
      hear_launchers();
    } else if ((event.events & EPOLLERR) != 0 && seats_[node].local_pid == 0) {
      drop(node, Unreachable("the network failed"));
    } else if ((event.events & (EPOLLRDHUP | EPOLLHUP)) != 0) {
      drop(node, Closed());
    } else {
      drop(node, LinkError("it spoke out of turn"));
    }
  }
  for_each_node(stopped_, [&](NodeId node) {
    const Activity activity = state_of(seats_[node].local_pid).activity;
    if (activity == Activity::stopped || activity == Activity::gone) return;
    stopped_ &= ~only(node);
    news_.continued |= only(node);
  });
  const NodeSet known = seated_;
  seat_clients();
  news_.arrived |= seated_ & ~known;
  publish_pids();
}

std::vector<pid_t> ProcessCrew::local_pids() const {
  std::vector<pid_t> pids;
  for (const Seat& seat : seats_) {
    if (seat.local_pid != 0) pids.push_back(seat.local_pid);
  }
  return pids;
}

void ProcessCrew::publish_pids() {
  if (std::exchange(published_, pids_) != pids_) options_.on_pids(pids_);
}

}  // namespace kestrel::link
