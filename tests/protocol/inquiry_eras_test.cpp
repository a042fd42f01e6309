// Where an era that has ended begins and ends, for a sender that still waits.
#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

struct EraLimits : LogBench {};

TEST_F(EraLimits, AcceptsNothingBeyondAHoleThatItBeginsWith) {
  send(0, 0b001);
  lose_log();
  begin_era(0);
  send(1);
  lose_log();
  begin_era();
  copy({0, era_base(2)}, kComputers);
  run(2s);
  EXPECT_EQ(outcome(0), Outcome::accepted);
  EXPECT_EQ(outcome(1), Outcome::unknown);
}

TEST_F(EraLimits, AcceptsNothingBeyondAHoleBeforeItOutgrewItsPositions) {
  for (const int entries : {0, 1, 5}) {
    begin_era(kComputers, era_base(2) - 2 - entries);
    order(kMode, 0);
    for (int i = 0; i < entries; ++i) order(kMode);
    send(entries);
    lose_log();
    begin_era();
    run(2s);
    EXPECT_EQ(outcome(entries), Outcome::unknown);
  }
}

TEST_F(EraLimits, AcceptsOnBothSidesOfWhereItOutgrewItsPositions) {
  begin_era(kComputers, era_base(2) - 3);
  for (Serial serial = 0; serial < 4; ++serial) send(serial);
  lose_log();
  begin_era();
  run(2s);
  for (Serial serial = 0; serial < 4; ++serial) EXPECT_EQ(outcome(serial), Outcome::accepted);
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
