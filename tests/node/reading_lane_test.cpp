#include "node/reading_lane.hpp"

#include <gtest/gtest.h>

#include <set>

namespace kestrel::node {
namespace {

using namespace std::chrono_literals;

// What the standby holds beyond the reader's readings, it would take the job for and pass on again.
TEST(ReadingLane, AStandbyThinsEqualFramesAsTheReaderDoes) {
  for (int second = 1; second < 9; ++second) {
    for (int latency = 1; latency < 30; ++latency) {
      const std::set<int> arrivals{0, second, 11, 18, 24};
      std::set<int> deliveries;
      ReadingLane reader;
      ReadingLane standby;
      for (ReadingLane* lane : {&reader, &standby}) lane->set_up({}, 9ms);
      for (int ms = 0; ms < 100; ++ms) {
        const Nanos now = std::chrono::milliseconds(ms);
        if (reader.due() <= now) deliveries.insert(ms + latency), reader.take(now, 0ms, 1s);
        if (deliveries.contains(ms)) standby.on_delivery({1}, now);
        if (!arrivals.contains(ms)) continue;
        for (ReadingLane* lane : {&reader, &standby}) lane->hear({1}, now);
        if (reader.due() <= now) deliveries.insert(ms + latency), reader.take(now, 0ms, 1s);
      }
      EXPECT_EQ(standby.size(), 0) << second << " " << latency;
      EXPECT_EQ(standby.lost.count(), reader.lost.count()) << second << " " << latency;
    }
  }
}

TEST(SegmentReport, TwoSharedReportsTellAnyCountsBelow65536) {
  using vehicle::SegmentReport;
  SegmentReport::Counts owed{0, 1, 255, 256, 65'535, 700};
  for (int report = 0; report < 2; ++report) {
    SegmentReport::from(SegmentReport::sharing(1998, owed).bytes(), 5)
        .for_each_gap([&](std::uint16_t lane, std::uint32_t count) { owed.at(lane - 1998) -= count; });
  }
  EXPECT_EQ(owed, SegmentReport::Counts{});
}

}  // namespace
}  // namespace kestrel::node
