// A vehicle's only computer, on a stock adapter whose driver does not report that a frame went
// unacknowledged. No vehicle file can ask for such an adapter.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "deploy/core_layout.hpp"
#include "deploy/deployment.hpp"
#include "protocol/core/computer.hpp"
#include "protocol/core/on_stock_adapter.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
namespace core = protocol::core;

class BehindMuteAdapter final : public core::OnStockAdapter<core::Computer> {
 public:
  using OnStockAdapter::OnStockAdapter;

  void on_event(Nanos now, const can::Event& event) override {
    if (event.kind != can::EventKind::send_failed || !event.unacknowledged)
      OnStockAdapter::on_event(now, event);
  }
};

class MuteAdapters final : public deploy::Deployment {
 public:
  explicit MuteAdapters(const vehicle::Vehicle& vehicle)
      : layout_(vehicle), usual_(deploy::deploy(vehicle, deploy::kDefaultProtocol)) {}

  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    if (ports.store == nullptr) return usual_->make_stack(node, ports);
    const std::size_t need = Hosted(layout_.plan(), node, ports, 0).arena.used();
    const auto hosted = std::make_shared<Hosted>(layout_.plan(), node, ports, need);
    return {hosted, &hosted->stack};
  }
  [[nodiscard]] deploy::FrameLabel label(const can::Frame& frame) const override {
    return usual_->label(frame);
  }
  [[nodiscard]] bool joins_buses() const override { return usual_->joins_buses(); }
  [[nodiscard]] int topic(const can::Frame& frame) const override { return usual_->topic(frame); }

 private:
  struct Hosted {
    Hosted(const core::Plan& plan, NodeId node, protocol::Ports ports, std::size_t bytes)
        : memory(bytes), arena(memory), stack(plan, node, ports, arena) {}

    std::vector<std::byte> memory;
    core::Arena arena;
    BehindMuteAdapter stack;
  };

  deploy::CoreLayout layout_;
  std::unique_ptr<Deployment> usual_;
};

// A known failure. Only a failed attempt tells the computer that it is alone.
TEST(MuteAdapter, ALoneComputerStillStandsStillOnceItsLastPeerHasDied) {
  sim::Job job;
  job.vehicle = vehicle::parse_vehicle(R"(
    bound = {crashes = 0}
    hardware = {adapter = "stock", reaction_us = 1000}
    classes = {slow = 200}
    node = [{name = "fc", role = "computer"}, {name = "imu"}]
    stream = [{name = "command", sender = "fc", class = "slow", bytes = 8, period_ms = 30}])");
  const MuteAdapters mute(job.vehicle);
  sim::Extras extras;
  extras.deployment = &mute;
  job.scenario = vehicle::parse_scenario("duration_s = 0.6", job.vehicle);
  ASSERT_FALSE(sim::run_in_memory(job, extras).failed()) << "while the peer lives";

  job.scenario =
      vehicle::parse_scenario("duration_s = 0.6\nfault = [{kind = 'crash', node = 'imu'}]", job.vehicle);
  int stood_still = 0;
  for (Nanos at = 200ms; at < 230ms; at += 7ms) {
    job.scenario.faults.front().at = at;
    const verify::Tally told = sim::run_in_memory(job).tally;
    ASSERT_EQ(told.views, 2) << "with an adapter that reports";
    const verify::Verdict untold = sim::run_in_memory(job, extras);
    EXPECT_EQ(untold[verify::Promise::agreement].breaches + untold[verify::Promise::durability].breaches, 0);
    stood_still += untold.tally.views < told.views || untold.tally.accepted < told.accepted ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stood_still, 0), "stood_still");
}

}  // namespace
}  // namespace kestrel::campaign
