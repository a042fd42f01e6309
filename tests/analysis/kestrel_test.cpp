#include <gtest/gtest.h>

#include "analysis/advice.hpp"
#include "analysis/analysis.hpp"
#include "deploy/deployment.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;

vehicle::Vehicle shipped(const std::string& name) {
  return vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/" + name + ".toml");
}

Analysis proof_of(const vehicle::Vehicle& vehicle) {
  return analyze(vehicle, deploy::kDefaultProtocol, {.proof = true});
}

TEST(Proof, Kestrel9sAttitudeAndRemovalAreProvedThroughTwoOmissionsAndTwoCrashes) {
  const auto vehicle = shipped("kestrel-9");
  EXPECT_EQ(vehicle.proof, (vehicle::Proof{2, 2, FaultModel::few_crashes}));
  EXPECT_LE(worst_of_class(vehicle, proof_of(vehicle), 0), 2ms);
  EXPECT_LE(proof_of(vehicle).removal.value().worst, 20ms);
}

TEST(Proof, AllOfKestrel9IsProvedUnderFewCrashesOrNone) {
  Analyzer analyzer(shipped("kestrel-9"), deploy::kDefaultProtocol);
  EXPECT_TRUE(analyzer.proves({2, 2, FaultModel::few_crashes}));
  EXPECT_TRUE(analyzer.proves({2, 0, FaultModel::crashes}));
}

TEST(Proof, Kestrel9sAttitudeBearsFourOmissions) {
  auto vehicle = shipped("kestrel-9");
  vehicle.bound.omissions = 4;
  vehicle.proof = {4, 2, FaultModel::crashes};
  EXPECT_LE(worst_of_class(vehicle, proof_of(vehicle), 0), 2ms);
}

TEST(Proof, TheTermsAddUpAndAreNeverBelowPlainCan) {
  const auto vehicle = shipped("kestrel-9");
  const Analysis analysis = proof_of(vehicle);
  for (const StreamBound& bound : analysis.streams) EXPECT_EQ(total(bound.terms), bound.worst);
  const Analysis proof = analyze(vehicle, deploy::kDefaultProtocol, {.model = FaultModel::crashes});
  for (const StreamBound& bound : proof.streams)
    EXPECT_EQ(bound.terms.empty() ? kNever : total(bound.terms), bound.worst);
  const Analysis plain = analyze(vehicle, "native", {.proof = true});
  for (int index = 0; index < std::ssize(vehicle.classes); ++index) {
    for (const Analysis* ours : {&analysis, &proof})
      EXPECT_GT(worst_of_class(vehicle, *ours, index), worst_of_class(vehicle, plain, index));
  }
}

TEST(Proof, EachFaultCostsTime) {
  const auto vehicle = shipped("six-nodes");
  Analyzer analyzer(vehicle, deploy::kDefaultProtocol);
  Nanos last{0};
  for (const Faults& faults : {Faults{0, 1, FaultModel::crashes, true}, Faults{0, 1, FaultModel::crashes},
                               Faults{2, 1, FaultModel::crashes}, Faults{2, 1, FaultModel::all}}) {
    const Nanos worst = worst_of_class(vehicle, analyzer.under(faults), 0);
    EXPECT_GT(worst, std::exchange(last, worst));
  }
}

TEST(Proof, TheModelCrashesDoesNotAssumeThatFewMembersFail) {
  EXPECT_TRUE(schedulable(shipped("six-nodes"), proof_of(shipped("six-nodes"))));
  auto vehicle = shipped("kestrel-9");
  vehicle.proof = {2, 2, FaultModel::crashes};
  EXPECT_EQ(worst_of_class(vehicle, proof_of(vehicle), 3), kNever);
}

TEST(Proof, ABareControllerOrTooFewMailboxesHaveNone) {
  auto vehicle = shipped("six-nodes");
  vehicle.hardware.tx_mailboxes = 2;
  EXPECT_TRUE(proof_of(vehicle).obstacle);
  vehicle.hardware = {};
  vehicle.hardware.monitor = false;
  EXPECT_TRUE(proof_of(vehicle).obstacle);
}

TEST(Chain, AnAnswerThatIsReleasedTooSoonWaitsAWholePeriod) {
  auto vehicle = shipped("six-nodes");
  const Nanos in_time = proof_of(vehicle).chains.at(0).worst;
  EXPECT_GT(in_time, 3500us);
  EXPECT_LT(in_time, 5ms);
  vehicle.streams[vehicle.chains[0].streams[1]].offset = 0ms;
  EXPECT_GT(proof_of(vehicle).chains[0].worst, 6ms);
  EXPECT_FALSE(schedulable(vehicle, proof_of(vehicle)));
}

TEST(Chain, ASporadicLinkNeedsATimeToAnswerIn) {
  auto vehicle = shipped("six-nodes");
  const auto alarm = std::ranges::find(vehicle.streams, "thruster.alarm", &vehicle::Stream::name);
  vehicle.chains[0].streams[1] = static_cast<StreamId>(alarm - vehicle.streams.begin());
  EXPECT_EQ(proof_of(vehicle).chains[0].worst, kNever);
  vehicle.chains[0].answer = 1ms;
  EXPECT_LT(proof_of(vehicle).chains[0].worst, 13ms);
  EXPECT_EQ(vehicle::parse_vehicle(vehicle::to_toml(vehicle)).chains, vehicle.chains);
}

TEST(Chain, ItsStreamsMustExistAndDiffer) {
  const std::string text =
      vehicle::to_toml(shipped("six-nodes")) + "[[chain]]\nname = \"x\"\ndeadline_ms = 9\n";
  for (const char* streams :
       {R"(["imu.rates"])", R"(["imu.rates", "none"])", R"(["imu.rates", "imu.rates"])"})
    EXPECT_THROW(vehicle::parse_vehicle(text + "streams = " + streams), vehicle::InputError) << streams;
}

TEST(Advice, NamesTheLongMessageThatHoldsUpItsClass) {
  auto vehicle = shipped("six-nodes");
  vehicle.streams.push_back({.name = "camera.tile",
                             .sender = 5,
                             .class_index = 1,
                             .bytes = 256,
                             .period = 100ms,
                             .offset = {},
                             .min_gap = {}});
  Analyzer analyzer(vehicle, deploy::kDefaultProtocol);
  const Faults faults = faults_of(vehicle, {.proof = true});
  EXPECT_EQ(cause_of(vehicle, analyzer.under(faults)), vehicle.streams.size() - 1);
  EXPECT_EQ(std::ranges::count(remedies(analyzer, faults), "move camera.tile to the class telemetry"), 1);
}

}  // namespace
}  // namespace kestrel::analysis
