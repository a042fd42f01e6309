// A guardian lets a babbler repeat a frame every few milliseconds. That must restart no timeout for ever.
#include <gtest/gtest.h>

#include "bench.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

class Repeats : public testing::Test {
 protected:
  void SetUp() override {
    bench.start_all();
    ASSERT_TRUE(bench.gather());
  }
  Passage await(const std::function<bool(const Passage&)>& which) {
    const std::size_t from = bench.passed.size();
    EXPECT_TRUE(bench.run_until([&] { return bench.count(which, from) > 0; }));
    return bench.passed.back();
  }
  bool comes_about_in_time(const std::function<bool()>& done, const can::Frame& repeated, Nanos gap) {
    for (const Nanos end = bench.now() + deploy::kRecovery; bench.now() < end;) {
      for (NodeId node = 0; node < bench.plan().nodes; ++node) {
        if (bench[node].running()) bench[node].hear(repeated);
      }
      if (bench.run_until(done, gap)) return true;
    }
    return false;
  }

  Bench bench;
};

TEST_F(Repeats, OfAQuestionDoNotPutOffANewEra) {
  bench.run_for(100ms);
  bench[2].crash();
  bench.run_for(30ms);
  bench.hides = [](const Passage& one, NodeId listener) { return one.kind == Kind::data && listener == 1; };
  bench.holds = [](const Passage& one) { return one.is(Format::carry); };
  bench.sensor().submit(0);
  const Passage question = await([](const Passage& one) { return one.is(Format::question); });
  bench[question.from].crash();
  bench[2].start();
  EXPECT_TRUE(comes_about_in_time([&] { return bench.eras.size() > 1; }, question.frame, 3ms));
}

TEST_F(Repeats, OfAnAnchorKeepNobodyFromASnapshot) {
  bench.sensor().crash();
  bench.sensor().start();
  const Passage anchor = await([](const Passage& one) { return one.kind == Kind::anchor; });
  bench[anchor.from].crash();
  EXPECT_TRUE(comes_about_in_time([&] { return bench.sensor().status().member; }, anchor.frame, 8ms));
}

}  // namespace
}  // namespace kestrel::protocol::core
