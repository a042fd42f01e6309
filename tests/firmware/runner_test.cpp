// The firmware's host, between a scripted application and a stack that only takes notes.
#include "firmware/runner.hpp"

#include <gtest/gtest.h>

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
    Runner(boot, vehicle, *this, arena).run(*this, *this, plan);
  }

  can::Controllers& controllers() override { std::abort(); }
  Input wait(Nanos until) override {
    return {.now = until + lateness, .kind = until == kNever ? Input::Kind::switch_off : Input::Kind::timer};
  }

  void start(Nanos /*now*/) override {}
  void on_event(Nanos /*now*/, const can::Event& /*event*/) override {}
  void on_timer(Nanos /*now*/) override {}
  void on_synced(Nanos /*now*/, bool /*ok*/) override {}
  void submit(Nanos /*now*/, StreamId /*stream*/, node::Serial n, ByteSpan data) override {
    notes += "submit" + std::to_string(n) + "=" + std::to_string(data.back()) + " ";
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
  std::function<void()> begin;
  Nanos lateness{};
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
