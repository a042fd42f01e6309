// A protocol that only notes what its host does to it. Node 0 sends a numbered frame on bus a each
// millisecond.
#pragma once

#include "sim/in_memory.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::sim {

using namespace std::chrono_literals;

struct Seen {
  Nanos now{};  // since the stack started
  Nanos waited{};
  can::EventKind kind{};
  can::Frame frame{};
};

struct Notes {
  std::vector<Seen> events;
  std::vector<Nanos> synced;
  std::vector<std::uint32_t> era_at_start;
};

struct Probe final : deploy::Deployment {
  class Stack final : public protocol::Stack {
   public:
    Stack(const Probe& probe, NodeId node, protocol::Ports ports)
        : probe_(probe), node_(node), ports_(ports) {}

    void start(Nanos now) override {
      started_ = now;
      const protocol::Entry view = protocol::Entry::view(7);
      ports_.listener.on_deliver(0, {&view, 1});
      if (node_ == 0) next_timer_ = now + 1ms;
      if (ports_.store == nullptr) return;
      notes().era_at_start.push_back(ports_.store->era());
      ports_.store->write_era(1);
      ports_.store->sync();
    }
    void on_event(Nanos now, const can::Event& event) override {
      notes().events.push_back({now - started_, now - event.at, event.kind, event.frame});
      if (node_ == 1 && event.kind == can::EventKind::received && probe_.echoes) {
        ports_.controllers.load(1, 0, {.id = 0x200});
      }
    }
    void on_timer(Nanos now) override {
      ports_.controllers.load(0, 0, {.id = 0x100 + probe_.id_step * count_, .dlc = 1, .data = {++count_}});
      next_timer_ = now - (now - started_) % 1ms + 1ms;
    }
    void on_synced(Nanos now, bool ok) override { notes().synced.push_back(ok ? now - started_ : kNever); }
    void submit(Nanos /*now*/, StreamId stream, protocol::Serial n, ByteSpan /*data*/) override {
      ports_.listener.on_refuse(stream, n, protocol::Refusal::no_quorum);
    }
    void stop(Nanos /*now*/) override {}
    protocol::Sleep act(Nanos /*now*/, bool /*callbacks*/) override {
      return {.wake = {next_timer_}, .also = node_ == 1 ? probe_.wake_of_b : protocol::Wake{kNever}};
    }
    [[nodiscard]] protocol::Status status() const override {
      return {.member = true, .view = 7, .leader = 1, .successor = 2};
    }

   private:
    Notes& notes() { return probe_.notes[node_]; }

    const Probe& probe_;
    NodeId node_;
    protocol::Ports ports_;
    Nanos started_{};
    std::uint8_t count_ = 0;
  };

  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    return std::make_shared<Stack>(*this, node, ports);
  }
  [[nodiscard]] deploy::FrameLabel label(const can::Frame& /*frame*/) const override { return {}; }
  [[nodiscard]] Nanos watchdog() const override { return 3ms; }

  // Returns the run's counters.
  std::map<std::string, std::uint64_t> run(const std::string& faults, record::Observer* observer = nullptr) {
    Job job{vehicle::parse_vehicle(R"(
      bound = {crashes = 1}
      hardware = {rx_queue = 8, clock_ppm = 0}
      classes = {slow = 100}
      node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
      stream = [{name = "s", sender = "c", class = "slow", bytes = 1, period_ms = 10, offset_ms = 1}])"),
            vehicle::Scenario(), "native"};
    job.eager = eager;
    job.scenario = vehicle::parse_scenario("duration_s = 0.1\nfault = [" + faults + "]", job.vehicle);
    Extras extras;
    extras.deployment = this;
    if (observer != nullptr) extras.observers.push_back(observer);
    return run_in_memory(job, extras).end.counters;
  }

  bool eager = false;
  bool echoes = false;        // node 1 answers each frame on bus b
  std::uint32_t id_step = 0;  // from each of node 0's frames to the next
  protocol::Wake wake_of_b{kNever};
  mutable std::array<Notes, 3> notes;
};

}  // namespace kestrel::sim
