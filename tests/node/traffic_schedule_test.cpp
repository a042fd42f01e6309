#include "node/traffic_schedule.hpp"

#include <gtest/gtest.h>

namespace kestrel::node {
namespace {

using namespace std::chrono_literals;

TEST(SporadicReleases, KeepTheirGapAndAreTheSameForANodeThatStartsLate) {
  vehicle::Stream stream;
  stream.period = 1ms;
  stream.min_gap = 400us;
  stream.jitter = 100us;
  ReleaseSchedule steady(stream, 0, 1);
  while (steady.next() < 200s) {
    const Nanos last = steady.next();
    steady.advance();
    ASSERT_GE(steady.next() - last, 300us);
    if ((last + 10ms) % 65'536ms > 20ms) continue;  // only around the ends of epochs
    ReleaseSchedule late(stream, 0, 1);
    late.skip_to(last + 1ns);
    ASSERT_EQ(late.next(), steady.next());
  }
}

}  // namespace
}  // namespace kestrel::node
