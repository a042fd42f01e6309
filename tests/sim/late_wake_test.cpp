// What becomes of a node that sleeps when it should act, and cases in which the default protocol's once did.
#include <gmock/gmock.h>

#include "probe.hpp"
#include "protocol/core/order/pool.hpp"

namespace kestrel::sim {
namespace {

using vehicle::FaultKind;

// All that the observers are told.
struct Transcript final : record::Observer {
  void on_attempts(std::span<const record::Attempt> more) override {
    attempts.insert(attempts.end(), more.begin(), more.end());
    for (const record::Attempt& attempt : more) frames.emplace_back(attempt.start, attempt.frame.id);
  }
  void on_event(const record::Event& event) override {
    events.emplace_back(event.at, event.node, event.kind);
    if (event.kind == record::EventKind::excluded) excluded = std::min(excluded, event.at);
  }
  void on_fault(const record::Fault& fault) override { faults.push_back(fault); }
  void on_end(const record::RunEnd& end) override { slips = end.slips; }
  void on_progress(Nanos at) override { EXPECT_LT(std::exchange(progress, at), at); }

  [[nodiscard]] record::Fault only(FaultKind kind) const {
    EXPECT_EQ(std::ranges::count(faults, kind, &record::Fault::kind), 1) << name_of(kind);
    const auto found = std::ranges::find(faults, kind, &record::Fault::kind);
    return found == faults.end() ? record::Fault{} : *found;
  }

  std::vector<record::Attempt> attempts;
  std::vector<std::pair<Nanos, std::uint32_t>> frames;  // their starts and identifiers
  std::vector<std::tuple<Nanos, NodeId, record::EventKind>> events;
  std::vector<record::Fault> faults;
  std::vector<record::Slip> slips;
  Nanos excluded = kNever;  // the first time that any node was
  Nanos progress = kLongAgo;
};

// Node b answers the 85th frame, by when much of the run has been recorded.
Probe with_one_echo() {
  Probe probe;
  probe.echoes = true;
  probe.echoes_if = [](const auto& seen) { return seen.back().frame.data[0] == 85; };
  return probe;
}

TEST(LateWake, IsUndoneByRepeatingTheRun) {
  Probe honest = with_one_echo();
  honest.interest_of_b.topics = 1;
  Transcript expected;
  ASSERT_EQ(honest.run("", &expected).at("late_wakes"), 0U);

  Probe forgetful = with_one_echo();
  forgetful.repeats = true;
  Transcript transcript;
  EXPECT_EQ(forgetful.run("", &transcript).at("late_wakes"), 1U);
  EXPECT_EQ(transcript.frames, expected.frames);
  EXPECT_EQ(transcript.events, expected.events);
  EXPECT_TRUE(transcript.faults.empty());
}

TEST(LateWake, IsASlipAndNoFaultIfTheRunGoesOn) {
  Probe probe = with_one_echo();
  Transcript transcript;
  EXPECT_EQ(probe.run("", &transcript).at("late_wakes"), 1U);
  EXPECT_TRUE(transcript.faults.empty());
  ASSERT_EQ(transcript.slips.size(), 1U);
  const record::Slip& slip = transcript.slips[0];
  EXPECT_EQ(slip.node, "b");
  EXPECT_TRUE(slip.at > 85ms && slip.at < 85100us && slip.at + slip.delay > 87ms);
  for (const Seen& seen : probe.notes[1].events) EXPECT_LE(seen.waited, 2us);
  // On the next bit.
  EXPECT_THAT(transcript.frames, testing::Contains(std::pair(slip.at + slip.delay + 1us, 0x200U)));
}

TEST(Waking, ANodeThatIsWrongAboutItsMailboxesIsWokenAsIfItWereRight) {
  const auto late_wakes = [](bool loaded) {
    Probe probe = with_one_echo();
    probe.interest_of_b.topics_if_loaded = 1;
    probe.interest_of_b.loaded = loaded;
    return probe.run("").at("late_wakes");
  };
  EXPECT_EQ(late_wakes(true), 0U);
  EXPECT_EQ(late_wakes(false), 1U);
}

TEST(LateWake, EndsInAnEagerRunIfTheyKeepComing) {
  Job job;
  for (int tries = 0; tries < 4; ++tries) {
    EXPECT_FALSE(job.eager);
    job.learn_from({});
  }
  EXPECT_TRUE(job.eager);
  EXPECT_THROW(job.learn_from({}), std::logic_error);
}

Job quiet_vehicle_with(const std::string& faults) {
  Job job{vehicle::parse_vehicle(R"(
      bound = {crashes = 1}
      classes = {attitude = 2}
      node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
              {name = "imu", role = "sensor"}, {name = "valve", role = "actuator"}]
      stream = [{name = "rates", sender = "imu", class = "attitude", bytes = 8, period_ms = 5, offset_ms = 0}])"),
          {}};
  job.scenario = vehicle::parse_scenario("duration_s = 0.12\nfault = [" + faults + "]", job.vehicle);
  return job;
}

// The default protocol, with a way to its stacks.
struct Opened final : deploy::Deployment {
  explicit Opened(const Job& job) : inner(deploy::deploy(job.vehicle, job.protocol)) {}
  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    return stacks[node] = inner->make_stack(node, ports);
  }
  [[nodiscard]] deploy::FrameLabel label(const can::Frame& frame) const override {
    return inner->label(frame);
  }

  std::unique_ptr<deploy::Deployment> inner;
  mutable std::array<std::shared_ptr<protocol::Stack>, kMaxNodes> stacks;
};

// `look` gets the stack of the imu, which is always up to date.
void look_at_imu(const std::function<void(Simulation&, const protocol::Stack&)>& look) {
  Job job = quiet_vehicle_with("");
  job.eager = true;
  Opened deployment(job);
  Extras extras;
  extras.deployment = &deployment;
  extras.attendant.conduct = [&](Simulation& simulation) { look(simulation, *deployment.stacks[3]); };
  run_in_memory(job, extras);
}

TEST(Waking, HoldingsCoverWhatIsOrderedWithoutAHashToVouchForIt) {
  look_at_imu([](Simulation& simulation, const protocol::Stack& imu) {
    using protocol::core::Cell;
    simulation.advance(52ms);
    const auto memory = imu.message_memory();
    const std::span cells(reinterpret_cast<Cell*>(const_cast<std::byte*>(memory.data())),
                          memory.size() / sizeof(Cell));
    const auto cell = std::ranges::find_if(
        cells, [](const Cell& one) { return one.state == Cell::State::ordered && one.verified; });
    ASSERT_NE(cell, cells.end());
    const std::uint64_t level = imu.holdings();
    cell->verified = false;
    EXPECT_NE(imu.holdings(), level);
  });
}

TEST(Waking, AListenerSaysWhenItBelievesThatAMailboxIsFull) {
  look_at_imu([](Simulation& simulation, const protocol::Stack& imu) {
    int loaded = 0;
    for (int step = 0; step < 1000; ++step) {
      simulation.advance(20us);
      loaded += imu.interest(false).loaded ? 1 : 0;
    }
    EXPECT_TRUE(loaded > 10 && loaded < 100) << loaded << ": four frames take some 25 steps";
  });
}

// Its fault ends with the accept that removes it, and the followers answer that only after its life-sign. So
// all seems well to it, but it must ask to join at the commit. Each run finds a time for the next.
TEST(Waking, AListenerBackFromBusOffSeesItsOwnRemoval) {
  constexpr NodeId kValve = 4;
  Job job = quiet_vehicle_with(R"({kind = "bus_off", node = "valve", bus = "both", at_ms = 50},
                                  {kind = "pause", node = "b", at_ms = 100, for_ms = 2},
                                  {kind = "pause", node = "c", at_ms = 100, for_ms = 2})");
  const auto deployment = deploy::deploy(job.vehicle, job.protocol);
  // The last frame of that kind to get through before the valve was excluded.
  const auto last = [&](std::string_view kind, NodeSet senders) {
    Transcript transcript;
    EXPECT_EQ(run_in_memory(job, {{&transcript}, {}}).end.counters.at("late_wakes"), 0U);
    EXPECT_NE(transcript.excluded, kNever);
    record::Attempt found;
    for (const record::Attempt& attempt : transcript.attempts) {
      if (attempt.sent && attempt.start < transcript.excluded && (attempt.senders & senders) != 0 &&
          deployment->label(attempt.frame).name == kind)
        found = attempt;
    }
    return found;
  };
  std::vector<vehicle::Fault>& faults = job.scenario.faults;

  const Nanos proposed = last("accept", job.vehicle.computers()).start;
  faults[0].length = proposed - faults[0].at;
  faults[1].at = faults[2].at = proposed;
  const Nanos signed_by = last("life_sign", only(kValve)).end;
  ASSERT_GT(signed_by, proposed);
  faults[1].length = faults[2].length = signed_by - proposed;
  // A poll may come first, but the life-sign still goes between that accept and the exclusion.
  EXPECT_GE(last("life_sign", only(kValve)).end, signed_by);
}

// With no arbitration to come, turns were once put off for as long as nothing else happened.
TEST(Waking, ANodeThatLeavesWhileBothBusesAreStuckIsSwitchedOffOnTime) {
  Transcript transcript;
  run_in_memory(quiet_vehicle_with(R"({kind = "bus_down", bus = "both", stuck = "dominant", at_ms = 10},
                                      {kind = "leave", node = "valve", at_ms = 11})"),
                {{&transcript}, {}});
  EXPECT_EQ(transcript.only(FaultKind::crash).at - transcript.only(FaultKind::left).at, 420us);
}

}  // namespace
}  // namespace kestrel::sim
