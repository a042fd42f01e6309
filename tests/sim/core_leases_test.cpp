#include "sim/core_leases.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class CoreLeases : public testing::Test {
 protected:
  // No machine has these, so every lease begins at the first.
  std::array<SharedCore, 2> cores{{{-10, {}}, {-20, {}}}};
};

TEST_F(CoreLeases, AConfinedVehicleLeavesItsOldCoreFree) {
  CoreLease lease(cores);
  EXPECT_EQ(lease.hold(), -10);
  lease.confine(-20);
  EXPECT_EQ(lease.hold(), -20);
  EXPECT_EQ(cores[0].renewed, 0U);
  EXPECT_NE(cores[1].renewed, 0U);
}

TEST_F(CoreLeases, AHolderThatHasStalledLosesTheCoreAndCannotFreeIt) {
  CoreLease stalled(cores);
  CoreLease next(cores);
  stalled.hold();
  next.confine(-10);
  EXPECT_EQ(next.hold(), -10);
  stalled.release();
  EXPECT_NE(cores[0].renewed, 0U);
  next.release();
  EXPECT_EQ(cores[0].renewed, 0U);
}

// The others are only their places in the queue.
class CoreQueue : public CoreLeases {
 protected:
  void wait(std::size_t place, int home, std::chrono::milliseconds due, Nanos roams_from = {}) {
    queue[place].home = home;
    queue[place].due = due;
    queue[place].roams_from = roams_from;
    queue[place].state = CoreWish::kWaiting;
  }
  [[nodiscard]] std::vector<int> states() const { return {queue[1].state, queue[2].state, queue[3].state}; }

  std::array<CoreWish, 4> queue{};
  CoreLease lease{cores, queue, 0};
};

TEST_F(CoreQueue, TheCoreGoesToTheVehicleThatIsDueFirstAndMayMove) {
  lease.hold();
  wait(1, 0, 500ms);
  wait(2, 1, 100ms);
  wait(3, 1, 0ms, kNever);
  lease.release();
  EXPECT_THAT(states(), ElementsAre(CoreWish::kWaiting, 1, CoreWish::kWaiting));
  EXPECT_NE(cores[0].renewed, 0U);
}

TEST_F(CoreQueue, AVehicleIsNotMovedForALittle) {
  lease.hold();
  wait(1, 1, 99ms);
  wait(2, 0, 100ms);
  lease.release();
  EXPECT_THAT(states(), ElementsAre(CoreWish::kWaiting, 1, 0));
}

TEST_F(CoreQueue, AVehicleThatFallsBehindAloneTriesAnotherCore) {
  EXPECT_EQ(lease.hold(), -10);
  lease.set_lag(200ms);
  EXPECT_EQ(lease.hold(), -20);
  EXPECT_EQ(cores[0].renewed, 0U);
}

TEST_F(CoreQueue, AVehicleStaysWhileAllFallBehind) {
  for (CoreWish& wish : queue) wish.lag = 150ms;
  lease.hold();
  lease.set_lag(200ms);
  EXPECT_EQ(lease.hold(), -10);
}

}  // namespace
}  // namespace kestrel::sim
