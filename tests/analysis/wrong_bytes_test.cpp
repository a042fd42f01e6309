#include "analysis/wrong_bytes.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "protocol/core/codec/control.hpp"
#include "protocol/core/codec/data.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::analysis {
namespace {

namespace core = protocol::core;

vehicle::Vehicle example(const std::string& name) {
  return vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/" + name + ".toml");
}

// Of so many frames with random bytes in place of their own, those that the codec reads.
int count_read(const core::StreamPlan& stream, bool long_form, int tries) {
  vehicle::Random random(1);
  int read = 0;
  for (int i = 0; i < tries; ++i) {
    core::Part part{.count = static_cast<std::uint8_t>(i % core::kCounts), .word = random.next()};
    can::Frame frame = long_form ? long_frame(stream, part) : short_frame(stream, part);
    frame.data =
        std::bit_cast<can::Bytes>(core::word_of(frame) ^ core::low_bits(random.next(), 8 * stream.part_size));
    read += read_part(stream, frame, part) ? 1 : 0;
  }
  return read;
}

TEST(WrongBytes, TheChanceToPassIsTheCodecs) {
  constexpr int kTries = 40'000;
  for (const char* name : {"kestrel-9", "six-nodes", "streams-1000"}) {
    const deploy::CoreLayout layout(example(name));
    const auto streams = layout.plan().streams;
    for (std::size_t id = 0; id < streams.size(); id += streams.size() / 20 + 1) {
      core::StreamPlan stream = streams[id];
      if (stream.part_size < 4) continue;  // too many tries would have the true bytes, or the same hash
      stream.check_size = 0;               // the machine tests those
      for (const bool long_form : {stream.turns == 0, true}) {
        const double expected = kTries * chance_to_pass(stream, long_form);
        EXPECT_NEAR(count_read(stream, long_form, kTries), expected, 5 * std::sqrt(expected) + 1)
            << name << " " << id;
      }
    }
  }
}

TEST(WrongBytes, PlainCanHasOnlyItsCrc) {
  const vehicle::Vehicle vehicle = example("kestrel-9");
  const deploy::CoreLayout layout(vehicle);
  const auto plain = WrongBytes(vehicle, nullptr, 1e-3).json();
  const auto checked = WrongBytes(vehicle, &layout.plan(), 1e-3).json();
  const double by_hand = 6'000 * 3'600 * 1e-3 / 32'768;
  EXPECT_NEAR(plain["least_per_hour"], by_hand, by_hand / 20);
  EXPECT_LT(checked["most_per_hour"], by_hand / 8);
  EXPECT_DOUBLE_EQ(checked["least_per_hour"], checked["most_per_hour"].get<double>() / 10'000);
}

}  // namespace
}  // namespace kestrel::analysis
