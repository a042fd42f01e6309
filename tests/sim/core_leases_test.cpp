#include "sim/core_leases.hpp"

#include <gtest/gtest.h>

namespace kestrel::sim {
namespace {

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

}  // namespace
}  // namespace kestrel::sim
