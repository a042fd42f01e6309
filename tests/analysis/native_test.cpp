#include "analysis/native.hpp"

#include <gmock/gmock.h>

#include "analysis/advice.hpp"
#include "analysis/margins.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

struct Message {
  int bytes;
  Nanos period;
  Nanos deadline;
};

// Each message in a class of its own, without faults.
vehicle::Vehicle message_set(int bitrate, const std::vector<Message>& messages) {
  vehicle::Vehicle set;
  set.bitrate = bitrate;
  set.bound.omissions = set.bound.crashes = 0;
  for (const Message& message : messages) {
    vehicle::Stream& stream = set.streams.emplace_back();
    stream.class_index = static_cast<int>(set.classes.size());
    stream.bytes = message.bytes;
    stream.period = message.period;
    set.classes.push_back({"class", message.deadline});
  }
  return set;
}

std::vector<std::int64_t> bounds_us(const vehicle::Vehicle& set) {
  std::vector<std::int64_t> bounds;
  for (const StreamBound& bound : analyze_native(set, set.bound.omissions).streams)
    bounds.push_back(bound.worst / 1us);
  return bounds;
}

vehicle::Vehicle three_messages() {
  return message_set(125'000, {{7, 2500us, 2500us}, {7, 3500us, 3250us}, {7, 3500us, 3250us}});
}

TEST(Native, TheSecondInstanceOfTheThirdMessageMissesItsDeadline) {
  const auto set = three_messages();
  EXPECT_THAT(bounds_us(set), ElementsAre(2000, 3000, 3500));
  EXPECT_THAT(misses(set, analyze_native(set, set.bound.omissions)), ElementsAre(2));
}

// Its inputs, and those of three_messages(), are recalled, and have not been checked against the papers.
TEST(Native, ReproducesTheSaeBenchmark) {
  std::vector<Message> messages{{1, 1s, 5ms}};
  for (const int bytes : {2, 1, 2, 1, 2}) messages.push_back({bytes, 5ms, 5ms});
  for (const int bytes : {6, 1, 2, 2}) messages.push_back({bytes, 10ms, 10ms});
  for (const int bytes : {1, 4, 1, 1}) messages.push_back({bytes, 100ms, 100ms});
  for (const int bytes : {3, 1, 1}) messages.push_back({bytes, 1s, 1s});
  const auto set = message_set(125'000, messages);
  EXPECT_THAT(bounds_us(set), ElementsAre(1440, 2040, 2560, 3160, 3680, 4280, 5040, 8400, 9000, 9600, 10120,
                                          19120, 19640, 20160, 29000, 29520, 29520));
  EXPECT_NEAR(analyze_native(set, set.bound.omissions).load, 0.857, 0.001);
}

TEST(Native, EachOmissionCostsAFrameAndAnErrorFrame) {
  auto set = message_set(1'000'000, {{8, 10ms, 500us}});
  set.bound.omissions = 2;
  EXPECT_THAT(bounds_us(set), ElementsAre(17 + 135 + 2 * 166));
  Analyzer analyzer(set, "native");
  EXPECT_THAT(sustainable_omissions(analyzer, faults_of(set)), ElementsAre(ElementsAre(2)));
}

TEST(Native, OffsetsKeepStreamsApartUntilJitterJoinsThem) {
  auto set = message_set(125'000, {{7, 10ms, 5ms}, {7, 10ms, 5ms}});
  EXPECT_EQ(bounds_us(set)[1], 2000);
  set.streams[0].offset = 0ms;
  set.streams[1].offset = 5ms;
  EXPECT_EQ(bounds_us(set)[1], 1000);
  set.streams[0].jitter = 4500us;
  EXPECT_EQ(bounds_us(set)[1], 1500);
}

TEST(Native, BurstsAndMinimumGapsCount) {
  auto set = message_set(125'000, {{7, 100ms, 5ms}, {7, 100ms, 50ms}});
  set.streams[1].burst = 3;
  EXPECT_EQ(bounds_us(set)[1], 4000);
  set.streams[0].min_gap = 2ms;
  EXPECT_EQ(bounds_us(set)[1], 6000);
}

TEST(Native, AFullBusHasNoBoundAndTheAdviceSaysWhatWouldHelp) {
  const auto set = message_set(125'000, {{7, 2ms, 2ms}, {7, 1900us, 20ms}});
  Analyzer analyzer(set, "native");
  const Analysis& analysis = analyzer.under(faults_of(set));
  EXPECT_EQ(analysis.streams[1].worst, kNever);
  EXPECT_THAT(remedies(analyzer, analysis.faults), Contains(HasSubstr("bitrate")));
  EXPECT_THAT(remedies(analyzer, analysis.faults), Contains(HasSubstr("at 97% of their rates")));
}

}  // namespace
}  // namespace kestrel::analysis
