// The gates under running traffic: one medium that does anything, bursts, and two media that are both cut.
// KESTREL_WIRE_SEEDS=2000 makes longer runs.
#include <gtest/gtest.h>

#include <set>

#include "channel_rig.hpp"
#include "variants.hpp"
#include "vehicle/random.hpp"

namespace kestrel::wire {
namespace {

using vehicle::Random;

constexpr int kNodes = 8;
constexpr NodeSet kAll = 0xFF;
constexpr NodeSet kComputers = 0x1F;
constexpr BitTime kWindow = 10'000;
constexpr int kOmissions = 2;

int seeds() {
  const char* wanted = std::getenv("KESTREL_WIRE_SEEDS");
  return wanted != nullptr ? std::stoi(wanted) : variant().plain() ? 30 : variant().ticks() > 2 ? 2 : 4;
}

// Random frames, each different, at a load drawn from light to nearly full.
class Traffic {
 public:
  Traffic(ChannelRig& rig, Random& random)
      : rig_(rig), random_(random), mean_gap_(random.pick(std::array{125, 160, 700})) {}

  void run_to(BitTime end, NodeSet senders = kAll) {
    while (rig_.now() < end) {
      rig_.run_to(std::min(end, rig_.now() + random_.between(1, 2 * mean_gap_)));
      const NodeId node = random_.pick_node(senders);
      can::Frame frame{.id = static_cast<std::uint32_t>(random_.below(240) * kNodes + node),
                       .dlc = static_cast<std::uint8_t>(random_.between(2, 8))};
      for (int i = 0; i < frame.dlc; ++i) frame.data[i] = i < 2 ? count_ >> 8 * i : random_.below(256);
      ++count_;
      // An FD bus carries classic frames too.
      rig_.send(node, count_ % 5 == 0 ? can::AnyFrame(frame) : variant().frame(frame, variant().data_ratio));
    }
  }

 private:
  ChannelRig& rig_;
  Random& random_;
  int mean_gap_;
  unsigned count_ = 0;
};

NodeSet some_nodes(Random& random) { return random.below(kAll - 1) + 1; }

Fault some_cut(Random& random) {
  if (random.chance(0.5)) return LinkDown{random.pick_node(kAll)};
  return Split{some_nodes(random)};
}

struct Trouble {
  // What the bad medium reads, besides what is driven.
  std::function<NodeSet(Random&, BitTime, NodeSet low)> waveform{};
  // What strikes it at the start, and then every so often.
  std::function<void(Wire&, BusSet, Random&)> fault{};
  BitTime every = 1000 * kWindow;
  bool cut = false;
};

struct Damage {
  int differ = 0;  // runs
  int most_lost = 0;
};

// The good medium loses k frames in every window.
Damage with_one_bad_medium(const char* name, const Trouble& trouble, bool good_errs = true) {
  Damage damage;
  int passive = 0;
  int worst = 0;
  std::string failed;
  for (int seed = 0; seed < seeds(); ++seed) {
    Random random(seed);
    const auto bad = static_cast<BusId>(random.below(kBusCount));
    ChannelRig::Waveform waveform;
    if (trouble.waveform) {
      waveform = [&, noise = Random(seed, 1)](BitTime tick, BusId bus, NodeSet low) mutable {
        const BitTime bit = tick / variant().ticks();
        return bus == bad && bit > 100 && bit < 4 * kWindow ? trouble.waveform(noise, tick, low) : 0;
      };
    }
    ChannelRig rig(kNodes, kComputers, waveform, seed, {.muster = variant().muster}, variant().data_ratio);
    Traffic traffic(rig, random);
    if (trouble.cut) rig.wire.inject(bus_bit(bad), some_cut(random));
    BitTime good_errs_at = good_errs ? random.between(200, 2000) : 1000 * kWindow;
    BitTime fault_at = trouble.fault ? random.between(200, 2000) : 1000 * kWindow;
    while (std::min(good_errs_at, fault_at) < 4 * kWindow) {
      traffic.run_to(std::min(good_errs_at, fault_at));
      if (fault_at <= good_errs_at) {
        trouble.fault(rig.wire, bus_bit(bad), random);
        fault_at += random.between(trouble.every / 2, trouble.every * 3 / 2);
        continue;
      }
      rig.wire.inject(bus_bit(bad ^ 1),
                      random.chance(0.5) ? Fault{Burst{1}} : LastBit{0, random.between(1, 3)});
      good_errs_at += kWindow / kOmissions + 1500;
    }
    traffic.run_to(4 * kWindow);
    if (!rig.drain(kAll, 40 * kWindow) || !rig.agree(kAll)) {
      if (damage.differ++ < 5) failed += fmt::format(" {}", seed);
    }
    passive += rig.were_passive != 0 ? 1 : 0;
    if (rig.most_lost() > damage.most_lost) worst = seed;
    damage.most_lost = std::max(damage.most_lost, rig.most_lost());
  }
  fmt::print("{:<44} differ in {} of {} runs{}, passive in {}; at most {} lost in a window (seed {})\n", name,
             damage.differ, seeds(), failed, passive, damage.most_lost, worst);
  return damage;
}

// Each without and with a cut of the same medium. `most_lost` is for a window, in that order.
void expect_agreement(const std::string& name, Trouble trouble, std::array<int, 2> most_lost,
                      bool good_errs = true) {
  for (const bool cut : {false, true}) {
    trouble.cut = cut;
    const Damage damage =
        with_one_bad_medium((name + (cut ? ", and a cut" : "")).c_str(), trouble, good_errs);
    EXPECT_EQ(damage.differ, 0) << name << cut;
    EXPECT_LE(damage.most_lost, most_lost[cut ? 1 : 0]) << name << cut;
  }
}

Trouble lasting(const Fault& fault) {
  return {.fault = [fault](Wire& wire, BusSet bad, Random& /*random*/) { wire.inject(bad, fault); }};
}

// What the analysis allows for a medium that fails in one way, and half as much again for two.
constexpr std::array kOneWay{4 * kOmissions + 4, 6 * kOmissions + 6};

using OneBadMedium = VariantTest;
using TheOnlyMedium = VariantTest;
using BothMediaCut = VariantTest;
KESTREL_ON_EACH_VARIANT(OneBadMedium);
KESTREL_ON_EACH_VARIANT(TheOnlyMedium);
KESTREL_ON_EACH_VARIANT(BothMediaCut);

TEST_P(OneBadMedium, InABurst) { expect_agreement("burst", lasting(Burst{300}), kOneWay); }
TEST_P(OneBadMedium, WithNoise) { expect_agreement("noise", lasting(Noise{0.3, 0.5}), kOneWay); }
TEST_P(OneBadMedium, WithABadTransmitter) { expect_agreement("transmitter", lasting(BusOff{2}), kOneWay); }

TEST_P(OneBadMedium, WithOneWrongBitInEveryFrame) {
  const auto flip = [](Wire& wire, BusSet bad, Random& random) {
    if (wire.faults_waiting() == 0) wire.inject(bad, Flip{random.between(-12, 50), some_nodes(random)});
  };
  expect_agreement("one flip", {.fault = flip, .every = 100}, kOneWay);
}

TEST_P(OneBadMedium, WithSeveralWrongBitsInEveryFrame) {
  const auto flips = [](Wire& wire, BusSet bad, Random& random) {
    for (int left = wire.faults_waiting() == 0 ? random.between(2, 5) : 0; left > 0; --left)
      wire.inject(bad, Flip{random.between(-12, 60), some_nodes(random)});
  };
  expect_agreement("several flips", {.fault = flips, .every = 100}, kOneWay, false);
}

TEST_P(OneBadMedium, ThatDiesAndSticksByTurns) {
  const auto glitch = [](Wire& wire, BusSet bad, Random& random) {
    const Nanos length = random.between(1, random.pick(std::array{8, 30, 300})) * ChannelRig::kBit;
    wire.inject(bad, BusDown{random.chance(0.7), wire.now() + length});
  };
  expect_agreement("glitches", {.fault = glitch, .every = 700}, {12, 24}, false);
}

TEST_P(OneBadMedium, WhoseCutsMove) {
  const auto cut = [](Wire& wire, BusSet bad, Random& random) {
    wire.inject(bad, Split{some_nodes(random), wire.now() + random.between(1, 600) * ChannelRig::kBit});
  };
  expect_agreement("moving cuts", {.fault = cut, .every = 500}, {28, 28}, false);
}

TEST_P(OneBadMedium, WithRandomBitsWrongAtRandomNodes) {
  for (const double share : {0.01, 0.1, 0.5}) {
    const auto waveform = [share](Random& random, BitTime /*bit*/, NodeSet /*low*/) {
      return random.chance(share) ? some_nodes(random) : 0;
    };
    expect_agreement(fmt::format("{} of the bits", share), {.waveform = waveform}, {30, 36}, false);
  }
}

using OneBadFdMedium = VariantTest;
INSTANTIATE_TEST_SUITE_P(, OneBadFdMedium, testing::ValuesIn(kVariants.begin() + 2, kVariants.end()),
                         testing::PrintToStringParamName());

// Ringing spares slow bits.
TEST_P(OneBadFdMedium, WithOnlyFastBitsWrong) {
  for (const double share : {0.01, 0.1, 0.5}) {
    const auto waveform = [share](Random& random, BitTime tick, NodeSet /*low*/) {
      return (tick + 1) % variant().ticks() != 0 && random.chance(share) ? some_nodes(random) : 0;
    };
    expect_agreement(fmt::format("{} of the fast bits", share), {.waveform = waveform}, kOneWay, false);
  }
}

TEST_P(OneBadMedium, ThatCarriesASquareWave) {
  const int ticks = variant().ticks();
  for (const int half : std::set{1, 5, 24, ticks, 5 * ticks, 24 * ticks}) {
    const auto waveform = [half](Random& /*random*/, BitTime tick, NodeSet low) {
      return tick / half % 2 == 0 ? kAll & ~low : 0;
    };
    expect_agreement(fmt::format("square wave of {} ticks", 2 * half), {.waveform = waveform}, {16, 30},
                     false);
  }
}

// Senders take turns, as the protocol has them do in a burst.
TEST_P(TheOnlyMedium, IsNeverShutOutHoweverNoisy) {
  int differ = 0;
  for (int seed = 0; seed < 3 * seeds(); ++seed) {
    Random random(seed);
    ChannelRig rig(kNodes, kComputers, {}, seed, {.muster = variant().muster}, variant().data_ratio);
    Traffic traffic(rig, random);
    const auto cut = static_cast<BusId>(random.below(kBusCount));
    // In half the runs the cut comes when the other medium has already been shut out.
    rig.wire.inject(bus_bit(cut ^ 1), Noise{0.25, 0.3, 4 * kWindow * ChannelRig::kBit});
    traffic.run_to(random.chance(0.5) ? 0 : random.between(0, 10000));
    rig.wire.inject(bus_bit(cut), some_cut(random));
    traffic.run_to(4 * kWindow);
    const bool agreed = rig.drain(kAll, 40 * kWindow) && rig.agree(kAll);
    if (!agreed && (rig.misled | rig.were_passive) == 0 && differ++ < 8) fmt::print("seed {}\n", seed);
  }
  EXPECT_EQ(differ, 0);
}

// The part of a cut medium that holds a majority of the computers, if any does.
NodeSet majority_segment(const Fault& cut) {
  const auto* link = std::get_if<LinkDown>(&cut);
  const NodeSet side = link != nullptr ? only(link->node) : std::get<Split>(cut).side;
  return 2 * std::popcount(side & kComputers) > std::popcount(kComputers) ? side : kAll & ~side;
}

TEST_P(BothMediaCut, OneMajoritySegmentGoesOnAndNoNodeOfALargerOneIsLeftOut) {
  int crosswise = 0;
  for (int seed = 0; seed < 6 * seeds(); ++seed) {
    Random random(seed);
    ChannelRig rig(kNodes, kComputers, {}, seed, {.muster = variant().muster}, variant().data_ratio);
    Traffic traffic(rig, random);
    const std::array cuts{some_cut(random), some_cut(random)};
    const NodeSet a = majority_segment(cuts[0]);
    const NodeSet b = majority_segment(cuts[1]);
    const bool nested = (a | b) == a || (a | b) == b;
    crosswise += nested ? 0 : 1;
    const auto first = static_cast<BusId>(random.below(kBusCount));
    rig.wire.inject(bus_bit(first), cuts[first]);
    traffic.run_to(random.between(100, 3000));
    rig.wire.inject(bus_bit(first ^ 1), cuts[first ^ 1]);
    const BitTime since = rig.now();
    traffic.run_to(since + 2 * kWindow);
    const BitTime settled = rig.now();
    EXPECT_LE(rig.lost_at.size(), 30) << seed;
    traffic.run_to(since + 5 * kWindow);
    const NodeSet kept = nested ? a | b : a;
    EXPECT_TRUE(rig.drain(kept, rig.now() + kWindow) && rig.agree(kept, nested ? 0 : settled)) << seed;

    // Once the cuts are mended, everybody hears everybody.
    for (BusId bus = 0; bus < kBusCount; ++bus) rig.wire.lift(bus_bit(bus), cuts[bus]);
    traffic.run_to(rig.now() + kWindow);
    rig.drain(kAll, rig.now() + 10 * kWindow);
    const BitTime mended = rig.now();
    traffic.run_to(mended + 2 * kWindow);
    EXPECT_TRUE(rig.drain(kAll, rig.now() + kWindow) && rig.agree(kAll, mended)) << seed;
    for_each_node(kAll, [&](NodeId node) { EXPECT_EQ(rig.wire.gates(node).alone(rig.now()), 0) << seed; });
  }
  EXPECT_GT(crosswise, seeds());
}

}  // namespace
}  // namespace kestrel::wire
