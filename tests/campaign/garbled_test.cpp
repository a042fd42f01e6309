// The record says when most computers kept a frame with other contents than were sent, and it passed
// every check.
#include <gtest/gtest.h>

#include "deploy/core_layout.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;

class Garbled : public testing::Test {
 protected:
  Garbled() {
    job.scenario.duration = 60ms;
    frames = distinct_frames(job);
    std::erase_if(frames, [&](const record::Attempt& attempt) {
      return attempt.purpose != can::Purpose::data || (attempt.senders & job.vehicle.computers()) != 0 ||
             attempt.start < 20ms;
    });
  }

  sim::Job job = job_of("kestrel-9", "campaign/one_bus.toml");
  std::vector<record::Attempt> frames;
};

TEST_F(Garbled, IsRecordedOnlyIfMostComputersMisread) {
  const deploy::CoreLayout layout(job.vehicle);
  for (const record::Attempt& attempt : frames) {
    const auto flips = misreading(layout.plan(), attempt.frame);
    if (!flips) continue;
    const Played by_two = misread(job, attempt, *flips, 0b11);
    if (by_two.misled == 0) continue;
    EXPECT_FALSE(by_two.garbled);
    EXPECT_TRUE(misread(job, attempt, *flips, 0b111).garbled);
    return;
  }
  FAIL() << "no frame could be misread";
}

// A frame that the nodes take is vetoed, which restarts the group. One that fails a check is void.
TEST_F(Garbled, IsRecordedOnlyIfTheFramePassesEveryCheck) {
  int void_frames = 0;
  for (const record::Attempt& attempt : frames) {
    const auto flips = three_flips(attempt.frame);
    if (!flips) continue;
    const Played run = misread(job, attempt, *flips, job.vehicle.all_nodes());
    if ((run.misled & attempt.senders) == 0) continue;
    EXPECT_EQ(run.garbled, run.verdict.tally.group_restarts != 0) << attempt.start.count();
    if (!run.garbled && ++void_frames == 10) return;
  }
  FAIL() << "too few frames were void";
}

}  // namespace
}  // namespace kestrel::campaign
