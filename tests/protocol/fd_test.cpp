#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "can/any_bits.hpp"
#include "deploy/core_layout.hpp"
#include "idle_ports.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/group/passed.hpp"
#include "protocol/core/node.hpp"
#include "protocol/core/order/machine.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

// A computer that is in the view, with one stream.
class OneStream {
 public:
  struct Sent {
    can::Frame frame;  // folded
    std::vector<std::uint8_t> payload;
  };

  OneStream(int bytes, int max_frame_bytes)
      : layout_(vehicle::parse_vehicle(fmt::format(R"(
          consent = false
          data_bitrate = 4_000_000
          max_frame_bytes = {}
          bound = {{crashes = 0}}
          classes = {{slow = 50}}
          node = [{{name = "a", role = "computer"}}, {{name = "b"}}]
          stream = [{{name = "s", sender = "a", class = "slow", bytes = {}, period_ms = 20}}])",
                                                   max_frame_bytes, bytes))) {
    begin();
  }

  void begin() {
    machine.begin(1, {});
    for (const can::Frame& frame :
         {machine.request_to_join(0, 1), vouch_form(plan).frame(plan.id(Kind::beat), {}, 0)})
      machine.take(decode(plan, frame), frame);
  }
  [[nodiscard]] Sent frame(Part part, ByteSpan bytes) const {
    Sent sent{{}, std::vector<std::uint8_t>(long_size(stream))};
    const can::Frame bare = part.is_long ? long_frame(stream, part) : short_frame(stream, part);
    sent.frame = with_payload(stream, part, bare, bytes, sent.payload);
    return sent;
  }
  Step take(const Sent& sent) {
    const can::Frame frame = folded(sent.frame, sent.payload.data());
    return machine.take(decode(plan, frame), frame, sent.payload.data());
  }

 private:
  deploy::CoreLayout layout_;
  std::array<std::byte, 1024> memory_{};
  Arena arena_{memory_};

 public:
  const Plan& plan = layout_.plan();
  const StreamPlan& stream = plan.streams[0];
  Machine machine{plan, arena_};
};

TEST(Fd, MessagesOfEverySizeComeThroughInEitherForm) {
  vehicle::Random random(1);
  for (const int most : {12, 32, 64}) {
    for (int size = 0; size <= kMaxMessageBytes; ++size) {
      OneStream one(size, most);
      const int each = one.stream.part_size;
      ASSERT_LE(long_size(one.stream), most);
      for (const bool is_long : {false, true, false}) {
        std::vector<std::uint8_t> bytes(static_cast<std::size_t>(one.stream.parts) * each);
        for (int i = 0; i < size; ++i) bytes[i] = static_cast<std::uint8_t>(random.next());
        Step step;
        for (std::size_t place = 0; place < one.stream.parts; ++place) {
          const Part part{.count = one.machine.next(0).count,
                          .is_long = is_long,
                          .salt = static_cast<std::uint8_t>(is_long ? size % kSalts : 0)};
          step = one.take(one.frame(part, std::span(bytes).subspan(place * each, each)));
        }
        ASSERT_TRUE(step.has_entry) << size;
        const Entry entry = step.entry();
        ASSERT_TRUE(std::ranges::equal(entry.bytes(), std::span(bytes).first(size))) << size;
      }
    }
  }
}

TEST(Fd, AFrameWithAnyBitWrongIsVoid) {
  for (const int size : {0, 3, 8, 21, 60}) {
    for (const bool is_long : {false, true}) {
      OneStream one(size, 64);
      const auto sent = one.frame({.is_long = is_long}, std::vector<std::uint8_t>(size));
      for (std::size_t bit = 0; bit < 8 * sent.payload.size(); ++bit) {
        auto wrong = sent;
        wrong.payload[bit / 8] ^= 1U << bit % 8;
        ASSERT_FALSE(one.take(wrong).taken) << size << " " << bit;
      }
      for (int bit = 0; bit < (is_long ? 29 : 11); ++bit) {
        auto wrong = sent;
        wrong.frame.id ^= 1U << bit;
        ASSERT_EQ(one.take(wrong).stream, kNoStream) << size << " " << bit;
      }
      one.begin();
      EXPECT_TRUE(one.take(sent).has_entry);
    }
  }
}

TEST(Fd, ARepeatIsVoidUntilItsCountComesRound) {
  OneStream one(20, 32);
  const std::vector<std::uint8_t> bytes(20);
  for (std::uint8_t count = 0; count < kCounts; ++count) {
    for (std::uint8_t old = 0; old < count; ++old) {
      for (const bool is_long : {false, true})
        ASSERT_FALSE(one.take(one.frame({.count = old, .is_long = is_long}, bytes)).taken);
    }
    ASSERT_TRUE(one.take(one.frame({.count = count}, bytes)).taken);
  }
}

// Each of these has a right seal, as if flips had passed every check.
TEST(Fd, AChangeInAnyByteChangesTheDigestThePrintAndWhatAVetoSays) {
  OneStream one(60, 64);
  std::vector<std::uint8_t> bytes(60);
  const auto sent = one.frame({}, bytes);
  const std::uint16_t contents = one.take(sent).contents;
  const std::uint64_t digest = one.machine.digest();
  for (std::uint8_t& byte : bytes) {
    byte = 1;
    const auto other = one.frame({}, bytes);
    byte = 0;
    one.begin();
    const Step step = one.take(other);
    ASSERT_TRUE(step.has_entry);
    EXPECT_NE(step.contents, contents);
    EXPECT_NE(one.machine.digest(), digest);
    EXPECT_NE(print_of(other.frame), print_of(sent.frame));
    EXPECT_NE(other.frame, sent.frame);
  }
}

TEST(Fd, AClassicFrameIsNoDataEvenIfItEqualsAFold) {
  OneStream one(8, 32);
  const can::Frame frame = one.frame({}, can::Bytes{}).frame;
  EXPECT_FALSE(one.machine.take(decode(one.plan, frame), frame).taken);
}

TEST(Fd, AJoinerGetsBackEachFrameThatHasPassedWithItsWholeFold) {
  const OneStream one(8, 64);
  std::array<std::uint8_t, 128> room{};
  std::array<std::uint8_t, can::kMaxFdBytes> bytes{};
  std::iota(bytes.begin(), bytes.end(), 1);
  for (std::uint8_t code = 0; code < 16; ++code) {
    Passed passed(one.plan, room);
    passed.begin({});
    const can::Frame frame = folded({.id = 5, .dlc = code}, bytes.data());
    ASSERT_TRUE(passed.add(frame, bytes.data(), {}));
    int seen = 0;
    passed.for_each([&](const can::Event& kept) {
      seen += kept.frame == frame && std::ranges::equal(Payload(kept.payload).of(kept.frame),
                                                        Payload(bytes.data()).of(frame))
                  ? 1
                  : 0;
    });
    EXPECT_EQ(seen, 1) << int{code};
  }
}

// Its arena holds each stream's half-sent message, a snapshot of them all, and what passes meanwhile.
TEST(Fd, ASensorNeedsLessThanTwentyBytesForEachOfTheLongStreams) {
  constexpr int kStreams = 1000;
  std::string text = R"(data_bitrate = 8_000_000
      bound = {crashes = 0}
      classes = {bulk = 2000}
      node = [{name = "a", role = "computer"}, {name = "b"}])";
  for (int i = 0; i < kStreams; ++i)
    text += fmt::format(
        "\n[[stream]]\nname = 's{}'\nsender = 'a'\nclass = 'bulk'\nbytes = 256\nperiod_ms = 2000", i);
  const deploy::CoreLayout layout(vehicle::parse_vehicle(text));
  IdlePorts idle;
  Arena arena;
  struct Sensor final : Node {
    using Node::Node;
  };
  const Sensor sensor(layout.plan(), 1, {idle, idle}, arena);
  EXPECT_LT(arena.used(), 20 * 256 * kStreams);
}

// As if the gates had failed to destroy a frame whose FDF bit was misread. Even its own fold is void.
TEST(Fd, NoClassicFrameIsTakenForData) {
  for (const int size : {0, 1, 4, 8, 12, 60}) {
    for (const bool is_long : {false, true}) {
      OneStream one(size, 64);
      const OneStream::Sent sent = one.frame({.is_long = is_long}, std::vector<std::uint8_t>(size, 7));
      can::Frame classic = sent.frame;
      for (classic.dlc = 0; classic.dlc < 16; ++classic.dlc)
        EXPECT_FALSE(one.machine.take(decode(one.plan, classic), classic).taken) << size;
      EXPECT_TRUE(one.take(sent).taken) << size;
    }
  }
}

TEST(Fd, AVouchHas56BitsOfHash) {
  const Sealed form = vouch_form(Plan{.framing = vehicle::default_framing(2)});
  EXPECT_EQ(8 * form.size - form.value_bits, 56);
}

TEST(Fd, TheDefaultFramesOutlastNoClassicOne) {
  for (const auto& [ratio, bytes] : {std::pair{2, 16}, {4, 32}, {5, 48}, {8, 64}}) {
    EXPECT_EQ(vehicle::default_framing(ratio).max_bytes, bytes);
    EXPECT_EQ(vehicle::default_framing(ratio).longest_bits(), 160);
  }
}

TEST(Fd, TheCostModelAgreesWithTheEncoder) {
  vehicle::Random random(2);
  for (const std::uint8_t ratio : {1, 2, 4, 5, 8, 16}) {
    for (std::uint8_t code = 0; code < 16; ++code) {
      for (const bool extended : {false, true}) {
        const can::Framing framing{ratio, can::kMaxFdBytes};
        const int size = can::kFdSizes[code];
        constexpr int kFrames = 300;
        double sum = 0;
        for (int i = 0; i < kFrames; ++i) {
          std::array<std::uint8_t, can::kMaxFdBytes> bytes{};
          for (int at = 0; at < size && i > 0; ++at) bytes[at] = static_cast<std::uint8_t>(random.next());
          const auto id = static_cast<std::uint32_t>(low_bits(i * random.next(), extended ? 29 : 11));
          const can::FrameView frame({id, extended, false, code, can::kFdf | can::kBrs}, bytes.data());
          const int bits = can::shape_of(frame).bit_times(ratio) + can::kIntermissionBits;
          ASSERT_GE(bits, framing.least_bits(size, extended));
          ASSERT_LE(bits, framing.worst_bits(size, extended));
          sum += bits;
        }
        EXPECT_NEAR(sum / kFrames, framing.mean_bits(size, extended), 1) << int{ratio} << " " << size;
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::protocol::core
