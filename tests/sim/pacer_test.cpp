#include "sim/pacer.hpp"

#include <gtest/gtest.h>

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

TEST(Lags, ThatAreShortAreExactToATenthOfAMillisecond) {
  Lags lags;
  for (int step = 1; step <= 1000; ++step) lags.add(step * 100us - 1ns);
  EXPECT_EQ(lags.percentile(50), 50ms);
  EXPECT_EQ(lags.percentile(99), 99ms);
  EXPECT_EQ(lags.percentile(100), 100ms);
}

TEST(Lags, ThatGrowForADayTakeLittleRoom) {
  Lags lags;
  for (Nanos lag = 100ms; lag <= 24h; lag += 100ms) lags.add(lag);
  EXPECT_LT(lags.bins(), 10'000);
  EXPECT_GE(lags.percentile(50), 12h);
  EXPECT_LE(lags.percentile(50), 12h * 1.002);
  EXPECT_EQ(lags.percentile(100), 24h);
}

}  // namespace
}  // namespace kestrel::sim
