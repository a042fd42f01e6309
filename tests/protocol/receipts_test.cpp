// A sender's room for the messages whose outcomes are open.
#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

using OpenReceipt = LogBench;

TEST_F(OpenReceipt, OfAnEndedEraTakesOnlyItsOwnRoom) {
  const Position stuck = send(0, seat_bit(0));
  begin_era();
  const Serial count = 2 * plan().intakes[plan().streams[kSample].intake].receipts;
  for (Serial serial = 1; serial <= count; ++serial) {
    ASSERT_TRUE(sensor().receipts.has_room(kSample));
    send(serial);
    sensor().receipts.on_safe({stuck + 1, end});
    ASSERT_EQ(outcome(serial), Outcome::accepted);
  }
  EXPECT_EQ(outcome(0), Outcome::open);
  sensor().receipts.on_safe({0, stuck + 1});
  EXPECT_TRUE(sensor().receipts.empty());
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
