#include "link/exit_classifier.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace kestrel::link {
namespace {

std::vector<record::ProgramFailure> failures_of_a_node_without_a_program(int status, Phase phase = {}) {
  vehicle::Vehicle vehicle;
  vehicle.nodes.push_back({"imu", "sensor", {}});
  ExitClassifier exits(vehicle);
  exits.on_launch(0, 1);
  exits.on_attach(0, 100);
  exits.on_drop(0, Closed());
  Notice ended{Notice::Kind::ended, 0, 1, 100};
  ended.status = status;
  ended.phase = phase;
  exits.on_ended(ended);
  return exits.failures();
}

// As a sanitizer makes it do.
TEST(ExitClassifier, ANodeWithoutAProgramHasFailedIfItExitsWithAnError) {
  const auto failures = failures_of_a_node_without_a_program(W_EXITCODE(1, 0));
  ASSERT_EQ(failures.size(), 1);
  EXPECT_EQ(failures[0].cause, "exit");
}

TEST(ExitClassifier, ButNotIfItIsKilledOrLosesTheBus) {
  EXPECT_TRUE(failures_of_a_node_without_a_program(W_EXITCODE(0, SIGKILL)).empty());
  EXPECT_TRUE(failures_of_a_node_without_a_program(W_EXITCODE(kLostBus, 0), Phase::lost).empty());
}

}  // namespace
}  // namespace kestrel::link
