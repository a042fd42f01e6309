// The bus's dealings with launchers: which has what node, and what they say of their processes.
#include <fmt/format.h>
#include <poll.h>

#include "link/supervisor.hpp"

namespace kestrel::link {

void Supervisor::Launcher::tell(const Notice& notice) {
  try {
    client.channel.send(encode(notice));
  } catch (const LinkError&) {
    return;  // hear_launchers() finds out too, and says so
  }
}

void Supervisor::seat_applicants() {
  if (!applicants_.empty()) hear_launchers();
  std::erase_if(applicants_, [&](Applicant& applicant) {
    try {
      return applicant.client.channel.hung_up() || seat_launcher(applicant);
    } catch (const LinkError& error) {
      applicant.client.turn_away(error.what());
      return true;
    }
  });
}

// False while a rival has yet to show whether it is still there, or a question is open.
bool Supervisor::seat_launcher(Applicant& applicant) {
  Client& client = applicant.client;
  if (applicant.asked) {
    const std::optional<Message> answer = client.channel.receive({});
    if (!answer) return false;
    applicant.answer.assign(reinterpret_cast<const char*>(answer->data()), answer->size());
    applicant.asked = false;
  }
  NodeSet nodes = applicant.nodes;
  bool stands_by = false;
  for (const Launcher& rival : launchers_) {
    // It may bring back a node that has died, unless that would part a computer from its disk.
    const bool same_disks = !rival.remote() && client.peer.pid != 0;
    const NodeSet movable = same_disks ? ~NodeSet{0} : ~setup_.vehicle.computers();
    const NodeSet taken = applicant.nodes & rival.nodes & ~(dropped_ & ~starting_ & movable);
    if (taken == 0) continue;
    if (rival.remote() && rival.answered <= applicant.since) return false;
    // One that comes back after a cut keeps the rest of its nodes, and stands behind the rival.
    nodes &= ~taken | movable;
    stands_by = true;
    if (client.hello.returning && nodes != 0) continue;
    throw LinkError(fmt::format("another launcher has {}, and starts it at a `kestrel inject BUS restart`",
                                setup_.vehicle.nodes[std::countr_zero(taken)].name));
  }
  client.channel.allow(kLongestReply);
  if (std::string question = options_.on_launcher(client, nodes, applicant.answer); !question.empty()) {
    client.channel.send(encode(Welcome{.question = std::move(question)}));
    applicant.asked = true;
    return false;
  }
  Welcome answer = welcome(client.hello);
  if (client.channel.secured()) answer.node_key = acceptor_.node_key();
  client.channel.send(encode(answer));
  os::EventLoop::Watch watch = loop_.on_readable(client.channel.fd(), [this] { hear_launchers(); });
  // Starting a launcher is a request for its nodes. Its coming back by itself is not.
  news_.arrived |= client.hello.returning ? nodes & ~switched_off_ : nodes;
  launchers_.insert(stands_by ? launchers_.begin() : launchers_.end(),
                    {std::move(client), nodes, std::move(watch)});
  return true;
}

NodeSet Supervisor::offered() const {
  NodeSet nodes = 0;
  for (const Launcher& launcher : launchers_) nodes |= launcher.nodes;
  return nodes;
}

// Returns the nodes that some launcher was asked for.
NodeSet Supervisor::ask_launchers(NodeSet nodes) {
  NodeSet asked = 0;
  for (auto launcher = launchers_.rbegin(); launcher != launchers_.rend(); ++launcher) {
    for_each_node(nodes & launcher->nodes & ~asked, [&](NodeId node) {
      if (!contains(launcher->children, node)) have_killed(node);  // two lives must never share a disk
      disown(node);
      const auto serial = static_cast<std::uint16_t>(launches_[node].serial % UINT16_MAX + 1);  // never 0
      launches_[node] = {.serial = serial, .spent = {}};
      launcher->children |= only(node);
      launcher->tell({Notice::Kind::start, node, serial});
      exits_.on_launch(node, serial);
      asked |= only(node);
    });
  }
  return asked;
}

Supervisor::Launcher* Supervisor::parent_of(NodeId node) {
  for (Launcher& launcher : launchers_) {
    if (contains(launcher.children, node)) return &launcher;
  }
  return nullptr;
}

bool Supervisor::has_stopped_parent(NodeId node) const {
  return std::ranges::any_of(launchers_, [&](const Launcher& launcher) {
    return contains(launcher.children, node) && !launcher.remote() &&
           state_of(launcher.client.peer.pid).activity == ProcessState::Activity::stopped;
  });
}

void Supervisor::disown(NodeId node) {
  for (Launcher& launcher : launchers_) launcher.children &= ~only(node);
}

void Supervisor::tell_parent(NodeId node, Notice::Kind kind) {
  if (Launcher* parent = parent_of(node))
    parent->tell({kind, node, launches_[node].serial, launches_[node].pid});
}

std::optional<std::vector<std::byte>> Supervisor::fetch_held_lines(NodeId node) {
  Seat& seat = seats_[node];
  const Notice request{.kind = Notice::Kind::lines,
                       .node = node,
                       .serial = launches_[node].serial,
                       .pieces = seat.connection->pieces};
  if (Launcher* parent = parent_of(node)) parent->tell(request);
  // The roll call gives up on a launcher that falls silent.
  for (const WallClock::time_point since = WallClock::now(); !seat.held_lines && has_parent(node);) {
    os::is_ready(parent_of(node)->client.channel.fd(), POLLIN, kCheckPeriod);
    hear_launchers();
    call_roll();
    note_wait(node, since);
  }
  return std::move(seat.held_lines);
}

// Asks after the processes that the bus cannot see for itself. Cheap unless a round is due.
void Supervisor::call_roll() {
  const WallClock::time_point now = WallClock::now();
  if (now < next_round_) return;
  next_round_ = std::max(next_round_ + kRoundPeriod, now + kRoundPeriod / 2);
  ++round_;
  hear_launchers();
  for (Launcher& launcher : launchers_) {
    const NodeSet unseen = launcher.children & (launcher.remote() ? ~NodeSet{0} : starting_ | dropped_);
    if (launcher.pinged || (unseen == 0 && !launcher.remote())) continue;
    for_each_node(unseen, [&](NodeId node) {
      launcher.tell({Notice::Kind::probe, node, launches_[node].serial, launches_[node].pid});
    });
    launcher.tell({.kind = Notice::Kind::ping});
    launcher.pinged = round_;
  }
}

void Supervisor::hear_launchers() {
  std::erase_if(launchers_, [&](Launcher& launcher) {
    try {
      while (const std::optional<Message> message = launcher.client.channel.receive({})) {
        const Notice notice = decode_notice(*message);
        hear(launcher, notice, message->subspan(sizeof notice));
      }
      // Until it is ready, it has its disks to see to and the protocol to lay out.
      const Round patience = launcher.ready ? kPatientRounds : kAnswerPatience / kRoundPeriod;
      if (launcher.remote() && round_ - std::max(launcher.pinged.value_or(round_), launcher.held) >= patience)
        throw Unreachable("it fell silent");
      return false;
    } catch (const LinkError& error) {
      if (dismissed_) return true;
      fmt::print(stderr, "kestrel: lost the launcher at {}: {}\n", launcher.client.peer.name, error.what());
      for_each_node(launcher.remote() ? launcher.children & seated_ : 0,
                    [&](NodeId node) { seats_[node].orphaned = true; });
      return true;
    }
  });
}

void Supervisor::hear(Launcher& launcher, const Notice& notice, Message more) {
  launcher.ready = true;
  if (notice.kind == Notice::Kind::held)
    return take_hold(launcher, std::chrono::floor<std::chrono::milliseconds>(notice.at));
  if (notice.kind == Notice::Kind::ping) launcher.answered = std::exchange(launcher.pinged, {}).value_or(0);
  if (!contains(launcher.nodes, notice.node)) return;
  const bool latest =
      contains(launcher.children, notice.node) && notice.serial == launches_[notice.node].serial;
  if (notice.kind == Notice::Kind::probe && latest) take_probe(notice, launcher.pinged.value_or(0));
  if (notice.kind == Notice::Kind::lines && latest)
    seats_[notice.node].held_lines.emplace(more.begin(), more.end());
  if (notice.kind != Notice::Kind::ended) return;
  if (latest && contains(starting_, notice.node) && notice.phase == Phase::lost) {
    // The bus stands still meanwhile, so a network that lets no node through must not hold it for good.
    constexpr int kMostRetries = 3;
    if (const int retries = launches_[notice.node].retries; retries < kMostRetries) {
      ask_launchers(only(notice.node));
      launches_[notice.node].retries = retries + 1;
      return;
    }
  }
  if (latest) starting_ &= ~only(notice.node);
  if (latest && contains(seated_, notice.node)) {
    seats_[notice.node].ending = notice;
  } else {
    take_ending(notice);
  }
}

void Supervisor::take_probe(const Notice& notice, Round asked) {
  const NodeId node = notice.node;
  if (contains(starting_, node)) return launches_[node].spent.add(notice.state, kRoundPeriod);
  if (notice.pid == 0 || notice.state.activity == ProcessState::Activity::gone) return;
  const bool stopped = notice.state.activity == ProcessState::Activity::stopped;
  const bool at_work = notice.phase == Phase::in_turn && !stopped;
  if (exits_.vanished(node) && asked > launches_[node].dropped) watch_vanished(notice, at_work);
  Seat& seat = seats_[node];
  if (!seat.connection || seat.local_pid != 0) return;
  if (!seat.stepped && asked > seat.released) {
    seat.seen_stopped = stopped;
    if (!stopped) news_.continued |= only(node) & std::exchange(stopped_, stopped_ & ~only(node));
  }
  if (!at_work) return;
  seat.last_sign = round_;
  seat.spent.add(notice.state, kRoundPeriod);
}

// The process has outlived its connection. Only that has failed, unless it never ends its turn.
void Supervisor::watch_vanished(const Notice& notice, bool at_work) {
  const NodeId node = notice.node;
  if (!at_work) {
    exits_.on_drop(node, Unreachable("the network failed"));
    news_.arrived |= only(node);
    return;
  }
  launches_[node].spent.add(notice.state, kRoundPeriod);
  if (launches_[node].spent.total() <= options_.stall_limit || contains(options_.debugged, node)) return;
  exits_.on_drop(node, Stalled());
  have_killed(node);
}

void Supervisor::take_hold(Launcher& launcher, std::chrono::milliseconds wait) {
  launcher.held = round_;
  launcher_held_ = true;
  for_each_node(launcher.children, [&](NodeId node) {
    launches_[node].spent.excuse(wait);
    seats_[node].spent.excuse(wait);
    seats_[node].last_sign = round_;
  });
}

void Supervisor::take_ending(const Notice& notice) {
  if (exits_.on_ended(notice)) news_.arrived |= only(notice.node);
}

void Supervisor::dismiss_launchers() {
  if (std::exchange(dismissed_, true)) return;
  for (Launcher& launcher : launchers_) {
    for_each_node(ever_seated_ & setup_.vehicle.computers() & ~launcher.nodes, [&](NodeId node) {
      launcher.tell({Notice::Kind::elsewhere, node});
    });
    launcher.tell({.kind = Notice::Kind::finished});
  }
}

}  // namespace kestrel::link
