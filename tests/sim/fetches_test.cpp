// What applications fetch, from the node's report to the verdict.
#include "../verify/story.hpp"
#include "node/fetch_report.hpp"

namespace kestrel::verify {
namespace {

// After the longer time, the checker has only one sum for the first 4,096 positions.
class Fetches : public StoryTest, public testing::WithParamInterface<int> {
 protected:
  Fetches() { traffic(std::chrono::seconds(GetParam())); }

  // Gives the sun sensor those entries of the log.
  void give(Position first, Position end, std::optional<Position> wrong = {}) {
    for (Position position = first; position < end; ++position) {
      const HistoryEntry& logged = log.at(position);
      disk::Entry entry;
      entry.data = logged.data;
      entry.stream = logged.stream;
      entry.size = logged.size;
      entry.data[0] ^= position == wrong ? 1 : 0;
      report_.on_fetched(now, position, entry);
    }
  }

  node::FetchReport report_{[this](record::Holding holding) {
    holding.at = now - 1ms;
    holding.node = kSun;
    holdings.push_back(holding);
  }};
};

TEST_P(Fetches, PassIfTheyGiveTheLog) {
  give(3, 90);
  report_.on_done({3, 90});
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().fetched_uncompared, 0);
}

TEST_P(Fetches, FailWithAnyWrongEntry) {
  for (const Position wrong : {3, 40, 89}) {
    holdings.clear();
    give(3, 90, wrong);
    report_.on_done({3, 90});
    EXPECT_THAT(breaches(), ElementsAre("agreement/fetch-differs")) << wrong;
  }
}

TEST_P(Fetches, MayLackAnAcceptedMessageOnlyIfProvisional) {
  for (const Position missing : {3, 40, 89}) {
    for (const Position provisional : {missing, missing + 1}) {
      holdings.clear();
      give(3, missing);
      give(missing + 1, 90);
      report_.on_provisional(provisional);
      report_.on_done({3, 90});
      EXPECT_EQ(breaches().contains("durability/replay-incomplete"), provisional > missing) << missing;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Fetches, testing::Values(1, 100));

}  // namespace
}  // namespace kestrel::verify
