#include "analysis/flows.hpp"

#include <gtest/gtest.h>

#include "vehicle/random.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;

// Whole milliseconds, so that many lengths fall exactly on a release.
TEST(Flows, ReleaseWhatTheirPlainSumDoes) {
  vehicle::Random random(1);
  const auto up_to = [&](int most_ms) { return static_cast<int>(random.next() % most_ms) * Nanos(1ms); };
  Flows flows;
  std::vector<Flow> each;
  double load = 0;
  for (int added = 0; added < 1000; ++added) {
    const Nanos period = 1ms + up_to(added % 10 == 0 ? 10 : 500);
    flows.add(each.emplace_back(flow_of(Work{100us + Nanos{added}, 1e6}, period, up_to(30) - 5ms)));
    load += each.back().load();
    for (int asked = 0; asked < 20; ++asked) {
      const Nanos length = up_to(added + 10) + Nanos{asked % 3 - 1};
      ASSERT_EQ(flows.released(length).mean, released(each, length).mean) << added << ' ' << length.count();
      ASSERT_EQ(flows.released(length).variance, released(each, length).variance);
    }
  }
  EXPECT_NEAR(flows.load(), load, 1e-9);
}

}  // namespace
}  // namespace kestrel::analysis
