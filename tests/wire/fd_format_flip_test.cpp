// One wrong FDF bit makes a controller read an FD frame as a classic one, whose CRC may be right by chance.
#include <fmt/format.h>

#include "bench.hpp"
#include "can/any_bits.hpp"

namespace kestrel::wire {
namespace {

struct TwoFaced {
  int data_ratio;
  const char* frame;
};
// A search of random payloads found these, at about one in a million.
constexpr auto kTwoFaced = std::to_array<TwoFaced>({
    {2, "123##109EA64A5AC22706BFB25D89A"},
    {2, "12345679##10F7E0B592BE696D262EA3D682DF4708E"},
    {4, "123##1E17A050F0E136D29D05E59DCE250DC76798C4DC228EAF24A"},
    {5,
     "12345679##"
     "1D428E6C6265EEC99B42B120A677CF20506DC708BA07CEE161BEA00730CA9BE732C55EC2647E77BA7DFCAD3CB9AB21F63"},
});

// What kX keeps.
std::vector<std::string> kept_with_wrong_fdf(const Config& config, const can::AnyFrame& frame, BusSet flipped,
                                             NodeSet seen_by, const Fault& on_b) {
  Bench bench(config);
  bench.wire.inject(2, on_b);
  bench.run(100us);
  bench.wire.inject(flipped, Flip{can::fd_shape(frame).first_fast - 3, seen_by});
  bench.wire.load(kT, 0, 0, frame);
  bench.run(2ms);
  std::vector<std::string> kept;
  for (const can::Event& event : bench.events(kX, can::EventKind::received))
    kept.push_back(format_frame(bench.wire.output().whole(event.frame)));
  return kept;
}

TEST(WrongFdf, MisleadsABareController) {
  for (const auto& [ratio, text] : kTwoFaced) {
    EXPECT_THAT(kept_with_wrong_fdf({.nodes = 3, .data_ratio = ratio}, parse_any_frame(text), kBusA, only(kX),
                                    Noise{}),
                testing::ElementsAre(testing::Not(testing::HasSubstr("##"))))
        << text;
  }
}

TEST(WrongFdf, MisleadsNobodyBehindGates) {
  const std::vector<Fault> faults{Noise{},      Burst{50},    BusDown{false}, BusDown{true},
                                  LinkDown{kT}, LinkDown{kX}, LinkDown{kY}};
  for (const auto& [ratio, text] : kTwoFaced) {
    for (const bool monitor : {true, false}) {
      const Config config{
          .nodes = 3, .data_ratio = ratio, .joined = true, .computers = 0b111, .gates = {.monitor = monitor}};
      for (const BusSet flipped : {kBusA, kBothBuses}) {
        for (const NodeSet seen_by : {only(kX), only(kX) | only(kY)}) {
          for (const Fault& on_b : faults) {
            EXPECT_THAT(kept_with_wrong_fdf(config, parse_any_frame(text), flipped, seen_by, on_b),
                        testing::ElementsAre(text))
                << fmt::format("monitor {}, buses {}, nodes {}, fault {}", monitor, flipped, seen_by,
                               &on_b - faults.data());
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::wire
