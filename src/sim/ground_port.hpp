// The bus's side of `kestrel link`: it turns commands into sends, and tells of their outcomes and of what a
// node delivers. It never waits for a link while the run lasts.
#pragma once

#include <deque>

#include "ground/notes.hpp"
#include "link/acceptor.hpp"
#include "sim/simulation.hpp"

namespace kestrel::sim {

class GroundPort final : LineTap {
 public:
  // It must have synced them when it returns.
  using Journalist = std::function<void(std::span<const Intrusion>)>;

  // Without a journalist, every link is turned away.
  GroundPort(link::Acceptor& acceptor, Simulation& simulation, const node::Setup& setup,
             Journalist journalist)
      : acceptor_(acceptor), simulation_(simulation), setup_(setup), journalist_(std::move(journalist)) {}

  // After the acceptor has attended. Once the run is under way, it sends the commands that are soon due.
  void visit(bool held = false);
  // Once the run is over.
  void finish();

 private:
  struct Link {
    ground::NoteChannel notes;
    NodeId node = kNoNode;
    std::vector<bool> wanted{};           // by stream
    std::vector<std::uint32_t> counts{};  // likewise
    std::uint64_t dropped = 0;            // messages that it has not been told of
    os::EventLoop::Watch watch{};         // empty once it has gone
  };
  struct Command {
    std::weak_ptr<Link> from;
    std::uint32_t number = 0;
    StreamId stream = 0;
    std::vector<std::uint8_t> data{};
    Nanos at{};  // once it is planned
  };
  // Commands that the machine's pace has bunched are spaced out again, so that the sender need not refuse
  // them.
  struct Lane {
    std::deque<Command> waiting;
    Nanos free_at = kLongAgo;  // when all that it has sent is paid for, at the stream's rate
  };
  using Message =
      std::tuple<StreamId, std::uint32_t, std::uint64_t>;  // with its sender's life, and its number

  void greet(link::Client client);
  void hear(const std::shared_ptr<Link>& link);
  static void tell_of_drops(Link& link);
  void queue(Command command);
  [[nodiscard]] Nanos due(StreamId stream, const Lane& lane) const;
  std::vector<Command> take_due();
  void send(std::vector<Command> commands);
  void refuse(const Command& command);
  void refuse_the_unsent();
  void give_up_on_the_dead();
  void on_lines(const node::Reply& lines) override;
  void on_submit(const record::Event& submit);
  void on_event(const record::Event& event);
  void answer(const Command& command, ground::Outcome outcome, std::optional<ground::Stamp> stamp = {});
  // As a scenario counts that vehicle time.
  [[nodiscard]] Nanos elapsed_at(Nanos time) const {
    return time - simulation_.vehicle_time() + simulation_.elapsed();
  }
  [[nodiscard]] bool is_over(Nanos time) const { return elapsed_at(time) >= simulation_.duration(); }
  [[nodiscard]] const vehicle::Stream& stream_of(StreamId id) const { return setup_.vehicle.streams[id]; }

  link::Acceptor& acceptor_;
  Simulation& simulation_;
  const node::Setup& setup_;
  Journalist journalist_;
  std::vector<std::shared_ptr<Link>> links_;
  bool tapping_ = false;
  std::vector<Command> heard_;  // since the last visit
  std::map<StreamId, Lane> lanes_;
  std::multimap<Nanos, Command> planned_;  // by time, until their submits are seen
  link::WallClock::time_point next_sync_;
  Nanos synced_at_ = kLongAgo;
  std::map<Message, Command> open_;
};

}  // namespace kestrel::sim
