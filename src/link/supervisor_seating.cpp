// How node processes attach to the bus.
#include <fmt/format.h>
#include <sched.h>

#include "link/awake_clock.hpp"
#include "link/supervisor.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::link {
namespace {

using namespace std::chrono_literals;

// A user's program may have an interpreter and libraries to load before it attaches.
constexpr std::chrono::seconds kLaunchPatience{120};
constexpr int kStallLimitsToRestart = 4;
// A run winds up as its replay will, restarts included. But Ctrl-C must not wait long for one that hangs.
constexpr std::chrono::seconds kRestartPatienceAfterInterrupt{5};

// One that was started by hand has not inherited the bus's core.
void bring_alongside(pid_t pid) {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) == 0) ::sched_setaffinity(pid, sizeof cores, &cores);
}

}  // namespace

Supervisor::Supervisor(const node::Setup& setup, Acceptor& acceptor, Board& board, News& news,
                       Options options)
    : setup_(setup),
      acceptor_(acceptor),
      board_(board),
      news_(news),
      options_(std::move(options)),
      exits_(setup.vehicle) {}

std::vector<record::ProgramFailure> Supervisor::finish(const std::function<void()>& meanwhile) {
  dismiss_launchers();
  AwakeClock clock;
  for (hear_launchers(); (exits_.unexplained() & offered()) != 0; hear_launchers()) {
    // Only its launcher can say how a program ended, so a stopped one is waited for until Ctrl-C.
    bool stopped = false;
    for_each_node(exits_.unexplained(), [&](NodeId node) { stopped |= has_stopped_parent(node); });
    if (std::exchange(launcher_held_, false) || (stopped && !options_.interrupted())) clock = {};
    if (clock.elapsed() >= kTimeToFinish + kNetworkPatience) break;
    acceptor_.attend(1ms);
    meanwhile();
    put_off_status("the run is over", exits_.unexplained() & offered());
  }
  for_each_node(unheard_programs(), [&](NodeId node) {
    fmt::print(stderr, "kestrel: {}: its launcher has not said how its program ended\n",
               setup_.vehicle.nodes[node].name);
  });
  return exits_.failures();
}

void Supervisor::report(std::map<std::string, std::uint64_t>& counters) const {
  const NodeSet unattached = given_up_ & ~ever_seated_ & setup_.vehicle.programmed_nodes();
  if (unattached != 0) counters["programs_unattached"] = std::popcount(unattached);
  if (unheard_programs() != 0) counters["programs_unheard"] = std::popcount(unheard_programs());
}

void Supervisor::muster(std::chrono::milliseconds patience) {
  const WallClock::time_point deadline = WallClock::now() + patience;
  while (away() != 0 && WallClock::now() < deadline && !options_.interrupted()) {
    acceptor_.attend(20ms);
    look_around();
    put_off_status("the run has not begun", away());
  }
  news_ = {};
}

NodeSet Supervisor::launch(NodeSet nodes) {
  switched_off_ &= ~nodes;
  NodeSet awaited = starting_ = ask_launchers(nodes & ~seated_);
  const WallClock::time_point began = WallClock::now();
  for (AwakeClock clock; awaited != 0;) {
    acceptor_.attend(2ms);
    const NodeSet debugged = awaited & options_.debugged;
    note_wait(static_cast<NodeId>(std::countr_zero(debugged != 0 ? debugged : awaited)), began);
    const NodeSet known = seated_;
    seat_clients();
    news_.arrived |= seated_ & ~known & ~nodes;
    hear_launchers();
    call_roll();
    awaited &= options_.interrupted() && !exits_.begun ? 0 : ~seated_;
    for_each_node(awaited, [&](NodeId node) {
      if (!give_up_on_start(node, clock.elapsed())) return;
      awaited &= ~only(node);
      given_up_ |= only(node);
    });
  }
  starting_ = 0;
  exits_.begun = true;
  publish_pids();
  return nodes & seated_;
}

// In processor time and sleep.
std::chrono::milliseconds Supervisor::start_limit(NodeId node) const {
  const std::chrono::milliseconds limit = kStallLimitsToRestart * options_.stall_limit;
  if (contains(ever_seated_, node)) return limit + 2 * longest_start_[node];
  return std::max<std::chrono::milliseconds>(limit, kLaunchPatience);
}

bool Supervisor::give_up_on_start(NodeId node, WallClock::duration waited) {
  if (!has_parent(node)) {
    news_.arrived |= only(node) & offered();  // another may do what the lost one could not
    return true;
  }
  if (contains(starting_, node)) {
    const bool hangs = launches_[node].spent.total() > start_limit(node);
    // Otherwise it has been stopped from outside, or its launcher has.
    const bool overdue =
        hangs || waited - launches_[node].spent.excused() > start_limit(node) + kLaunchPatience;
    const bool cut_short = options_.interrupted() && waited > kRestartPatienceAfterInterrupt;
    if (!cut_short && (!overdue || contains(options_.debugged, node))) return false;
    if (!cut_short && hangs && exits_.begun) exits_.on_overdue(node);
    have_killed(node);
  }
  const vehicle::Node& named = setup_.vehicle.nodes[node];
  const std::string cause = fmt::format("{}: {} did not attach to the bus", named.name,
                                        named.program.empty() ? "its process" : named.program[0]);
  // Once the run has begun, no one node may end it.
  const bool explained = exits_.has_failed(node) || exits_.was_killed(node);
  if (!exits_.begun && !named.program.empty() && !explained) throw vehicle::InputError(cause);
  fmt::print(stderr, "kestrel: {}\n", cause);
  return true;
}

void Supervisor::seat_clients() {
  while (std::optional<Client> client = acceptor_.next(Role::node, Role::launcher)) {
    try {
      if (client->hello.role == Role::node) {
        seat_node(*client);
      } else {
        const std::vector<std::string>& names = client->hello.names;
        const NodeSet nodes = names.empty() ? setup_.vehicle.all_nodes() : nodes_named(names);
        applicants_.push_back({std::move(*client), nodes, round_});
      }
    } catch (const LinkError& error) {
      client->turn_away(error.what());
    }
  }
  seat_applicants();
}

NodeSet Supervisor::nodes_named(const std::vector<std::string>& names) const {
  NodeSet nodes = 0;
  for (const std::string& name : names) {
    const std::optional<NodeId> node = setup_.vehicle.find_node(name);
    if (!node) throw LinkError(fmt::format("the vehicle has no node {:?}", name.substr(0, 80)));
    nodes |= only(*node);
  }
  return nodes;
}

Welcome Supervisor::welcome(const Hello& hello) const {
  return {.text = options_.run_id, .setup = hello.wants_setup ? std::optional(setup_) : std::nullopt};
}

void Supervisor::seat_node(Client& client) {
  const Hello& hello = client.hello;
  if (hello.names.size() != 1) throw LinkError("a node has one name");
  const auto node = static_cast<NodeId>(std::countr_zero(nodes_named(hello.names)));
  if (contains(seated_, node)) throw LinkError(fmt::format("{} is attached already", hello.names[0]));
  // The plant's outputs go only to the nodes that have one.
  if (hello.wants_setup && setup_.vehicle.plant && setup_.vehicle.nodes[node].program.empty())
    throw LinkError(
        fmt::format("{} needs a `program` in the vehicle file, to be wired to the plant", hello.names[0]));
  if (setup_.vehicle.nodes[node].is_computer() && !contains(starting_, node))
    options_.on_lone_computer(client, node);

  const bool shared = hello.wants_shared_memory && client.peer.same_user;
  Fd bell = shared ? make_bell() : Fd();
  const std::array fast_path{board_.fd(), bell.get()};
  Welcome answer = welcome(hello);
  answer.for_neighbour = shared;
  client.channel.send(encode(answer), std::span(fast_path).first(shared ? 2 : 0));
  if (shared) bring_alongside(client.peer.pid);
  client.channel.allow(kLongestReply);
  seats_[node].watch = loop_.on_readable(client.channel.fd(), [this, node] { hear_between_turns(node); });
  seats_[node].connection =
      std::make_unique<Connection>(Connection{std::move(client.channel), std::move(bell), hello.lines_held});
  seats_[node].local_pid = client.peer.pid;
  pids_[node] = client.peer.same_user ? client.peer.pid : hello.pid;
  launches_[node].pid = pids_[node];
  longest_start_[node] = std::max(longest_start_[node], launches_[node].spent.total());
  exits_.on_attach(node, pids_[node]);
  seats_[node].orphaned = client.peer.pid == 0 && contains(starting_, node) && !has_parent(node);
  if (!contains(starting_, node)) disown(node);  // it was started by hand
  starting_ &= ~only(node);
  seated_ |= only(node);
  dropped_ &= ~only(node);
  switched_off_ &= ~only(node);
  ever_seated_ |= only(node);
  if (!client.peer.same_user) remote_ |= only(node);
}

}  // namespace kestrel::link
