// What a report's frame makes of a disk's runs.
#include "protocol/core/copies/report.hpp"

#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

const std::array<Position, 5> kFirsts{0, era_base(2) - 5, era_base(900) + 12345, era_base(70'000),
                                      kLastPosition / 2 + 999};

Report heard(const Report& report) {
  const can::Frame frame = report.frame(plan(), plan().id(Kind::ask, 1), 3);
  EXPECT_EQ(plan().use_of(plan().veiled(frame)).kind, Kind::ask);
  EXPECT_TRUE(plan().is_veiled(plan().veiled(frame)));
  EXPECT_EQ(Ask::read(frame).query, Query::report);
  return Report::read(frame);
}

Position end_heard(Range run, bool holds) {
  const Report report = heard({.from = run.first, .holds = holds, .ends = {run.end}, .runs = 1});
  EXPECT_TRUE(report.from == run.first && report.holds == holds && report.runs == 1);
  return report.ends[0];
}

TEST(Reports, TellOfTheFirstRunAndNeverClaimMoreThanIsHeld) {
  for (const Position first : kFirsts) {
    for (Position length = 1; first + length < kLastPosition; length += length / 7 + 1) {
      const Range run{first, first + length};
      const Position held = end_heard(run, true);
      EXPECT_TRUE(held > first && held <= run.end) << first << " " << length;
      EXPECT_GT(end_heard(run, false), first);
      if (length > 1'000 || spans_eras(run) || first >= era_base(70'000)) continue;
      EXPECT_TRUE(held == run.end && end_heard(run, false) == run.end) << first << " " << length;
    }
  }
}

TEST(Reports, CrossTheHoleBetweenTwoErasInAFewSteps) {
  for (const bool holds : {false, true}) {
    for (Position length = 1; length < era_base(3); length += length / 7 + 1) {
      int steps = 0;
      for (Position from = 0; from < length; from = end_heard({from, length}, holds)) ++steps;
      EXPECT_LE(steps, 6) << length;
    }
  }
}

TEST(Reports, TellSeveralGapsAtOnce) {
  const Report told{.from = 700, .lost = true, .ends = {730, 741, 790, 802, kLastPosition}, .runs = 5};
  const Report report = heard(told);
  EXPECT_TRUE(report.lost && !report.holds && report.runs == told.runs);
  EXPECT_EQ(report.ends, told.ends);
}

struct ReportsAcrossEras : LogBench {
  // Where computer 0 takes a gap from the first era to end.
  Position end_read(Position true_end) {
    const Report told{.from = 90, .ends = {true_end}, .runs = 1};
    return Report::read(told.frame(plan(), plan().id(Kind::ask, 1), 3), *node(0).store).ends[0];
  }
};

TEST_F(ReportsAcrossEras, TellWhereAGapEndsToADiskThatHoldsThatEra) {
  const Position first = era_base(2) + 123'456'789;
  EXPECT_EQ(end_read(first), era_base(2));
  begin_era(kComputers, first - era_base(2));
  for (int i = 0; i < 300; ++i) order(kSample);
  for (const Position true_end : {first - 50, first, first + 1, end, end + 50})
    EXPECT_EQ(end_read(true_end), true_end);
}

TEST_F(ReportsAcrossEras, TakeInAWholeEraThatIsTooLongForTheirDigits) {
  begin_era();
  end += 5'000'000;
  const Position last = order(kSample);
  EXPECT_EQ(end_read(last), era_base(3));
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
