// What the checker moves out of memory judges the disks just as it would have.
#include <gtest/gtest.h>

#include <cstdlib>

#include "verify/block_digests.hpp"
#include "verify/young_accepts.hpp"

namespace kestrel::verify {
namespace {

using namespace std::chrono_literals;
using record::Position;

constexpr Position kEnd = 500'000;

record::HistoryEntry entry_at(Position position) { return {std::bit_cast<can::Bytes>(position), 1, 8}; }

BlockDigests all_but(Position missing) {
  BlockDigests digests;
  for (Position position = 0; position < kEnd; ++position) {
    if (position != missing) digests.add(position, entry_at(position));
  }
  return digests;
}

// The log begins within a block.
BlockDigests::Discrepancy changed_in_log(BlockDigests digests, Position wrong) {
  for (Position position = 5000; position < kEnd; ++position)
    digests.compare(position, entry_at(position == wrong ? 0 : position));
  return digests.changed();
}

TEST(ShelvedDigests, FindAChangeInTheBlockWhereTheLogBegins) {
  const BlockDigests digests = all_but(kEnd);
  EXPECT_EQ(changed_in_log(digests, kEnd).count, 0);
  for (const Position wrong : {Position{5000}, Position{200'000}, kEnd - 1}) {
    const auto changed = changed_in_log(digests, wrong);
    EXPECT_EQ(changed.count, 1);
    EXPECT_EQ(changed.first, wrong);
  }
}

TEST(ShelvedDigests, TakeALatePosition) {
  BlockDigests digests = all_but(6000);
  digests.add(6000, entry_at(6000));
  EXPECT_EQ(changed_in_log(digests, kEnd).count, 0);
  EXPECT_EQ(changed_in_log(digests, 6000).first, 6000);
}

TEST(ShelvedDigests, OfACopyOutlastTheFoldingOfTheOriginal) {
  BlockDigests digests = all_but(kEnd);
  const BlockDigests copy = digests;
  digests.fold_before(kEnd, 0);
  for (Position position = kEnd; position < 2 * kEnd; ++position) digests.add(position, entry_at(position));
  EXPECT_EQ(changed_in_log(copy, kEnd).count, 0);
  EXPECT_EQ(changed_in_log(digests, 200'000).first, 200'000);
}

TEST(ShelvedDigests, StayInMemoryWithoutATemporaryFolder) {
  const auto judge = [] {
    ::setenv("TMPDIR", "/dev/null/none", 1);
    const auto changed = changed_in_log(all_but(kEnd), 5000);
    std::_Exit(changed.count == 1 && changed.first == 5000 ? 0 : 1);
  };
  EXPECT_EXIT(judge(), testing::ExitedWithCode(0), "");
}

TEST(YoungAccepts, AreFoundOnEveryPage) {
  YoungAccepts young;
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
