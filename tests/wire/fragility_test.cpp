// can::fragile against the decoder that the wire's receivers use, and that against the wire itself.
#include "can/fragility.hpp"

#include <random>

#include "bench.hpp"
#include "wire/escapes.hpp"

namespace kestrel::wire {
namespace {

enum class Payload : std::uint8_t { random, zeros, stuffed, runs };

class Frames {
 public:
  can::Frame draw(bool extended, int size, Payload payload) {
    can::Frame frame{.extended = extended, .dlc = static_cast<std::uint8_t>(size)};
    const std::uint64_t id = payload == Payload::runs ? runs() : random_();
    frame.id = id % (can::kBaseIdCount << (extended ? can::kExtensionBits : 0));
    const std::array<std::uint64_t, 4> words{random_(), 0, std::rotl(0x3C3C3C3C3C3C3C3CU, below(8)), runs()};
    const std::uint64_t word = words[static_cast<int>(payload)];
    for (int i = 0; i < size; ++i) frame.data[i] = static_cast<std::uint8_t>(word >> (56 - 8 * i));
    return frame;
  }
  can::Frame draw() { return draw(below(2) == 0, below(9), below(2) == 0 ? Payload::random : Payload::runs); }
  int below(int limit) { return static_cast<int>(random_() % limit); }

 private:
  // Runs of about five, where one flip is most likely to change the stuffing.
  std::uint64_t runs() {
    std::uint64_t word = random_();
    for (int bits = 0; bits < 64;) {
      const std::uint64_t level = ~word & 1U;
      for (int left = 1 + below(6); left > 0; --left, ++bits) word = word << 1 | level;
    }
    return word;
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is to repeat
};

TEST(Fragility, NoFrameThatIsCalledSoundHasAnEscape) {
  Frames frames;
  int escaping = 0;
  for (const bool extended : {false, true}) {
    for (int size = 0; size <= 8; ++size) {
      for (int i = 0; i < 200; ++i) {
        const can::Frame frame = frames.draw(extended, size, static_cast<Payload>(i % 4));
        if (escapes(frame).empty()) continue;
        ++escaping;
        EXPECT_TRUE(can::fragile(frame)) << frame;
      }
    }
  }
  EXPECT_GE(escaping, 1);
}

TEST(Fragility, FewFramesAreCalledFragile) {
  constexpr int kFrames = 20'000;
  Frames frames;
  for (const bool extended : {false, true}) {
    for (int size = 0; size <= 8; ++size) {
      int fragile = 0;
      for (int i = 0; i < kFrames; ++i) fragile += can::fragile(frames.draw(extended, size, Payload::random));
      EXPECT_LT(fragile, kFrames / 50) << size << " bytes";
    }
  }
}

}  // namespace
}  // namespace kestrel::wire
