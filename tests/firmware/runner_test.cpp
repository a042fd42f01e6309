// The firmware's host, between a scripted application and a stack that only takes notes.
#include "firmware/runner.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

namespace kestrel::firmware {
namespace {

using namespace std::chrono_literals;

struct Rig final : Board, protocol::Stack, node::Application {
  static constexpr Nanos kAhead = 7ms;  // the board's clock, of vehicle time

  void fly() {
    vehicle::Vehicle vehicle;
    vehicle.streams.push_back({.name = "table", .bytes = 254, .offset = {}, .min_gap = {}});
    add_to(vehicle);
    std::vector<std::byte> memory(2048);
    protocol::core::Arena arena(memory);
    const Boot boot{.now = kAhead};
    const std::vector<protocol::core::PackedUse> uses{protocol::core::IdUse{protocol::core::Kind::disk},
                                                      protocol::core::IdUse{protocol::core::Kind::vouch}};
    protocol::core::Plan plan;
    plan.ids = 2;
    plan.use_changes = {0b10};
    plan.uses = uses;
    plan.timing.frame = 160us;
    Runner runner(boot, vehicle, *this, arena);
    listener = &runner;
    runner.run(*this, *this, plan);
    listener = nullptr;
  }

  can::Controllers& controllers() override { std::abort(); }
  Input wait(Nanos until) override {
    if (!inputs.empty() && (until == kLongAgo ? inputs.front().now == last : inputs.front().now <= until)) {
      const Input input = inputs.front();
      inputs.pop_front();
      last = input.now;
      return input;
    }
    if (until == kLongAgo) return {last};
    return {.now = until + lateness, .kind = until == kNever ? Input::Kind::switch_off : Input::Kind::timer};
  }

  void start(Nanos /*now*/) override {}
  void on_event(Nanos /*now*/, const can::Event& /*event*/) override {}
  void on_timer(Nanos /*now*/) override {
    next_timer_ = kNever;
    on_stack_timer();
  }
  void learn_the_time() {
    has_time = true;
    ++clock_changes_;
  }
  void wake_at(Nanos time) { next_timer_ = kAhead + time; }
  void on_synced(Nanos /*now*/, bool /*ok*/) override {}
  void submit(Nanos /*now*/, StreamId /*stream*/, node::Serial n, ByteSpan data) override {
    notes += "submit" + std::to_string(n) + "=" + std::to_string(data.back()) + " ";
    on_submit();
  }
  protocol::Sleep act(Nanos now, bool /*callbacks*/) override {
    acted.push_back(now - kAhead);
    return now == kAhead ? first_sleep : protocol::Sleep{{kNever}};
  }
  void leave(Nanos /*now*/) override { notes += "leave "; }
  [[nodiscard]] bool may_leave() const override { return true; }
  void wind_down(Nanos /*now*/) override { notes += settled ? "" : "wind_down "; }
  void stop(Nanos now) override { stopped_at = now - kAhead; }
  [[nodiscard]] protocol::Status status() const override { return {.settled = settled}; }
  [[nodiscard]] protocol::VehicleTime vehicle_time(Nanos local) const override {
    return {has_time ? local - kAhead : kLongAgo};
  }

  void on_start(node::Host& given) override {
    host = &given;
    begin();
  }
  void on_timer() override {
    fired.push_back(host->now());
    on_fired();
  }
  void on_no_time() override {
    notes += "no_time ";
    on_fired();
  }
  void on_refuse(StreamId /*stream*/, node::Serial n, node::Refusal /*reason*/) override {
    notes += "refuse" + std::to_string(n) + " ";
    on_refusal();
  }

  void on_excluded() override { host->submit(0, std::vector<std::uint8_t>(254)); }
  void on_left() override { notes += "left "; }
  void on_deliver(node::Position position, const node::Entry& /*message*/) override {
    notes += "deliver" + std::to_string(position) + " ";
  }
  void on_command(StreamId /*stream*/, node::Position position, node::Fate fate) override {
    notes +=
        std::string(vehicle::kFateNames.at(static_cast<std::size_t>(fate))) + std::to_string(position) + " ";
  }
  void on_gap(StreamId stream, std::uint32_t count) override {
    notes += "gap" + std::to_string(stream) + "=" + std::to_string(count) + " ";
  }

  node::Host* host = nullptr;
  protocol::Listener* listener = nullptr;
  std::function<void(vehicle::Vehicle&)> add_to = [](vehicle::Vehicle& /*vehicle*/) {};
  std::function<void()> begin = [] {};
  std::function<void()> on_stack_timer = [] {};
  std::function<void()> on_fired = [] {};
  std::function<void()> on_submit = [] {};
  std::function<void()> on_refusal = [] {};
  bool settled = true;
  bool has_time = true;
  Nanos stopped_at{};
  Nanos lateness{};
  std::deque<Input> inputs;
  Nanos last{};
  protocol::Sleep first_sleep{{kNever}};
  std::vector<Nanos> acted;
  std::vector<Nanos> fired;
  std::string notes;
};

TEST(Runner, TheGatewaysReportsBecomeFatesAndGaps) {
  using Report = vehicle::SegmentReport;
  constexpr StreamId kCommand = 1;
  constexpr StreamId kReading = 2;
  constexpr StreamId kReport = 3;
  Rig rig;
  rig.add_to = [](vehicle::Vehicle& vehicle) {
    vehicle.classes = {{"control", 10ms}};
    for (const NodeId sender : {0, 1, 1})
      vehicle.streams.push_back(
          {.name = {}, .sender = sender, .bytes = 8, .period = 50ms, .offset = {}, .min_gap = {}});
    vehicle.streams[kReport].is_report = true;
    vehicle.segments = {{.name = "wheels",
                         .gateways = {1},
                         .mappings = {{.stream = kCommand, .command = true}, {.stream = kReading}},
                         .reports = kReport}};
  };
  rig.begin = [&] { rig.wake_at(1ms); };
  rig.on_stack_timer = [&] {
    const auto entries = std::to_array<protocol::Entry>(
        {protocol::Entry::view(0b11),
         {{}, kCommand, 8},
         {{}, kCommand, 8},
         {Report{.kind = Report::Kind::written, .through = 1}.bytes(), kReport, 8},
         {Report{.kind = Report::Kind::gap, .lane = 1, .count = 7}.bytes(), kReport, 8},
         protocol::Entry::view(0b01),
         {{}, kCommand, 8}});
    rig.listener->on_deliver(0, entries);
  };
  rig.fly();
  EXPECT_EQ(rig.notes, "deliver1 deliver2 written1 gap2=7 uncertain2 deliver6 dropped6 ");
}

TEST(Runner, ATimerShowsItsOwnTimeUnlessItIsLate) {
  for (const auto& [lateness, shown] : {std::pair<Nanos, Nanos>{2us, 5ms}, {1ms, 6ms}}) {
    Rig rig;
    rig.lateness = lateness;
    rig.begin = [&] { rig.host->set_timer(5ms); };
    rig.fly();
    EXPECT_EQ(rig.fired, std::vector{shown});
  }
}

const std::vector<std::uint8_t> kTable(254);

TEST(Runner, ATimerThatACallbackMovesAsItComesDueFiresAtItsNewTime) {
  Rig rig;
  rig.begin = [&] {
    rig.host->set_timer(5ms);
    rig.wake_at(5ms);
  };
  rig.on_stack_timer = [&] { rig.host->submit(0, kTable); };
  rig.on_submit = [&] { rig.host->set_timer(500ms); };
  rig.fly();
  EXPECT_EQ(rig.fired, std::vector<Nanos>{500ms});
}

TEST(Runner, WithoutVehicleTimeTheBoardsClockSaysSo) {
  for (const auto& [asked, fired] : {std::pair<Nanos, Nanos>{5ms, 100ms}, {300ms, 300ms}}) {
    Rig rig;
    rig.has_time = false;
    rig.begin = [&] { rig.host->set_timer(asked); };
    rig.fly();
    EXPECT_TRUE(rig.fired.empty());
    EXPECT_EQ(rig.notes, "no_time ");
    EXPECT_EQ(rig.acted.at(1), fired);
  }
}

TEST(Runner, WithoutVehicleTimeATimerForTimeZeroCanBeSetAgain) {
  Rig rig;
  rig.has_time = false;
  int set = 0;
  rig.begin = rig.on_fired = [&] {
    if (set++ < 3) rig.host->set_timer(0ms);
  };
  rig.fly();
  rig.acted.resize(4);
  EXPECT_EQ(rig.acted, (std::vector<Nanos>{0ms, 100ms, 100'100us, 100'200us}));
}

TEST(Runner, ATimerWaitsForVehicleTime) {
  for (const auto& [learnt, fired] : {std::pair<Nanos, Nanos>{50ms, 200ms}, {300ms, 300ms}}) {
    Rig rig;
    rig.has_time = false;
    rig.begin = [&] {
      rig.host->set_timer(200ms);
      rig.wake_at(learnt);
    };
    rig.on_stack_timer = [&] { rig.learn_the_time(); };
    rig.fly();
    EXPECT_EQ(rig.fired, std::vector{fired});
    EXPECT_EQ(rig.notes, learnt > 200ms ? "no_time " : "");
  }
}

TEST(Runner, SwitchingOffWaitsForTheOutcomesForASecondAtMost) {
  for (const auto& [outcome_at, stopped_at] : {std::pair<Nanos, Nanos>{9ms, 9ms}, {5s, 1003ms}}) {
    Rig rig;
    rig.settled = false;
    rig.begin = [&] { rig.wake_at(outcome_at); };
    rig.on_stack_timer = [&] { rig.settled = true; };
    rig.inputs = {{.now = Rig::kAhead + 3ms, .kind = Input::Kind::switch_off}};
    rig.fly();
    EXPECT_EQ(rig.notes, "wind_down ");
    EXPECT_EQ(rig.stopped_at, stopped_at);
  }
}

TEST(Runner, WhatALeaverSubmitsAsItIsExcludedIsAnsweredBeforeItHasLeft) {
  Rig rig;
  rig.begin = [&] { rig.wake_at(5ms); };
  rig.on_stack_timer = [&] {
    rig.listener->on_excluded();
    rig.listener->on_left();
  };
  rig.fly();
  EXPECT_EQ(rig.notes, "submit0=0 left ");
}

TEST(Runner, ARetryFindsRoomOnceTheQueueHasDrained) {
  Rig rig;
  rig.begin = [&] {
    for (int n = 0; n < 5; ++n) rig.host->submit(0, kTable);
  };
  rig.on_refusal = [&] { rig.host->submit(0, kTable); };
  rig.fly();
  EXPECT_EQ(rig.notes, "submit0=0 submit1=0 submit2=0 submit3=0 refuse4 submit5=0 ");
}

TEST(Runner, SubmittingWithoutEndTraps) {
  Rig rig;
  rig.begin = rig.on_submit = [&] { rig.host->submit(0, kTable); };
  rig.on_refusal = rig.begin;
  EXPECT_DEATH(rig.fly(), "");
}

Input frame(Nanos at, std::uint32_t id, Nanos stalled_until = {}) {
  return {Rig::kAhead + std::max(at, stalled_until),
          {.at = Rig::kAhead + at, .frame = {.id = id}},
          Input::Kind::event};
}

TEST(Runner, TheStackActsOnlyWhenItsSleepEnds) {
  using protocol::core::Topic;
  const protocol::Wake two_vouches{Rig::kAhead + 9ms, bit(Topic::vouch), 2, 3ms};
  const std::vector<std::pair<std::deque<Input>, Nanos>> cases{
      {{frame(1ms, 0), frame(2ms, 1), frame(3ms, 0), frame(4ms, 1), frame(6ms, 1)}, 4ms},
      {{frame(1ms, 0), frame(2ms, 1)}, 5ms},
      {{frame(1ms, 0)}, 9ms}};
  for (const auto& [inputs, woken] : cases) {
    Rig rig;
    rig.first_sleep = {two_vouches};
    rig.inputs = inputs;
    rig.fly();
    EXPECT_EQ(rig.acted, (std::vector{0ns, woken}));
  }
}

TEST(Runner, AfterAStallTheStackActsOnceOnAllThatWasQueued) {
  Rig rig;
  rig.first_sleep = {};
  rig.inputs = {frame(1ms, 0, 8ms), frame(2ms, 1, 8ms), frame(3ms, 1, 8ms)};
  rig.fly();
  EXPECT_EQ(rig.acted, (std::vector<Nanos>{0ms, 8ms}));
  EXPECT_TRUE(rig.inputs.empty());
}

TEST(Runner, CallsTakeEffectInOrderAndWhatFindsNoRoomIsRefused) {
  Rig rig;
  rig.begin = [&] {
    for (std::uint8_t n = 0; n < 6; ++n) {
      EXPECT_EQ(rig.host->submit(0, std::vector<std::uint8_t>(254, n)), n);
      if (n == 1) rig.host->leave();
    }
    EXPECT_EQ(rig.notes, "");
  };
  rig.fly();
  EXPECT_EQ(rig.notes, "submit0=0 submit1=1 leave submit2=2 submit3=3 refuse4 refuse5 ");
}

}  // namespace
}  // namespace kestrel::firmware
