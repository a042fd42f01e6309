#include "analysis/kestrel.hpp"

#include <gmock/gmock.h>

#include "analysis/margins.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;

vehicle::Vehicle kestrel_9(int omissions, int crashes) {
  vehicle::Vehicle vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml");
  vehicle.bound.omissions = omissions;
  vehicle.bound.crashes = crashes;
  return vehicle;
}

Nanos attitude_bound(const vehicle::Vehicle& vehicle) {
  return worst_of_class(vehicle, analyze_kestrel(vehicle), 0);
}

TEST(Kestrel, DISABLED_ProvesEveryClassOfKestrel9WithoutFaults) {
  const auto vehicle = kestrel_9(0, 0);
  EXPECT_TRUE(schedulable(vehicle, analyze_kestrel(vehicle)));
  EXPECT_LE(attitude_bound(vehicle), 1ms);
}

TEST(Kestrel, EveryFaultAndEverySlowerPartRaisesTheBound) {
  const auto vehicle = kestrel_9(1, 1);
  EXPECT_GT(attitude_bound(kestrel_9(2, 1)), attitude_bound(vehicle));
  EXPECT_GT(attitude_bound(kestrel_9(1, 2)), attitude_bound(vehicle));
  auto sluggish = vehicle;
  sluggish.hardware.reaction *= 2;
  EXPECT_GT(attitude_bound(sluggish), attitude_bound(vehicle));
  auto unphased = vehicle;
  for (vehicle::Stream& stream : unphased.streams) stream.offset.reset();
  EXPECT_GT(attitude_bound(unphased), attitude_bound(vehicle));
}

TEST(Kestrel, TermsAddUpToTheBound) {
  for (const StreamBound& bound : analyze_kestrel(kestrel_9(1, 0)).streams) {
    EXPECT_EQ(bound.terms.empty() ? kNever : total(bound.terms), bound.worst);
  }
}

TEST(Kestrel, DISABLED_AnOverfullBusLeavesOnlyTheMoreUrgentClassesBounded) {
  auto vehicle = kestrel_9(0, 0);
  for (vehicle::Stream& stream : vehicle.streams) stream.burst *= stream.class_index == 3 ? 2 : 1;
  const Analysis analysis = analyze_kestrel(vehicle);
  EXPECT_LT(worst_of_class(vehicle, analysis, 2), 50ms);
  EXPECT_EQ(worst_of_class(vehicle, analysis, 3), kNever);
  EXPECT_THAT(advice(vehicle, "kestrel", analysis),
              testing::Contains(testing::HasSubstr("% of their rates")));
}

}  // namespace
}  // namespace kestrel::analysis
