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
      for (int i = 0; i < 400; ++i) {
        const can::Frame frame = frames.draw(extended, size, static_cast<Payload>(i % 4));
        if (escapes(frame).empty()) continue;
        ++escaping;
        EXPECT_TRUE(can::fragile(frame)) << frame;
      }
    }
  }
  EXPECT_GE(escaping, 5);
}

// Each has just one escape, of a kind too rare for the test above to meet.
const std::vector<std::string> kRareEscapes{
    "123#D454EEA352998DF7",  // the common kind, for comparison
    // The start of frame is lost, and with it any leading 1 bits.
    "033740B1#", "08E#603106513ABAE1BB_E", "19EAC6B0#3CFBFBDF7F7CF9EF_C", "1DFC1F07#F1363B164D7220F9_A",
    "7A0#E1F020",
    // The frame ends early.
    "3FD#E7EE7F", "540#FDEFBFBE7EFDFB", "0DCE7C1F#F9", "0FBC1F87#568B6F5560", "02E33F40#F3F3DFDEFEEEFCEF",
    "76F#EFEFBEF9FBFBEF7F", "00BEF83F#CE9AFD", "19387E07#FCFEFCEF7F7E7E", "01F#F7BFBEE7CFBF3F",
    "1963E39F#B3E96F911B32A9E0", "43C#F39FBE7F", "130C3DE0#CFCEFCFE7DCFE7", "087DF1FB#E07EFC", "060#BA7CEC3F",
    "083CBEFF#9B"};

TEST(Fragility, RareKindsOfEscapeAreFound) {
  for (const std::string& text : kRareEscapes) {
    EXPECT_THAT(escapes(parse_frame(text)), testing::SizeIs(1)) << text;
    EXPECT_TRUE(can::fragile(parse_frame(text))) << text;
  }
}

// The protocol relies on this, having no salt in such identifiers.
TEST(Fragility, NoElevenBitHeaderIsFragileInItself) {
  for (std::uint32_t id = 0; id < can::kBaseIdCount; ++id) {
    std::vector<can::Frame> frames{{.id = id, .remote = true}};
    for (can::Frame frame{.id = id}; frame.dlc <= 8; ++frame.dlc) {
      std::fill_n(frame.data.begin(), frame.dlc, 0x55);
      frames.push_back(frame);
    }
    for (const can::Frame& frame : frames)
      EXPECT_TRUE(!can::fragile(frame) || escapes(frame).empty()) << frame;
  }
}

// Whether the whole wire, with its error flags and retries, lets a receiver accept some other frame.
bool misleads(const can::Frame& frame, Flips flips, NodeSet seen_by) {
  Bench bench;
  for (const int bit : flips) bench.inject(Flip{bit, seen_by});
  bench.send(kT, frame);
  bench.run(1ms);
  return std::ranges::any_of(bench.received(kX), [&](const can::Frame& got) { return got != frame; });
}

// One frame a test, so that the shards share the work.
using RareEscape = testing::TestWithParam<std::string>;
INSTANTIATE_TEST_SUITE_P(Fragility, RareEscape, testing::ValuesIn(kRareEscapes));

TEST_P(RareEscape, IsTheOnlyOneThatTheWholeWireAllows) {
  const can::Frame frame = parse_frame(GetParam());
  std::vector<Flips> found;
  for (int first = 0; first < can::wire_length(frame); ++first) {
    for (int second = first + 1; second < can::wire_length(frame); ++second) {
      const auto seen_by = {only(kX), only(kX) | only(kY), kEveryNode};
      if (std::ranges::any_of(seen_by, [&](NodeSet nodes) {
            return misleads(frame, {first, second}, nodes);
          }))
        found.push_back({first, second});
    }
  }
  EXPECT_THAT(found, testing::ElementsAre(escapes(frame).at(0).flips));
}

// As misleads(), from a sender that a burst has made error-passive.
bool misleads_from_passive(const can::Frame& frame, Flips flips, NodeSet second_seen_by) {
  Bench bench;
  bench.inject(Burst{20});
  bench.send(kT, kFrame);
  bench.run(5ms);
  EXPECT_THAT(bench.states(kT), testing::ElementsAre(can::ErrorState::passive));
  bench.inject(Flip{flips[0], only(kX) | only(kY)});
  bench.inject(Flip{flips[1], second_seen_by});
  bench.send(kT, frame);
  bench.run(1ms);
  return std::ranges::any_of(bench.received(kX),
                             [&](const can::Frame& got) { return got != frame && got != kFrame; });
}

TEST(Fragility, ThePassiveEscapesListedIncludeAllThatTheWholeWireAllows) {
  Frames frames;
  int misled = 0;
  for (int tried = 0; tried < 3;) {
    const can::Frame frame = frames.draw();
    const std::vector<Escape> listed = passive_escapes(frame);
    if (listed.empty() || can::fragile(frame)) continue;
    ++tried;
    for (int first = 0; first < can::wire_length(frame); ++first) {
      for (int second = first + 1; second < can::wire_length(frame); ++second) {
        const Flips flips{first, second};
        if (!misleads_from_passive(frame, flips, only(kX) | only(kY)) &&
            !misleads_from_passive(frame, flips, kEveryNode))
          continue;
        ++misled;
        EXPECT_EQ(std::ranges::count(listed, flips, &Escape::flips), 1) << frame;
      }
    }
  }
  EXPECT_GT(misled, 0);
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
