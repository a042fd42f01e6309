// A joiner's rinse behind a guardian.
#include <gtest/gtest.h>

#include "bench.hpp"
#include "protocol/core/group/rinse.hpp"

namespace kestrel::protocol::core {
namespace {

// A guardian that remembers the last rinse lets one such frame out in each `retry`, which is too slow.
TEST(Rinse, GoesOnWithOtherFramesWhenItsOwnAreHeld) {
  Bench bench;
  bench.start_all();
  ASSERT_TRUE(bench.gather());
  bench.sensor().crash();
  bench.holds = [&](const Passage& one) {
    const std::uint32_t number = one.frame.id - bench.plan().id(Kind::rinse);
    return one.kind == Kind::rinse && number >= 2 && number < kBabbleFrames;
  };
  const std::size_t before = bench.passed.size();
  bench.sensor().start();
  EXPECT_TRUE(bench.run_until([&] { return bench.sensor().status().member; }, std::chrono::milliseconds(50)));
  EXPECT_EQ(bench.count([](const Passage& one) { return one.kind == Kind::rinse; }, before), kBabbleFrames);
}

}  // namespace
}  // namespace kestrel::protocol::core
