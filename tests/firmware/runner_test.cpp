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
    std::vector<std::byte> memory(2048);
    protocol::core::Arena arena(memory);
    const Boot boot{.now = kAhead};
    const std::vector<protocol::core::PackedUse> ids{protocol::core::IdUse{protocol::core::Kind::disk},
                                                     protocol::core::IdUse{protocol::core::Kind::vouch}};
    protocol::core::Plan plan;
    plan.ids = ids;
    plan.timing.frame = 160us;
    Runner(boot, vehicle, *this, arena).run(*this, *this, plan);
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
  void on_timer(Nanos /*now*/) override {}
  void on_synced(Nanos /*now*/, bool /*ok*/) override {}
  void submit(Nanos /*now*/, StreamId /*stream*/, node::Serial n, ByteSpan data) override {
    notes += "submit" + std::to_string(n) + "=" + std::to_string(data.back()) + " ";
  }
  protocol::Sleep act(Nanos now, bool /*callbacks*/) override {
    acted.push_back(now - kAhead);
    return now == kAhead ? first_sleep : protocol::Sleep{{kNever}};
  }
  void leave(Nanos /*now*/) override { notes += "leave "; }
  [[nodiscard]] bool may_leave() const override { return true; }
  void stop(Nanos /*now*/) override {}
  [[nodiscard]] protocol::Status status() const override { return {}; }
  [[nodiscard]] protocol::VehicleTime vehicle_time(Nanos local) const override { return {local - kAhead}; }

  void on_start(node::Host& given) override {
    host = &given;
    begin();
  }
  void on_timer() override { fired.push_back(host->now()); }
  void on_refuse(StreamId /*stream*/, node::Serial n, node::Refusal /*reason*/) override {
    notes += "refuse" + std::to_string(n) + " ";
  }

  node::Host* host = nullptr;
  std::function<void()> begin = [] {};
  Nanos lateness{};
  std::deque<Input> inputs;
  Nanos last{};
  protocol::Sleep first_sleep{{kNever}};
  std::vector<Nanos> acted;
  std::vector<Nanos> fired;
  std::string notes;
};

TEST(Runner, ATimerShowsItsOwnTimeUnlessItIsLate) {
  for (const auto& [lateness, shown] : {std::pair<Nanos, Nanos>{2us, 5ms}, {1ms, 6ms}}) {
    Rig rig;
    rig.lateness = lateness;
    rig.begin = [&] { rig.host->set_timer(5ms); };
    rig.fly();
    EXPECT_EQ(rig.fired, std::vector{shown});
  }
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
