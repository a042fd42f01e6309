// What holds of any sound analysis, whatever the protocol's details.
#include <gtest/gtest.h>

#include <cmath>

#include "analysis/analysis.hpp"
#include "analysis/error_rate.hpp"
#include "deploy/deployment.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;

class Monotony : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Vehicles, Monotony, testing::Values("six-nodes", "kestrel-9"));

TEST_P(Monotony, FewerFaultsNeverRaiseABound) {
  Analyzer analyzer(vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/" + GetParam() + ".toml"),
                    deploy::kDefaultProtocol);
  const auto no_higher = [&](const Faults& fewer, const Faults& more) {
    SCOPED_TRACE(describe(analyzer.vehicle(), fewer));
    const Analysis& low = analyzer.under(fewer);
    const Analysis& high = analyzer.under(more);
    EXPECT_LE(low.removal.value().worst, high.removal.value().worst);
    for (std::size_t id = 0; id < low.streams.size(); ++id)
      EXPECT_LE(low.streams[id].worst, high.streams[id].worst);
  };
  for (int k = 0; k <= 1; ++k) {
    for (int f = 0; f <= 1; ++f) {
      const Faults faults{k, f, FaultModel::crashes};
      no_higher(faults, {k + 1, f, FaultModel::crashes});
      no_higher(faults, {k, 1, FaultModel::crashes});
      no_higher(faults, {k, f, FaultModel::all});
      no_higher({k, f, FaultModel::crashes, true}, faults);
      no_higher({k, f, FaultModel::few_crashes}, faults);
    }
  }
}

TEST(ErrorRate, FollowsThePoissonTail) {
  const Excesses rates = excesses({.omissions = 1}, 10ms, 10'000, 1e-4);
  const double one_or_more = 1 - std::exp(-0.01);
  const double two_or_more = one_or_more - 0.01 * std::exp(-0.01);
  EXPECT_NEAR(rates.one_bus, one_or_more, 1e-9);
  EXPECT_NEAR(rates.two_buses, 2 * one_or_more * two_or_more, 1e-12);
  EXPECT_EQ(excesses({}, 10ms, 10'000, 0).one_bus, 0);
}

}  // namespace
}  // namespace kestrel::analysis
