// The hardware that the simulator gives a stack: line activity, jitter and bus-off.
#include <gmock/gmock.h>

#include <functional>

#include "can/bits.hpp"
#include "sim/in_memory.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;
using can::EventKind;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

constexpr can::Frame kLong{.id = 0x100, .dlc = 8};
constexpr Nanos kJitter = 2us;
constexpr Nanos kReaction = 20us;

// One call into a stack. Times count from its start.
struct Call {
  Nanos now{};
  std::optional<EventKind> kind;  // none for a timer
  Nanos meant{};                  // the event's timestamp, or when the timer was due
  can::Frame frame{};
  bool busy = false;  // bus a
  Nanos since{};

  bool operator==(const Call&) const = default;
};

// Three computers. Node 0 runs `act` each millisecond; node 1 only looks, every `glance`.
struct Rig final : deploy::Deployment {
  class Stack final : public protocol::Stack {
   public:
    Stack(const Rig& rig, NodeId node, protocol::Ports ports) : rig_(rig), node_(node), ports_(ports) {}

    void start(Nanos now) override {
      started_ = now;
      const protocol::Entry view = protocol::Entry::view(7);
      ports_.listener.on_deliver(0, {&view, 1});
      if (node_ < 2) next_timer_ = now + period();
    }
    void on_event(Nanos now, const can::Event& event) override {
      note(now, event.kind, event.at, event.frame);
    }
    void on_timer(Nanos now) override {
      note(now, std::nullopt, next_timer_, {});
      next_timer_ += period() * ((now - next_timer_) / period() + 1);
      if (node_ == 0) rig_.act(ports_.controllers, (now - started_) / 1ms);
    }
    void on_synced(Nanos /*now*/, bool /*ok*/) override {}
    void submit(Nanos /*now*/, StreamId stream, protocol::Serial n, ByteSpan /*data*/) override {
      ports_.listener.on_refuse(stream, n, protocol::Refusal::no_quorum);
    }
    void stop(Nanos /*now*/) override {}
    protocol::Sleep act(Nanos /*now*/, bool /*callbacks*/) override {
      return {{node_ == 0 ? next_timer_ : kNever}};
    }
    [[nodiscard]] protocol::Status status() const override { return {.member = true, .view = 7}; }

   private:
    [[nodiscard]] Nanos period() const { return node_ == 0 ? 1ms : rig_.glance; }
    void note(Nanos now, std::optional<EventKind> kind, Nanos meant, const can::Frame& frame) {
      const can::Activity line = ports_.controllers.activity(0);
      rig_.calls[node_].push_back(
          {now - started_, kind, meant - started_, frame, line.busy, line.since - started_});
    }

    const Rig& rig_;
    NodeId node_;
    protocol::Ports ports_;
    Nanos started_{};
  };

  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    return std::make_shared<Stack>(*this, node, ports);
  }
  [[nodiscard]] deploy::FrameLabel label(const can::Frame& /*frame*/) const override { return {}; }

  void run(const std::string& faults = "", const std::string& hardware = "clock_ppm = 0",
           bool eager = false) {
    Job job{vehicle::parse_vehicle("hardware = {" + hardware + R"(}
      bound = {crashes = 1}
      classes = {slow = 100}
      node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
      stream = [{name = "s", sender = "c", class = "slow", bytes = 1, period_ms = 10, offset_ms = 1}])"),
            vehicle::Scenario(), "native"};
    job.scenario = vehicle::parse_scenario("duration_s = 0.05\nfault = [" + faults + "]", job.vehicle);
    job.eager = eager;
    Extras extras;
    extras.deployment = this;
    calls = {};
    EXPECT_FALSE(run_in_memory(job, extras).end.counters.contains("held_commands"));
  }

  [[nodiscard]] std::vector<Call> of_kind(NodeId node, std::optional<EventKind> kind) const {
    std::vector<Call> found;
    std::ranges::copy_if(calls[node], std::back_inserter(found),
                         [&](const Call& call) { return call.kind == kind; });
    return found;
  }
  [[nodiscard]] std::vector<can::Frame> received() const {
    std::vector<can::Frame> frames;
    for (const Call& call : of_kind(1, EventKind::received)) frames.push_back(call.frame);
    return frames;
  }
  // What node 1 saw at its first look from then on.
  [[nodiscard]] Call look(Nanos from) const {
    const std::vector<Call> looks = of_kind(1, std::nullopt);
    return *std::ranges::lower_bound(looks, from, {}, &Call::now);
  }

  std::function<void(can::Controllers&, std::int64_t millisecond)> act =
      [](can::Controllers& controllers, std::int64_t /*millisecond*/) { controllers.load(0, 0, kLong); };
  Nanos glance = 3us;
  mutable std::array<std::vector<Call>, 3> calls;
};

TEST(Activity, IsBusyFromAFramesFirstBitToItsLast) {
  Rig rig;
  rig.run();
  const Nanos length = can::wire_length(kLong) * 1us;
  const std::vector<Call> ends = rig.of_kind(1, EventKind::received);
  ASSERT_GE(ends.size(), 50U);
  for (const Call& end : ends) EXPECT_TRUE(!end.busy && end.since == end.meant);
  for (const Call& look : rig.of_kind(1, std::nullopt)) {
    const auto end = std::ranges::upper_bound(ends, look.now, {}, &Call::now);
    if (end == ends.end()) break;
    ASSERT_EQ(look.busy, look.now > end->now - length) << look.now.count();
    if (look.busy) {
      ASSERT_THAT(end->now - length - look.since, AllOf(Ge(0ns), Le(kJitter)));
    }
  }
}

TEST(Activity, ShowsTheOverloadFrameAfterAFrameThatOthersRejected) {
  Rig rig;
  rig.run(R"({kind = "last_bit", bus = "a", rejected_by = ["c"], at_ms = 0.5})");
  const Call end = rig.of_kind(1, EventKind::received).front();
  EXPECT_FALSE(end.busy);
  EXPECT_TRUE(rig.look(end.now + 1us).busy);
  EXPECT_THAT(end.now - rig.look(end.now + 1us).since, AllOf(Ge(0ns), Le(kJitter)));
}

TEST(Activity, AJammedBusIsBusyAndADeadOrCutOneIsIdle) {
  Rig rig;
  rig.run(R"({kind = "bus_down", bus = "a", stuck = "dominant", at_ms = 10.5, for_ms = 5},
             {kind = "bus_down", bus = "a", stuck = "recessive", at_ms = 20.5, for_ms = 5},
             {kind = "link_down", bus = "a", node = "b", at_ms = 30.5, for_ms = 5})");
  EXPECT_TRUE(rig.look(15400us).busy);
  EXPECT_LT(rig.look(15400us).since, 10501us);
  EXPECT_FALSE(rig.look(16500us).busy);
  for (const Nanos cut : {20500us, 30500us}) {
    EXPECT_FALSE(rig.look(cut + 4900us).busy);
    EXPECT_LT(rig.look(cut + 4900us).since, cut);
  }
}

TEST(Activity, AfterAPauseShowsTheLineAsItIsNow) {
  Rig rig;
  rig.run(R"({kind = "pause", node = "b", at_ms = 10.5, for_ms = 2.56},
             {kind = "pause", node = "b", at_ms = 20.06, for_ms = 2.44})");
  EXPECT_TRUE(rig.look(13060us).busy);
  EXPECT_GT(rig.look(13060us).since, 13ms);
  EXPECT_FALSE(rig.look(22500us).busy);
  EXPECT_GT(rig.look(22500us).since, 22100us);
}

TEST(Jitter, MakesTimersLateAndTimestampsEarlyByUpToItsLimit) {
  Rig rig;
  rig.glance = 37us;
  rig.run();
  for (const std::optional<EventKind> kind : {std::optional<EventKind>(), {EventKind::received}}) {
    std::vector<Nanos> errors;
    for (const Call& call : rig.of_kind(1, kind)) errors.push_back(call.now - call.meant);
    EXPECT_THAT(errors, Each(AllOf(Ge(0ns), Le(kJitter))));
    EXPECT_GT(std::ranges::max(errors) - std::ranges::min(errors), kJitter * 3 / 4);
  }
}

TEST(ReactionSpread, RepliesFillTheRangeAndNoMore) {
  for (const auto& [hardware, spread] :
       {std::pair{"clock_ppm = 0", 0us}, {"clock_ppm = 0, reaction_spread_us = 15", 15us}}) {
    Rig rig;
    rig.run("", hardware);
    const std::vector<Call> causes = rig.of_kind(0, std::nullopt);
    std::vector<Nanos> delays;
    for (const Call& sent : rig.of_kind(0, EventKind::sent))
      delays.push_back(sent.now - can::wire_length(kLong) * 1us - causes.at(delays.size()).now);
    ASSERT_GT(delays.size(), 40U);
    EXPECT_THAT(delays,
                Each(AllOf(Ge(kReaction - spread), Le(kReaction + 1us))));  // it waits for a bit's edge
    EXPECT_GE(std::ranges::max(delays) - std::ranges::min(delays), spread * 3 / 4);
  }
}

TEST(Jitter, KeepsOrderAndIsTheSameHoweverANodeIsWoken) {
  Rig rig;
  rig.act = [](can::Controllers& controllers, std::int64_t /*millisecond*/) {
    controllers.load(0, 0, kLong);
    controllers.load(1, 0, kLong);
  };
  const std::string noise = R"({kind = "noise", bus = "both", frame_error_rate = 0.3, last_bit_share = 0.5})";
  rig.run(noise, "clock_ppm = 100", true);
  const auto eager = rig.calls;
  rig.run(noise, "clock_ppm = 100");
  EXPECT_EQ(rig.calls, eager);
  Nanos last_event{};
  for (const Call& call : rig.calls[1]) {
    ASSERT_GE(call.meant + (call.kind ? 0ns : 1ns), last_event);
    if (call.kind) last_event = call.meant;
  }
}

TEST(BusOff, EmptiesTheMailboxesUnlessTheVehicleSaysOtherwise) {
  Rig rig;
  rig.act = [](can::Controllers& controllers, std::int64_t millisecond) {
    if (millisecond == 1) controllers.load(0, 0, kLong);
  };
  const std::string fault = R"({kind = "bus_off", node = "a", bus = "a", for_ms = 10})";
  rig.run(fault);
  EXPECT_THAT(rig.received(), ElementsAre());
  rig.run(fault, "bus_off_empties_mailboxes = false");
  EXPECT_THAT(rig.received(), ElementsAre(kLong));
  rig.run(fault + R"(, {kind = "pause", node = "a", at_ms = 1.1, for_ms = 20})");
  EXPECT_EQ(rig.of_kind(0, EventKind::flushed).size(), 1U);
}

}  // namespace
}  // namespace kestrel::sim
