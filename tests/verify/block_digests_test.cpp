// What the checker folds into sums judges the disks just as it would have.
#include <gtest/gtest.h>

#include "record/state.hpp"
#include "verify/block_digests.hpp"
#include "verify/young_accepts.hpp"

namespace kestrel::verify {
namespace {

using namespace std::chrono_literals;
using record::Position;

constexpr Position kEnd = 500'000;

record::HistoryEntry entry_at(Position position) { return {std::bit_cast<can::Bytes>(position), 1, 8}; }

void add(BlockDigests& digests, Position first, Position end, Position missing = ~Position{0}) {
  for (Position position = first; position < end; ++position) {
    digests.fold_before(position);
    if (position != missing) digests.add(position, entry_at(position));
  }
}

// The log begins within a span, as one of 0.5.0 may.
BlockDigests all_but(Position missing) {
  BlockDigests digests(4096, 5000);
  add(digests, 0, kEnd, missing);
  return digests;
}

BlockDigests compared(BlockDigests digests, Position wrong, Position first = 5000, Position end = kEnd) {
  for (Position position = first; position < end; ++position)
    digests.compare(position, entry_at(position == wrong ? 0 : position));
  return digests;
}

// The spans have widened since, and blocks have been folded.
TEST(BlockDigests, GoOnFromWhatAnEarlierVerdictHasCompared) {
  constexpr Position kLater = 6 * kEnd;
  for (const Position cut : {Position{0}, Position{4096}, kEnd / 2 + 7, kEnd - 1000, kEnd - 3}) {
    BlockDigests digests;
    add(digests, 0, kEnd);
    const Summed summed = compared(digests, kLater, 0, cut).compared();
    const Position era = Position{1} << 30;
    add(digests, era, era + kLater);
    digests.skip_to(cut, summed);
    for (const Position wrong : {cut + 1, era + 5, kLater}) {
      const BlockDigests found = compared(compared(digests, wrong, cut), wrong, era, era + kLater);
      EXPECT_EQ(found.missing(0).count + found.uncompared(), 0) << cut;
      EXPECT_EQ(found.changed().first, wrong == kLater ? 0 : wrong) << cut;
    }
  }
}

TEST(BlockDigests, FindAChangeInTheSpanWhereTheLogBegins) {
  const BlockDigests digests = all_but(kEnd);
  EXPECT_EQ(compared(digests, kEnd).changed().count, 0);
  for (const Position wrong : {Position{5000}, Position{200'000}, kEnd - 1}) {
    const auto changed = compared(digests, wrong).changed();
    EXPECT_EQ(changed.count, 1);
    EXPECT_EQ(changed.first, wrong);
  }
  EXPECT_EQ(compared(digests, 8192, 8192).changed().first, 8192);
}

TEST(BlockDigests, SayWhatTheyCouldNotCompare) {
  EXPECT_EQ(compared(all_but(kEnd), kEnd).uncompared(), 0);
  EXPECT_EQ(compared(all_but(kEnd), kEnd, 8000).uncompared(), 192);
}

record::EntrySum sum_of(Position first, Position end, Position wrong = kEnd) {
  record::EntrySum sum;
  for (Position position = first; position < end; ++position)
    sum.add(position, entry_at(position == wrong ? 0 : position).hash_at(position));
  return sum;
}

TEST(BlockDigests, CompareASumOfWholeSpansOrOfTheNewestPositions) {
  const BlockDigests digests = all_but(kEnd);
  for (const auto& [first, end] :
       {std::pair<Position, Position>{8192, 16'384}, {5000, 8192}, {0, kEnd - 7}, {kEnd - 99, kEnd - 3}}) {
    EXPECT_EQ(digests.compare(first, end, sum_of(first, end)).value().count, 0);
    EXPECT_EQ(digests.compare(first, end, sum_of(first, end, first + 9)).value().first, first + 9);
  }
  EXPECT_FALSE(digests.compare(8192, 9000, sum_of(8192, 9000)));
  EXPECT_FALSE(digests.compare(kEnd - 8, kEnd + 8, sum_of(kEnd - 8, kEnd + 8)));
}

TEST(BlockDigests, ForgetOnlyTheWholeSpansOfARange) {
  BlockDigests digests = all_but(kEnd);
  digests.forget(9000, 21'000);
  for (const Position first : {8192, 12'288, 16'384, 20'480}) {
    const auto changed = digests.compare(first, first + 4096, sum_of(first, first + 4096));
    EXPECT_EQ(changed && changed->count == 0, first == 8192 || first == 20'480);
    EXPECT_EQ(digests.holds(first + 4095), changed.has_value());
  }
}

TEST(BlockDigests, TakeALatePosition) {
  BlockDigests digests = all_but(6000);
  digests.add(6000, entry_at(6000));
  EXPECT_EQ(compared(digests, kEnd).changed().count, 0);
  EXPECT_EQ(compared(digests, 6000).changed().first, 6000);
  EXPECT_EQ(compared(digests, 6001).changed().first, 6001);
}

TEST(BlockDigests, ForgetOnlyWhatTheDisksHaveDropped) {
  BlockDigests digests = all_but(kEnd);
  digests.forget(0, 409'600);
  EXPECT_FALSE(digests.holds(409'599));
  EXPECT_EQ(compared(digests, 409'600, 409'600).changed().first, 409'600);
  EXPECT_EQ(compared(digests, kEnd, 409'601).missing(0).count, 1);
}

TEST(BlockDigests, OfAWholeLogStaySmallAndStillLocateAChange) {
  constexpr Position kLong = 9'000'000;
  BlockDigests digests;
  add(digests, 0, kLong);
  const std::vector<std::uint8_t> saved = record::save_state(digests);
  EXPECT_LT(saved.size(), 60'000);
  BlockDigests loaded;
  record::load_state(saved, loaded);
  const auto changed = compared(loaded, 1'234'567, 0, kLong).changed();
  EXPECT_EQ(changed.first, 1'234'567);
  EXPECT_TRUE(changed.exact);
}

TEST(YoungAccepts, AreFoundWhileTheyAreRetained) {
  YoungAccepts young(40s);
  for (Position position = 0; position < 100'000; ++position) {
    const Nanos now = static_cast<int>(position) * 5ms;
    young.add(now, position);
    young.forget_before(now - 100s);
    const Position oldest = std::max<Position>(position, 20'000) - 20'000;
    ASSERT_EQ(young.first_from(kLongAgo), oldest + oldest % 2);
  }
  EXPECT_EQ(young.first_from(450s), 90'000);
  EXPECT_EQ(young.first_from(500s), std::nullopt);
  young.forget_before(500s);
  young.add(1s, 7);
  EXPECT_EQ(young.first_from(kLongAgo), 7);
}

}  // namespace
}  // namespace kestrel::verify
