// What a report's frame makes of its range.
#include "protocol/core/log/report.hpp"

#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

Report heard(const Report& report) {
  const can::Frame frame = report.frame(plan(), plan().id(Kind::ask, 1), 3);
  EXPECT_EQ(plan().use_of(frame).kind, Kind::ask);
  EXPECT_EQ(Ask::read(frame).query, Query::report);
  return Report::read(frame);
}

TEST(Reports, NeverClaimMoreThanIsHeldOrLessThanIsLacked) {
  for (const Position first : {Position{0}, era_base(2) - 5, era_base(900) + 12345}) {
    for (Position length = 1; first + length < kLastPosition; length += length / 7 + 1) {
      const Range range{first, first + length};
      const Range held = heard({range}).range;
      const Range lacked = heard({range, 0b010}).range;
      EXPECT_TRUE(held.first == first && lacked.first == first);
      EXPECT_TRUE(held.end > first && held.end <= range.end && lacked.end >= range.end) << length;
      EXPECT_TRUE(length > 2'000'000 || lacked.end - held.end <= length / 60) << length;
    }
  }
}

TEST(Reports, CrossTheHoleBetweenTwoErasInAFewSteps) {
  for (Position length = 1; length < era_base(3); length += length / 7 + 1) {
    int steps = 0;
    for (Position from = 0; from < length; from = heard({{from, length}}).range.end) ++steps;
    EXPECT_LE(steps, 6) << length;
  }
}

TEST(Reports, NameEverySeatOrWhatWasKept) {
  EXPECT_EQ(heard({{7, 9}, 0x1FF}).without, 0x1FF);
  const Report complaint = heard({{7, 9}, 0b010, 999, true});
  EXPECT_TRUE(complaint.complains);
  EXPECT_EQ(complaint.kept, 999);
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
