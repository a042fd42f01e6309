// How many frames can one bad medium cost in a window, beside k omissions on the other?
// A search climbs towards the worst case of the proof's model "all". KESTREL_WIRE_STEPS=20000 makes it
// longer.
#include <gtest/gtest.h>

#include "can/any_bits.hpp"
#include "channel_rig.hpp"
#include "variants.hpp"
#include "vehicle/random.hpp"

namespace kestrel::wire {
namespace {

using vehicle::Random;

constexpr int kNodes = 5;
constexpr NodeSet kAll = 0b11111;
constexpr BitTime kWindow = 3'000;  // short, so that a run is; it still holds more frames than are lost
constexpr BitTime kRunBits = 5 * kWindow / 2;
constexpr int kAttempts = 100;

enum class Failure : std::uint8_t { flips, dead, stuck, cut };

// What goes wrong in one run. A flip of bit 0 stands for none.
struct Plan {
  BusId bad = 0;
  std::array<std::array<Flip, kAttempts>, kBusCount> flips{};  // by medium and attempt
  BitTime from = 0;
  BitTime until = 0;
  NodeSet side = 1;
};

struct Cost {
  int frames = 0;
  BitTime bits = 0;    // in which the channel, which is never idle, carried no frame that was kept
  bool agreed = true;  // all that the wire has not recorded as misled
};

can::AnyFrame nth_frame(NodeId node, int count, const Variant& channel) {
  can::Frame frame{.id = channel.muster.first_id + count * kNodes + node, .dlc = 8};
  frame.data.fill(static_cast<std::uint8_t>(count * 37 + node));
  return channel.frame(frame, channel.data_ratio * 3 / 4);  // which takes about as long
}

BitTime most_wasted(const std::vector<ChannelRig::Kept>& kept, int muster_bits) {
  BitTime most = 0;
  for (std::size_t first = 1; first < kept.size(); ++first) {
    BitTime wasted = 0;
    for (std::size_t i = first; i < kept.size() && kept[i - 1].at < kept[first - 1].at + kWindow; ++i)
      wasted += kept[i].started - kept[i - 1].at - 1 - muster_bits;
    most = std::max(most, wasted);
  }
  return most;
}

Cost play(const Plan& plan, Failure failure, int omissions, const Variant& channel) {
  ChannelRig rig(
      kNodes, 0b00111, {}, 1,
      {.blames = omissions + 1, .window = kWindow, .removal = 2 * kWindow, .muster = channel.muster},
      channel.data_ratio);
  for (int count = 0; count < kAttempts / kNodes; ++count)
    for_each_node(kAll, [&](NodeId node) { rig.send(node, nth_frame(node, count, channel)); });

  // A flip that never strikes counts each medium's attempts.
  std::array<int, kBusCount> attempts{};
  std::vector<BitTime> omitted(omissions, -kWindow);
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (bus == plan.bad && failure != Failure::flips) continue;
    const auto count = [&, bus](const can::Frame&) { return ++attempts[bus] < 0; };
    rig.wire.inject(bus_bit(bus), Flip{0, kAll, count});
    for (int nth = 1; nth < kAttempts; ++nth) {
      Flip flip = plan.flips[bus][nth];
      flip.filter = [&, bus, nth](const can::Frame&) {
        if (attempts[bus] != nth || bus == plan.bad) return attempts[bus] == nth;
        // A flip strikes up to a frame after this.
        if (rig.now() < omitted[omitted.size() - omissions] + kWindow + 300) return false;
        omitted.push_back(rig.now());
        return true;
      };
      if (flip.bit != 0) rig.wire.inject(bus_bit(bus), flip);
    }
  }
  rig.run_to(plan.from);
  const Nanos until = std::max(plan.until, plan.from + 1) * ChannelRig::kBit;
  if (failure == Failure::cut) rig.wire.inject(bus_bit(plan.bad), Split{plan.side, until});
  if (failure == Failure::dead || failure == Failure::stuck)
    rig.wire.inject(bus_bit(plan.bad), BusDown{failure == Failure::stuck, until});
  rig.run_to(kRunBits);
  const Cost cost{rig.most_lost(kWindow), most_wasted(rig.kept[0], channel.muster_bits())};
  return {cost.frames, cost.bits, rig.drain(kAll, 10 * kRunBits) && rig.agree(kAll & ~rig.misled)};
}

Flip some_flip(Random& random) {
  const int bit = random.pick(std::array{random.between(-12, -1), random.between(1, 110), -1, -2});
  return {bit, random.pick(std::array{kAll, only(random.pick_node(kAll)), NodeSet{random.below(kAll) + 1}})};
}

void mutate(Plan& plan, Random& random) {
  const auto reach = random.pick(std::array<BitTime, 3>{4, 150, kWindow});
  for (BitTime* at : {&plan.from, &plan.until}) {
    if (random.chance(0.3)) *at = std::clamp<BitTime>(*at + random.between(-reach, reach), 20, kRunBits);
  }
  if (random.chance(0.1)) plan.side = random.below(kAll - 1) + 1;
  for (int changes = random.between(1, 3); changes > 0; --changes) {
    auto& flips = plan.flips[random.chance(0.7) ? plan.bad : plan.bad ^ 1];
    const int nth = random.between(1, kAttempts * 2 / 3);
    if (random.chance(0.1)) std::shift_right(flips.begin() + nth, flips.end(), 1);
    flips[nth] = random.chance(0.3) ? Flip{} : some_flip(random);
  }
}

Cost worst(Failure failure, int omissions, const Variant& channel) {
  const char* wanted = std::getenv("KESTREL_WIRE_STEPS");
  const int steps = wanted != nullptr ? std::stoi(wanted) : channel.plain() ? 150 : 15;
  Cost most;
  for (int climb = 0; climb < 4; ++climb) {
    Random random(climb);
    Plan best{.bad = static_cast<BusId>(climb % 2), .from = kWindow / 2, .until = kWindow};
    for (int left = kAttempts; left > 0; --left) mutate(best, random);
    BitTime best_score = 0;
    for (int step = 0; step < steps; ++step) {
      Plan plan = best;
      mutate(plan, random);
      const Cost cost = play(plan, failure, omissions, channel);
      most = {std::max(most.frames, cost.frames), std::max(most.bits, cost.bits), most.agreed && cost.agreed};
      const BitTime score = climb < 2 ? cost.frames : cost.bits;
      if (score >= best_score) std::tie(best, best_score) = std::tie(plan, score);
    }
  }
  return most;
}

// The climbs always have several senders, and draw each attempt's flip afresh.
TEST(OneFlipInEveryAttempt, CostsALoneSenderNoMoreThanTheAnalysisAllows) {
  for (const Variant& channel : kVariants) {
    const can::AnyFrame frame = nth_frame(0, 1, channel);
    int most = 0;
    for (int bit = 0; bit < can::shape_of(frame).bits; ++bit) {
      for (const NodeSet seen_by : {kAll, only(0), only(1), only(0) | only(1), kAll & ~only(0)}) {
        ChannelRig rig(kNodes, 0b00111, {}, 1, {.muster = channel.muster}, channel.data_ratio);
        rig.run_to(20);
        int attempts = 0;
        rig.wire.inject(1, Flip{0, kAll, [&](const can::Frame&) { return ++attempts < 0; }});
        for (int nth = 1; nth < kAttempts / 2; ++nth)
          rig.wire.inject(1, Flip{bit, seen_by, [&, nth](const can::Frame&) { return attempts == nth; }});
        rig.send(0, frame);
        EXPECT_TRUE(rig.drain(kAll, 10 * kRunBits) && rig.agree(kAll));
        EXPECT_LE(rig.most_lost(), 4 * 2 + 4 - 2) << channel.name << ", bit " << bit << " at " << seen_by;
        most = std::max(most, rig.most_lost());
      }
    }
    EXPECT_GE(most, GateRules{}.blames);
  }
}

class OneFailureOfAMedium : public testing::TestWithParam<std::tuple<Failure, int, Variant>> {};

TEST_P(OneFailureOfAMedium, CostsNoMoreThanTheAnalysisAllows) {
  const auto [failure, omissions, channel] = GetParam();
  const Cost cost = worst(failure, omissions, channel);
  fmt::print("{}, {}, k = {}: at most {} frames and {} bits lost in a window\n", channel.name,
             std::array{"flips", "dead", "stuck", "cut"}[static_cast<int>(failure)], omissions, cost.frames,
             cost.bits);
  const int allowed = 4 * omissions + 4;
  EXPECT_TRUE(cost.agreed);
  EXPECT_LE(cost.frames, allowed);
  EXPECT_LE(cost.bits, allowed * (can::worst_bits(8) + 23));
}

INSTANTIATE_TEST_SUITE_P(Gates, OneFailureOfAMedium,
                         testing::Combine(testing::Values(Failure::flips, Failure::dead, Failure::stuck,
                                                          Failure::cut),
                                          testing::Values(1, 2, 3), testing::ValuesIn(kVariants)));

}  // namespace
}  // namespace kestrel::wire
