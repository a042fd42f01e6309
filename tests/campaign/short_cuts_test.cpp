// A stack skips whatever it takes to be needless. These runs are made once more by stacks that skip nothing,
// and each call must then have given the same commands and left the same timer and messages.
#include <gtest/gtest.h>

#include "campaign/suite.hpp"
#include "protocol/core/codec/hash.hpp"
#include "sim/in_memory.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {
namespace {

using protocol::core::hash;

struct Call {
  Nanos now{};
  NodeId node = 0;
  std::uint64_t effects = 0;
  bool operator==(const Call&) const = default;
};

class Watched final : public protocol::Stack, can::Controllers {
 public:
  Watched(const deploy::Deployment& real, NodeId node, protocol::Ports ports, bool thorough,
          std::vector<Call>& calls)
      : controllers_(ports.controllers),
        stack_(real.make_stack(node, {*this, ports.listener, ports.store, ports.pulse, ports.entropy,
                                      ports.battery_offset, ports.battery_set_at, thorough})),
        node_(node),
        calls_(calls) {}

  void start(Nanos now) override { stack_->start(now), note(now); }
  void on_event(Nanos now, const can::Event& event) override { stack_->on_event(now, event), note(now); }
  void on_timer(Nanos now) override { stack_->on_timer(now), note(now); }
  void on_synced(Nanos now, bool ok) override { stack_->on_synced(now, ok), note(now); }
  void submit(Nanos now, StreamId stream, protocol::Serial serial, ByteSpan data) override {
    stack_->submit(now, stream, serial, data), note(now);
  }
  void leave(Nanos now) override { stack_->leave(now), note(now); }
  void wind_down(Nanos now) override { stack_->wind_down(now), note(now); }
  void stop(Nanos now) override { stack_->stop(now), note(now); }
  [[nodiscard]] bool may_leave() const override { return stack_->may_leave(); }
  [[nodiscard]] protocol::Status status() const override { return stack_->status(); }
  [[nodiscard]] bool has_clock() const override { return true; }
  [[nodiscard]] protocol::VehicleTime vehicle_time(Nanos local) const override {
    return stack_->vehicle_time(local);
  }

 private:
  void load(BusId bus, int mailbox, const can::Frame& frame) override {
    command(1, bus, mailbox, frame);
    controllers_.load(bus, mailbox, frame);
  }
  void abort(BusId bus, int mailbox) override {
    command(2, bus, mailbox, {});
    controllers_.abort(bus, mailbox);
  }
  void offer(BusId bus, int mailbox, const can::Frame& frame, Nanos window) override {
    command(window.count(), bus, mailbox, frame);
    controllers_.offer(bus, mailbox, frame, window);
  }
  [[nodiscard]] can::Activity activity(BusId bus) const override { return controllers_.activity(bus); }

  // A mailbox's last command is what counts. Those of different mailboxes may come in any order.
  void command(std::int64_t kind, BusId bus, int mailbox, const can::Frame& frame) {
    commands_[bus * can::kMaxMailboxes + mailbox] =
        hash(kind, bus, mailbox, frame.arbitration_key(), std::bit_cast<std::uint64_t>(frame.data));
  }
  void note(Nanos now) {
    constexpr int kCallsPerDigest = 64;  // one takes long, and a difference lasts
    next_timer_ = stack_->next_timer();
    clock_changes_ = stack_->clock_changes();
    std::uint64_t effects = hash(next_timer_.count(), clock_changes_, stack_->status().member,
                                 ++count_ % kCallsPerDigest == 0 ? stack_->holdings() : 0);
    for (const std::uint64_t command : std::exchange(commands_, {})) effects += command;
    calls_.push_back({now, node_, effects});
  }

  can::Controllers& controllers_;
  std::shared_ptr<protocol::Stack> stack_;
  NodeId node_;
  std::vector<Call>& calls_;
  std::array<std::uint64_t, std::size_t{kBusCount} * can::kMaxMailboxes> commands_{};
  int count_ = 0;
};

class Watching final : public deploy::Deployment {
 public:
  Watching(const vehicle::Vehicle& vehicle, bool thorough, std::vector<Call>& calls)
      : real_(deploy::deploy(vehicle, deploy::kDefaultProtocol)), thorough_(thorough), calls_(calls) {}

  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    return std::make_shared<Watched>(*real_, node, ports, thorough_, calls_);
  }
  [[nodiscard]] deploy::FrameLabel label(const can::Frame& frame) const override {
    return real_->label(frame);
  }
  [[nodiscard]] std::vector<can::GuardianRule> guardian_rules(NodeId node) const override {
    return real_->guardian_rules(node);
  }
  [[nodiscard]] Nanos watchdog() const override { return real_->watchdog(); }
  [[nodiscard]] bool checks_plan() const override { return true; }

 private:
  std::unique_ptr<deploy::Deployment> real_;
  bool thorough_;
  std::vector<Call>& calls_;
};

void expect_same_calls(sim::Job job) {
  job.eager = true;
  const auto calls_of = [&](bool thorough) {
    std::vector<Call> calls;
    const Watching watching(job.vehicle, thorough, calls);
    sim::Extras extras;
    extras.deployment = &watching;
    sim::run_in_memory(job, extras);
    return calls;
  };
  const std::vector<Call> quick = calls_of(false);
  const std::vector<Call> thorough = calls_of(true);
  ASSERT_GT(quick.size(), 1000);
  const auto call = std::ranges::mismatch(quick, thorough).in1;
  ASSERT_TRUE(call == quick.end()) << job.vehicle.nodes[call->node].name << " at " << call->now.count()
                                   << " ns on its clock";
  EXPECT_EQ(quick.size(), thorough.size());
}

class ShortCuts : public testing::TestWithParam<int> {};

TEST_P(ShortCuts, ChangeNothingThatAStackDoes) {
  constexpr int kSeedsEach = 2;
  Spec spec;
  spec.first_seed = 1 + GetParam() * kSeedsEach;
  spec.seeds = kSeedsEach;
  spec.relentless = GetParam() % 4 == 3;
  const Suite suite(spec);
  for (std::uint64_t run = 0; run < suite.size(); ++run) {
    SCOPED_TRACE(suite.name_of(run));
    expect_same_calls(suite.job(run));
  }
}
INSTANTIATE_TEST_SUITE_P(RandomVehiclesAndFaults, ShortCuts, testing::Range(0, 16));

TEST(ShortCutsOnKestrel9, ChangeNothingThatAStackDoes) {
  sim::Job job;
  job.vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml");
  for (const std::string scenario : {"/port/faults.toml", "/scenarios/storm.toml"}) {
    SCOPED_TRACE(scenario);
    job.scenario = vehicle::load_scenario(KESTREL_SOURCE_DIR + scenario, job.vehicle);
    job.scenario.duration = std::min<Nanos>(job.scenario.duration, std::chrono::seconds(2));
    expect_same_calls(job);
  }
}

}  // namespace
}  // namespace kestrel::campaign
