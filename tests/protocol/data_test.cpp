// Data frames and their claims, for every stream of the shipped vehicles.
#include <gtest/gtest.h>

#include "deploy/core_layout.hpp"
#include "protocol/core/order/claims.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

class Data : public testing::TestWithParam<std::string> {
 protected:
  const vehicle::Vehicle vehicle =
      vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/" + GetParam() + ".toml");
  const deploy::CoreLayout layout{vehicle};
  const Plan& plan = layout.plan();
  vehicle::Random random{1, 2, 3};

  void expect_only_its_own_count(StreamId id, const Part& part, const can::Frame& frame) const {
    ASSERT_EQ(plan.use_of(frame).kind, Kind::data);
    ASSERT_EQ(stream_of(plan, plan.use_of(frame), frame), id);
    for (std::uint8_t count = 0; count < kCounts; ++count) {
      Part other{.count = count};
      ASSERT_EQ(read_part(plan.streams[id], frame, other), count == part.count);
    }
    Part read{.count = part.count};
    read_part(plan.streams[id], frame, read);
    EXPECT_EQ(read.word, part.word);
    EXPECT_EQ(read.is_long ? read.stamp : read.gap, read.is_long ? part.stamp : part.gap);
  }
};

TEST_P(Data, AFrameIsReadBackAtItsOwnCountAndAtNoOther) {
  for (StreamId id = 0; id < plan.streams.size(); ++id) {
    const StreamPlan& stream = plan.streams[id];
    for (std::uint8_t count = 0; count < kCounts; ++count) {
      const bool other = (stream.rides || stream.urgent) && random.chance(0.5);
      const Part part{.count = count,
                      .other = other,
                      .gap = static_cast<std::uint8_t>(random.below(std::max<int>(stream.gaps, 1))),
                      .stamp = random.chance(0.2)
                                   ? kUndated
                                   : Claim{static_cast<std::int64_t>(random.below(9999))}.stamp(stream),
                      .salt = static_cast<std::uint8_t>(random.below(kSalts)),
                      .word = low_bits(random.next(), 8 * stream.part_size)};
      expect_only_its_own_count(id, part, long_frame(stream, part));
      if (stream.turns > 0 && (stream.rides || !other))
        expect_only_its_own_count(id, part, short_frame(stream, part));
    }
  }
}

// Even where a message leaves no byte free.
TEST_P(Data, FewFramesWithOtherBytesAreRead) {
  constexpr int kTries = 2000;
  for (const StreamPlan& stream : plan.streams) {
    if (stream.part_size == 0) continue;
    const auto share_read = [&](auto form) {
      int read = 0;
      for (int tries = 0; tries < kTries; ++tries) {
        Part part{.count = static_cast<std::uint8_t>(random.below(kCounts)), .word = random.next()};
        can::Frame frame = form(stream, part);
        frame.data[random.below(stream.part_size)] ^= 1 + random.below(255);
        read += read_part(stream, frame, part) ? 1 : 0;
      }
      return static_cast<double>(read) / kTries;
    };
    EXPECT_LT(share_read(long_frame), stream.turns > 0 ? 0.045 : lap_of(stream) == 2 ? 0.075 : 0.29);
    if (stream.turns == 0) continue;
    const double odds = static_cast<double>(stream.gaps) / (stream.ids_a_turn * stream.tails);
    EXPECT_LE(share_read(short_frame), stream.wide ? 1.0 / kTries : 1.25 * odds + 0.015);
  }
}

// The submits keep to no schedule, and the frame comes at any time that its stamp can tell.
TEST_P(Data, TheTimeLeftIsNeverMoreThanTheTruthNorMuchLess) {
  constexpr Nanos kError = 10us;
  for (StreamId id = 0; const StreamPlan& stream : plan.streams) {
    const Nanos period = vehicle.streams[id++].period;
    Claim claim;
    for (Nanos submitted = -1ms; submitted < 30 * period; submitted += random.between(0ns, 2 * period)) {
      claim = claim.next(stream, plan.cadence(stream), {submitted, kError});
      const Nanos age = random.between(0ns, stamp_lasts(plan, stream));
      const Nanos read_at = submitted + age + random.between(-kError, kError);
      const Nanos left = time_left(stream, plan.cadence(stream), claim.stamp(stream), {read_at, kError});
      ASSERT_LE(left, stream.deadline - age);
      ASSERT_GE(left,
                stream.deadline - age - plan.cadence(stream).stale - plan.cadence(stream).drift - 2 * kError);
    }
  }
}

TEST_P(Data, APeriodicStreamSoonNeedsNoLongForm) {
  for (StreamId id = 0; const StreamPlan& stream : plan.streams) {
    const vehicle::Stream& declared = vehicle.streams[id++];
    if (stream.turns == 0 || declared.min_gap || plan.cadence(stream).least_steps == 0) continue;
    Claim claim;
    int stamped = 0;
    for (int release = 0; release < 1000; ++release) {
      const Nanos submitted = 123us + release * declared.period + random.between(0ns, declared.jitter);
      for (int i = 0; i < declared.burst; ++i)
        stamped += (claim = claim.next(stream, plan.cadence(stream), {submitted, 0ns})).gap ? 0 : 1;
    }
    EXPECT_LE(stamped, 10) << declared.name;
  }
}

TEST_P(Data, WithoutAProvedClockAtEitherEndAMessageIsLate) {
  const StreamPlan& stream = plan.streams[0];
  EXPECT_LT(time_left(stream, plan.cadence(stream),
                      Claim{}.next(stream, plan.cadence(stream), {1s, kNever}).stamp(stream), {1s, 0ns}),
            0ns);
  EXPECT_LT(time_left(stream, plan.cadence(stream),
                      Claim{}.next(stream, plan.cadence(stream), {1s, 0ns}).stamp(stream), {1s, kNever}),
            0ns);
}

INSTANTIATE_TEST_SUITE_P(Vehicles, Data,
                         testing::Values("kestrel-9", "long-messages", "small-frames", "sporadic", "slow-bus",
                                         "loop-rates", "streams-1000"));

}  // namespace
}  // namespace kestrel::protocol::core
