#include <gtest/gtest.h>

#include "sim/in_memory.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::sim {
namespace {

TEST(FailingDisk, OfAComputerThatSendsNothingForgetsItsBacklog) {
  // It lists what it holds when it starts, and whenever it has lost something.
  struct Losses final : record::Observer {
    void on_holding(const record::Holding& holding) override {
      if (holding.kind == record::Holding::Kind::inventory && holding.at > Nanos{0})
        nodes |= only(holding.node);
    }
    NodeSet nodes = 0;
  } losses;
  Job job;
  job.vehicle = vehicle::parse_vehicle(R"(
    name = "quiet"
    bitrate = 1_000_000
    bound = {crashes = 1}
    classes = {control = 10}
    node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
    stream = [{name = "state", sender = "a", class = "control", bytes = 8, period_ms = 4}])");
  job.scenario = vehicle::parse_scenario(R"(
    duration_s = 70
    fault = [{kind = "sync_fail", node = "c", at_ms = 100, for_ms = 60_000}])",
                                         job.vehicle, "the test");
  Extras extras;
  extras.observers = {&losses};
  EXPECT_EQ(run_in_memory(job, extras).violations(), 0);
  EXPECT_EQ(losses.nodes, only(2));
}

}  // namespace
}  // namespace kestrel::sim
