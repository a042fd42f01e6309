// Gets each node a process, keeps watch on it, and decides when to give up on it.
#pragma once

#include <exception>
#include <functional>

#include "link/acceptor.hpp"
#include "link/board.hpp"
#include "link/crew.hpp"
#include "link/exit_classifier.hpp"
#include "link/stepper.hpp"

namespace kestrel::link {

// The bus's end of a node's link.
struct Connection {
  Channel channel;
  Fd bell;                   // only if it takes its turns on the board
  bool lines_held = false;   // by its launcher
  std::uint32_t pieces = 0;  // taken so far
  Asked asked{};
};

class Supervisor {
 public:
  using Pids = std::array<int, kMaxNodes>;  // 0 for a node with no process

  // How soon an unanswered turn makes the bus ask the kernel why.
  static constexpr std::chrono::milliseconds kCheckPeriod{5};

  struct Options {
    // A node is dropped when one turn has taken this much processor time or sleep, neither
    // of which a slow host adds to.
    std::chrono::milliseconds stall_limit{};
    std::string run_id;
    std::function<void(const Pids&)> on_pids;
    std::function<bool()> interrupted;
    NodeSet debugged = 0;  // these may take as long as they like
    // Called again and again while one node has held up the bus for a second or more.
    std::function<void(NodeId, WallClock::duration)> on_held;
    // Before a launcher of these nodes is welcomed. Throws LinkError to turn it away. If it returns a
    // question, it is called again with the answer.
    std::function<std::string(const Client&, NodeSet, const std::string&)> on_launcher = [](const auto&...) {
      return "";
    };
    // Likewise for a computer that no launcher has started.
    std::function<void(const Client&, NodeId)> on_lone_computer = [](const Client&, NodeId) {};
  };

  // It adds to `news` whatever befalls the processes.
  Supervisor(const node::Setup& setup, Acceptor& acceptor, Board& board, News& news, Options options);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() { dismiss_launchers(); }

  // Waits until every node has a launcher or a process, or for this long.
  void muster(std::chrono::milliseconds patience);
  // Seats those who have connected, and looks for processes that died or were continued.
  void look_around();
  // Those on this machine.
  [[nodiscard]] std::vector<pid_t> local_pids() const;
  [[nodiscard]] pid_t local_pid(NodeId node) const { return seats_[node].local_pid; }  // or 0
  // Those in service with neither a process nor a launcher.
  [[nodiscard]] NodeSet away() const {
    return setup_.vehicle.all_nodes() & ~(offered() | seated_ | setup_.vehicle.retired_nodes());
  }
  // Those that somebody may be about to bring back: they are away, or no scenario ended their last process.
  [[nodiscard]] NodeSet missing() const { return away() | dropped_; }
  // Those that have attached over TCP at some time.
  [[nodiscard]] NodeSet remote() const { return remote_; }
  // After finish(), counts the programs that were started but never attached, and those whose end is unknown.
  void report(std::map<std::string, std::uint64_t>& counters) const;

  // As a Crew's.
  NodeSet launch(NodeSet nodes);
  void kill(NodeId node);
  std::vector<record::ProgramFailure> finish(const std::function<void()>& meanwhile);
  [[nodiscard]] std::span<const record::ProgramFailure> failures() const { return exits_.failures(); }
  [[nodiscard]] NodeSet unheard_programs() const {
    return exits_.unexplained() & setup_.vehicle.programmed_nodes();
  }

  // The rest is for whoever takes turns with the nodes. This is null unless the node is seated.
  Connection* connection(NodeId node) { return seats_[node].connection.get(); }
  void on_turn(NodeId node, const Asked& asked);
  void on_sign_of_life(NodeId node);
  void on_reply(NodeId node);
  // Once in each kCheckPeriod of a turn. Returns the reason to give up on the node, if there is one.
  std::exception_ptr look_at(NodeId node, WallClock::duration waited);
  [[nodiscard]] bool is_overdue(NodeId node) const {
    return seats_[node].spent.total() > options_.stall_limit;
  }
  // Again and again while the bus waits for the node, so that `status` is answered.
  void note_wait(NodeId node, WallClock::time_point since) const;
  // Before a node is dropped in its turn: the pieces that its launcher holds, unless that is lost too.
  std::optional<std::vector<std::byte>> fetch_held_lines(NodeId node);
  void drop(NodeId node, const LinkError& error);

 private:
  // Other machines are timed in rounds of the roll call, so that no pause of the bus's own counts against
  // them.
  using Round = std::int64_t;
  static constexpr std::chrono::milliseconds kRoundPeriod{100};
  static constexpr Round kPatientRounds = kNetworkPatience / kRoundPeriod;

  struct Seat {
    std::unique_ptr<Connection> connection;
    os::EventLoop::Watch watch;
    pid_t local_pid = 0;               // 0 over TCP
    std::unique_ptr<Stepper> stepper;  // once it has been found stopped in this turn
    TimeSpent spent;                   // in this turn
    std::optional<Notice> ending;      // judged once everything that the process sent has been read
    // Over TCP.
    std::optional<std::vector<std::byte>> held_lines;  // once its launcher has handed them over
    Round last_sign = 0;                               // of life, in this turn
    bool seen_stopped = false;                         // by its launcher, since it last spoke
    bool stepped = false;                              // likewise, in this turn
    Round released = 0;     // what the launcher was asked until then is out of date
    bool orphaned = false;  // its launcher is lost
  };
  struct Launcher {
    Client client;
    NodeSet nodes = 0;
    os::EventLoop::Watch watch;
    NodeSet children = 0;  // those whose latest process it started
    bool ready = false;
    std::optional<Round> pinged{};  // and has not answered
    Round answered = 0;             // the round of the last ping that it has
    Round held = 0;                 // when it last said that it waits for the reader of its output

    [[nodiscard]] bool remote() const { return client.peer.pid == 0; }
    void tell(const Notice& notice);
  };
  // A launcher that owes an answer, or offers what another has. That may be its own connection from before a
  // cut.
  struct Applicant {
    Client client;
    NodeSet nodes = 0;
    Round since = 0;
    bool asked = false;
    std::string answer{};
  };
  // A node's latest process.
  struct Launch {
    std::uint16_t serial = 0;
    int pid = 0;      // once it has attached
    TimeSpent spent;  // until then, and again once it has been dropped
    Round dropped = 0;
    int retries = 0;  // those before it that could not get through to the bus
  };

  void seat_clients();
  void seat_node(Client& client);
  [[nodiscard]] NodeSet nodes_named(const std::vector<std::string>& names) const;
  [[nodiscard]] Welcome welcome(const Hello& hello) const;
  [[nodiscard]] std::chrono::milliseconds start_limit(NodeId node) const;
  bool give_up_on_start(NodeId node, WallClock::duration waited);
  void publish_pids();

  bool seat_launcher(Applicant& applicant);
  void seat_applicants();
  [[nodiscard]] NodeSet offered() const;
  NodeSet ask_launchers(NodeSet nodes);
  // The launcher that started its latest process, unless that is lost.
  Launcher* parent_of(NodeId node);
  bool has_parent(NodeId node) { return parent_of(node) != nullptr; }
  [[nodiscard]] bool has_stopped_parent(NodeId node) const;
  void disown(NodeId node);
  void tell_parent(NodeId node, Notice::Kind kind);
  void have_killed(NodeId node) { tell_parent(node, Notice::Kind::kill); }
  void call_roll();
  void hear_launchers();
  void hear(Launcher& launcher, const Notice& notice, Message more);
  void take_probe(const Notice& notice, Round asked);
  void take_hold(Launcher& launcher, std::chrono::milliseconds wait);
  void watch_vanished(const Notice& notice, bool at_work);
  void take_ending(const Notice& notice);
  void dismiss_launchers();

  std::exception_ptr look_at_local(NodeId node, WallClock::duration waited);
  std::exception_ptr look_at_remote(NodeId node);
  void release(NodeId node);
  void put_off_status(std::string_view why, NodeSet awaited) const;
  void hear_between_turns(NodeId node);

  const node::Setup& setup_;
  Acceptor& acceptor_;
  Board& board_;
  News& news_;
  Options options_;
  ExitClassifier exits_;
  // Of the nodes' and launchers' sockets. It runs only between turns.
  os::EventLoop loop_{os::EventLoop::Backend::epoll};
  std::array<Seat, kMaxNodes> seats_;
  std::array<Launch, kMaxNodes> launches_;
  std::array<std::chrono::milliseconds, kMaxNodes> longest_start_{};
  std::list<Launcher> launchers_;  // of two that offer a node, the later starts it
  std::list<Applicant> applicants_;
  Round round_ = 0;
  WallClock::time_point next_round_;
  NodeSet starting_ = 0;
  NodeSet seated_ = 0;
  NodeSet stopped_ = 0;
  NodeSet dropped_ = 0;       // and not seated since
  NodeSet switched_off_ = 0;  // by the scenario, and not asked for since
  NodeSet ever_seated_ = 0;
  NodeSet given_up_ = 0;  // in some start
  NodeSet remote_ = 0;
  bool launcher_held_ = false;  // since finish() last looked
  bool dismissed_ = false;
  Pids pids_{};
  Pids published_{};
};

}  // namespace kestrel::link
