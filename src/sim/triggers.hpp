// Tells when the event has come that a fault follows.
//
// A node's turns are put off, so the bus would hear of its events late, and at a time that depends on how the
// run is paced. So while a trigger waits, the nodes that could fire it have their turns eagerly, which
// changes no history.
#pragma once

#include <list>
#include <set>

#include "sim/engine.hpp"

namespace kestrel::sim {

class Triggers final : Onlooker {
 public:
  // With the bus time at which to strike, and the event's node.
  using Fire = std::function<void(Nanos, NodeId)>;

  Triggers(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment, Engine& engine,
           const Recorder& recorder)
      : vehicle_(vehicle), deployment_(deployment), engine_(engine), recorder_(recorder) {}

  // Before the nodes start. Their marks and submits until end_boot() then count as of that moment.
  void begin_boot();
  // It counts the events from now on.
  void await(const vehicle::Trigger& trigger, Fire fire);
  void end_boot();
  // Those that went by while a trigger waited for one.
  [[nodiscard]] const std::set<std::string, std::less<>>& kinds_of_frame() const { return kinds_of_frame_; }

 private:
  using Kind = vehicle::Trigger::Kind;
  struct Event {
    Kind kind;
    std::string name;
    NodeId node = kNoNode;
  };
  struct Waiting {
    vehicle::Trigger trigger;  // its `nth` counts down
    Fire fire;
  };

  void on_lines(const node::Reply& lines) override;
  void on_frame(const wire::Report& received) override;
  void on_view(Nanos at, record::Position position, NodeSet members);
  void count(Nanos at, const Event& event);
  [[nodiscard]] bool awaits(Kind kind) const;
  void find_view();
  void watch();

  const vehicle::Vehicle& vehicle_;
  const deploy::Deployment& deployment_;
  Engine& engine_;
  const Recorder& recorder_;
  std::list<Waiting> waiting_;
  bool booting_ = false;
  std::vector<Event> boot_events_;
  NodeSet view_ = 0;
  record::Position next_position_ = 0;  // views before it are no news
  Nanos last_frame_at_ = kLongAgo;
  std::set<std::string, std::less<>> kinds_of_frame_;
};

}  // namespace kestrel::sim
