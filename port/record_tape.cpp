// record_tape VEHICLE NODE TAPE: runs a vehicle with one bus dead, writes every call into one node's stack to
// TAPE, and prints a line for each that says what it was.
#include <fmt/format.h>

#include <fstream>

#include "deploy/timing.hpp"
#include "sim/in_memory.hpp"
#include "tape.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::port {
namespace {

using namespace std::chrono_literals;
using protocol::Position;
using protocol::Serial;

// Stands on both sides of a real stack.
class Recorder final : public protocol::Stack, can::Controllers, protocol::Listener {
 public:
  Recorder(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment, NodeId node,
           protocol::Ports ports, std::ostream& tape)
      : vehicle_(vehicle),
        deployment_(deployment),
        ports_(ports),
        tape_(tape),
        stack_(deployment.make_stack(node, {*this, *this, ports.store, ports.pulse, ports.entropy})) {}

  void start(Nanos now) override { pass({.now = now}, "start"); }
  void on_event(Nanos now, const can::Event& event) override {
    const deploy::FrameLabel label = deployment_.label(event.frame);
    pass({.now = now, .event = event, .kind = Call::Kind::event},
         label.stream ? urgency(*label.stream) + "data" : std::string(label.name));
  }
  void on_timer(Nanos now) override { pass({.now = now, .kind = Call::Kind::timer}, "timer"); }
  void on_synced(Nanos now, bool /*ok*/) override {
    pass({.now = now, .kind = Call::Kind::synced}, "synced");
  }
  void submit(Nanos now, StreamId stream, Serial serial, const can::Bytes& data) override {
    pass({.now = now,
          .event = {.frame = {.data = data}},
          .serial = serial,
          .stream = stream,
          .kind = Call::Kind::submit},
         urgency(stream) + "submit");
  }
  void stop(Nanos now) override { stack_->stop(now); }
  [[nodiscard]] protocol::Interest interest(bool callbacks) const override {
    return stack_->interest(callbacks);
  }
  [[nodiscard]] protocol::Status status() const override { return stack_->status(); }

 private:
  [[nodiscard]] std::string urgency(StreamId stream) const {
    return deploy::is_urgent(vehicle_, vehicle_.streams[stream].class_index) ? "urgent " : "other ";
  }

  void pass(Call call, const std::string& what) {
    const bool member = stack_->status().member;
    play(*stack_, call);
    next_timer_ = stack_->next_timer();
    call.digest_after = digest_.value;
    tape_.write(reinterpret_cast<const char*>(&call), sizeof call);
    fmt::print("{}\n", member ? what : "joining");
  }

  void load(BusId bus, int mailbox, const can::Frame& frame) override {
    digest_.add(bus, mailbox, frame);
    ports_.controllers.load(bus, mailbox, frame);
  }
  void amend(BusId bus, int mailbox, const can::Frame& frame) override {
    digest_.add(bus, mailbox, frame);
    ports_.controllers.amend(bus, mailbox, frame);
  }
  void abort(BusId bus, int mailbox) override {
    digest_.add(bus, mailbox, {});
    ports_.controllers.abort(bus, mailbox);
  }
  void offer(BusId bus, int mailbox, const can::Frame& frame, Nanos window) override {
    digest_.add(bus, mailbox, frame);
    ports_.controllers.offer(bus, mailbox, frame, window);
  }
  [[nodiscard]] can::Activity activity(BusId bus) const override { return ports_.controllers.activity(bus); }
  void on_deliver(Position first, std::span<const protocol::Entry> entries) override {
    digest_.add(first, entries);
    ports_.listener.on_deliver(first, entries);
  }
  void on_accept(StreamId stream, Serial n, Position position, bool late) override {
    ports_.listener.on_accept(stream, n, position, late);
  }
  void on_refuse(StreamId stream, Serial n, protocol::Refusal why) override {
    ports_.listener.on_refuse(stream, n, why);
  }
  void on_unknown(StreamId stream, Serial n) override { ports_.listener.on_unknown(stream, n); }
  // Generated traffic has no use for these, and a run without faults never excludes a node.
  void on_excluded() override {}
  void on_bus_health(BusId /*bus*/, bool /*working*/) override {}
  void on_fetched(Position /*position*/, const protocol::Entry& /*entry*/) override {}
  void on_fetch_done() override {}

  const vehicle::Vehicle& vehicle_;
  const deploy::Deployment& deployment_;
  protocol::Ports ports_;
  std::ostream& tape_;
  OutputDigest digest_;
  std::shared_ptr<protocol::Stack> stack_;
};

class RecordingDeployment final : public deploy::Deployment {
 public:
  RecordingDeployment(const vehicle::Vehicle& vehicle, NodeId node, std::ostream& tape)
      : vehicle_(vehicle),
        real_(deploy::deploy(vehicle, deploy::kDefaultProtocol)),
        node_(node),
        tape_(tape) {}

  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    if (node != node_) return real_->make_stack(node, ports);
    return std::make_shared<Recorder>(vehicle_, *real_, node, ports, tape_);
  }
  [[nodiscard]] deploy::FrameLabel label(const can::Frame& frame) const override {
    return real_->label(frame);
  }
  [[nodiscard]] bool needs_ideal_hardware() const override { return real_->needs_ideal_hardware(); }

 private:
  const vehicle::Vehicle& vehicle_;
  std::unique_ptr<deploy::Deployment> real_;
  NodeId node_;
  std::ostream& tape_;
};

int record(const char* vehicle_file, const char* node, const char* tape_file) {
  sim::Job job{.vehicle = vehicle::load_vehicle(vehicle_file), .scenario = {}, .eager = true};
  job.scenario.duration = 60ms;
  vehicle::Fault& dead_bus = job.scenario.faults.emplace_back();
  dead_bus.kind = vehicle::FaultKind::bus_down;
  dead_bus.bus = vehicle::BusChoice::b;
  std::ofstream tape(tape_file, std::ios::binary);
  const RecordingDeployment deployment(job.vehicle, job.vehicle.find_node(node).value(), tape);
  return sim::run_in_memory(job, {{}, {}, &deployment}).violations() == 0 && tape.flush() ? 0 : 1;
}

}  // namespace
}  // namespace kestrel::port

int main(int argc, char** argv) {
  try {
    if (argc == 4) return kestrel::port::record(argv[1], argv[2], argv[3]);
    std::fputs("usage: record_tape VEHICLE NODE TAPE\n", stderr);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "record_tape: %s\n", error.what());
  }
  return 2;
}
