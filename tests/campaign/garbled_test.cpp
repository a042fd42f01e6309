// The record says when most computers kept a frame with other contents than were sent.
#include <gtest/gtest.h>

#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

struct GarbledLines : record::Observer {
  void on_fault(const record::Fault& fault) override {
    count += fault.kind == vehicle::FaultKind::garbled ? 1 : 0;
  }
  int count = 0;
};

TEST(Garbled, IsRecordedOnlyIfMostComputersMisread) {
  sim::Job job = job_of("six-nodes", "campaign/one_bus.toml");
  job.scenario.duration = std::chrono::milliseconds(50);
  for (const record::Attempt& attempt : distinct_frames(job)) {
    if (attempt.purpose != can::Purpose::data || (attempt.senders & job.vehicle.computers()) != 0) continue;
    const auto flips = three_flips(attempt.frame);
    GarbledLines of_one;
    if (!flips || misread(job, attempt, *flips, 0b1, {&of_one}).misled == 0) continue;
    GarbledLines of_two;
    misread(job, attempt, *flips, 0b11, {&of_two});
    EXPECT_EQ(of_one.count, 0);
    EXPECT_EQ(of_two.count, 1);
    return;
  }
  FAIL() << "no frame could be misread";
}

}  // namespace
}  // namespace kestrel::campaign
