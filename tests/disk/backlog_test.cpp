// What a disk costs while its syncs fail.
#include <gtest/gtest.h>

#include "counting_medium.hpp"
#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

constexpr Position kPerSync = 10;

class FailingDisk : public testing::TestWithParam<bool> {
 protected:
  // By an injected fault, or by the medium's own.
  void set_failing(bool fails) {
    if (GetParam()) return log.inject(fails ? DiskFault::failing_sync : DiskFault::none);
    medium->syncs_fail = fails;
  }
  void begin_sync() {
    log.write(end, std::vector(kPerSync, Entry::message(1, Buffer(8, 7))));
    end += kPerSync;
    log.sync();
  }
  // Syncs overlap, so one is always waiting.
  void fail_for(int syncs) {
    set_failing(true);
    begin_sync();
    for (; syncs > 0; --syncs) {
      if (syncs > 1) begin_sync();
      ASSERT_FALSE(log.finish_sync());
      log.next_sync();
    }
  }
  Range recover() {
    set_failing(false);
    log.sync();
    EXPECT_TRUE(log.finish_sync());
    return DiskLog(medium).synced_below(end).value_or(Range{});
  }

  std::shared_ptr<CountingMedium> medium = std::make_shared<CountingMedium>();
  DiskLog log{medium};
  Position end = 0;
};
INSTANTIATE_TEST_SUITE_P(InjectedOrNot, FailingDisk, testing::Bool());

TEST_P(FailingDisk, IsGivenLittleToWriteAndTheFirstGoodSyncSavesAll) {
  fail_for(2000);
  EXPECT_LT(medium->written, 2000 * 5000);
  EXPECT_FALSE(log.synced_below(end));
  const Range saved = recover();
  EXPECT_EQ(saved.first, 0);
  EXPECT_EQ(saved.end, end);
}

TEST_P(FailingDisk, ForgetsOldEntriesThatOthersHaveSyncedAndSaysSo) {
  log.note_safe({0, 1'000'001});
  fail_for(20'000);
  const Range held = log.held_from(0).value_or(Range{});
  EXPECT_LE(end - held.first, 8192 * kPerSync);
  EXPECT_EQ(held.end, end);
  EXPECT_GT(log.losses(), 0);
  const Range saved = recover();
  EXPECT_EQ(saved.first, held.first);
  EXPECT_EQ(saved.end, end);
}

TEST_P(FailingDisk, ForgetsNothingThatHasNotBeenAccepted) {
  log.note_safe({0, 101});
  fail_for(20'000);
  EXPECT_EQ(log.losses(), 0);
  const Range saved = recover();
  EXPECT_EQ(saved.first, 0);
  EXPECT_EQ(saved.end, end);
}

}  // namespace
}  // namespace kestrel::disk
