// Turns callbacks into calls that block. Whenever the C program runs, its node or plant is suspended inside a
// callback, so the program may do all that a callback may.
#pragma once

#include <bitset>
#include <deque>

#include "c_machine.hpp"
#include "c_vehicle.hpp"
#include "coroutine.hpp"
#include "event_queue.hpp"
#include "node/pausable_fetch.hpp"
#include "node/plant.hpp"

namespace kestrel::api {

class CProgram {
 public:
  explicit CProgram(std::function<void()> serve);
  CProgram(const CProgram&) = delete;
  CProgram& operator=(const CProgram&) = delete;
  virtual ~CProgram() = default;

  // Lets the node or plant run until it is the program's turn again.
  void wait() {
    if (!coroutine_.ended()) coroutine_.resume();
  }
  // Lets it run to the end.
  virtual void finish() = 0;
  // KESTREL_OK for as long as the run lasts.
  [[nodiscard]] kestrel_result state() const {
    return !coroutine_.ended() ? KESTREL_OK : failure_ ? KESTREL_FAILED : KESTREL_ENDED;
  }
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }
  // None if it could not start.
  [[nodiscard]] const std::optional<CVehicle>& vehicle() const { return vehicle_; }

 protected:
  Coroutine coroutine_;
  std::optional<CVehicle> vehicle_;

 private:
  std::optional<std::string> failure_;
};

class CNode final : public CProgram, node::Application {
 public:
  explicit CNode(const kestrel_options& options);

  [[nodiscard]] node::Host& host() const { return *host_; }
  // Each returns false if there is no event by then, or by the run's end.
  bool receive(kestrel_event& event, Nanos until);
  bool poll(kestrel_event& event);
  void sleep_until(Nanos until) { wait_for(until, false); }
  void listen(int stream, bool on);
  // As Host::replay. It goes only as fast as the program takes its events.
  bool fetch(const node::PausableFetch& fetch);
  int replicate(const kestrel_state& state);
  [[nodiscard]] bool is_in_step(std::size_t state) const {
    return state < machines_.size() && machines_[state].is_in_step();
  }
  void finish() override;

 private:
  void wait_for(Nanos until, bool or_event);
  void end_fetch();
  void tell(kestrel_event_kind kind, const auto& fill_in);
  void tell(kestrel_event_kind kind);
  void tell_entry(kestrel_event_kind kind, node::Position position, const node::Entry& entry);
  void tell_outcome(kestrel_event_kind kind, StreamId stream, node::Serial n, const auto& fill_in);

  [[nodiscard]] bool reacts() const override { return !options_.time_driven || awaits_event_ || fetch_; }
  [[nodiscard]] bool only_queues() const override { return true; }
  void on_start(node::Host& host) override;
  void on_timer() override;
  void on_no_time() override;
  void on_deliver(node::Position position, const node::Entry& message) override;
  void on_view(node::Position position, NodeSet members) override;
  void on_excluded() override { tell(KESTREL_EVENT_EXCLUDED); }
  void on_leaving() override { tell(KESTREL_EVENT_LEAVING); }
  void on_left() override;
  void on_wrong_plan() override { tell(KESTREL_EVENT_WRONG_PLAN); }
  void on_accept(StreamId stream, node::Serial n, node::Position position, bool late) override;
  void on_refuse(StreamId stream, node::Serial n, Refusal reason) override;
  void on_unknown(StreamId stream, node::Serial n) override;
  void on_command(StreamId stream, node::Position position, node::Fate fate) override;
  void on_gap(StreamId stream, std::uint32_t count) override;
  void on_bus_health(BusId bus, bool working) override;
  void on_fetched(node::Position position, const node::Entry& entry) override;
  void on_provisional(node::Position from) override { fetch_.value().on_provisional(from); }
  void on_fetch_done() override;
  void on_surge(int class_index, double factor) override;
  [[nodiscard]] node::Machine* machine(std::string_view state) override;

  kestrel_options options_;
  node::Host* host_ = nullptr;
  std::optional<Nanos> timer_;  // that need not be set again
  bool awaits_event_ = false;
  std::bitset<kMaxStreams> ignored_;
  EventQueue events_;
  std::optional<node::PausableFetch> fetch_;
  bool has_left_ = false;
  std::deque<CMachine> machines_;
  bool is_starting_ = true;
};

class CPlant final : public CProgram, node::Plant {
 public:
  CPlant();

  [[nodiscard]] node::PlantHost& host() const { return *host_; }
  // Of the step that the last wait() came to.
  [[nodiscard]] Nanos span() const { return span_; }
  void finish() override;

 private:
  void on_start(node::PlantHost& host) override;
  void on_step(Nanos span) override;

  node::PlantHost* host_ = nullptr;
  Nanos span_{};
};

}  // namespace kestrel::api
