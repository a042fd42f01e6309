// Whole vehicles whose counters start just short of where they wrap in a run of days or months: the positions
// of an era, the length of the log, and the numbers of messages. The nodes' clocks show a year.
#include <gtest/gtest.h>

#include "protocol/core/order/machine.hpp"
#include "rehearsal.hpp"
#include "verify/summary.hpp"

namespace kestrel::campaign {
namespace {

// `six-nodes` has logged these after about 100 ms.
constexpr std::uint16_t kWrapsIn = 600;
constexpr record::Position kEndOfEra = 1 << 30;

struct Crossing final : record::Observer {
  void on_delivery(const record::Delivery& delivery) override {
    if (delivery.first <= kEndOfEra && kEndOfEra < delivery.first + delivery.entries.size())
      at = std::min(at, delivery.at);
  }
  Nanos at = kNever;
};

class Wraps : public testing::TestWithParam<const char*> {
 protected:
  Wraps() { protocol::core::wraps_in = kWrapsIn; }
  ~Wraps() override { protocol::core::wraps_in = 0; }

  verify::Verdict run(record::Observer& observer) {
    sim::Extras extras;
    extras.observers = {&observer};
    return sim::run_in_memory(job_, extras);
  }

  sim::Job job_{.vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/six-nodes.toml"),
                .scenario = {},
                .aged = true};
};

TEST_P(Wraps, CostNothingUnderAFaultAtAnyTimeAroundThem) {
  using namespace std::chrono_literals;
  Crossing plain;
  job_.scenario.duration = 200ms;
  ASSERT_EQ(run(plain).violations(), 0);
  ASSERT_LT(plain.at, 150ms);
  for (const Nanos offset : {-30ms, -2ms, 0ms, 1ms, 3ms, 8ms, 20ms, 100ms}) {
    job_.scenario = vehicle::parse_scenario(fmt::format("duration_s = 1.6\nfault = [{}]", GetParam()),
                                            job_.vehicle, "the test");
    for (vehicle::Fault& fault : job_.scenario.faults) fault.at += plain.at + offset;
    record::Observer nobody;
    const verify::Verdict verdict = run(nobody);
    SCOPED_TRACE(fmt::format("{} ms after: {}", offset / 1ms, verify::verdict_text(job_.info(), verdict)));
    EXPECT_EQ(verdict.violations(), 0);
    EXPECT_EQ(verdict.refills.whole, verdict.refills.replaced);
  }
}

INSTANTIATE_TEST_SUITE_P(
    , Wraps,
    testing::Values(R"({kind="crash", node="leader", restart_after_ms=50})",
                    R"({kind="link_down", node="imu", bus="both", for_ms=50})",
                    R"({kind="power_cycle", for_ms=20})",
                    R"({kind="crash", node="fc-c", disk="empty", restart_after_ms=20})",
                    R"({kind="power_cycle", disk="old", nodes=["fc-a"], for_ms=20})",
                    // The senders outlive the group, and ask what became of their messages.
                    R"({kind="crash", node="fc-a", restart_after_ms=50},
                       {kind="crash", node="fc-b", restart_after_ms=50})"));

}  // namespace
}  // namespace kestrel::campaign
