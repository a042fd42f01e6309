// Searches of the real code for a run that the bench's checks fail. A stack cannot be copied, so each run
// starts from power-on.
#include <gtest/gtest.h>

#include "bench.hpp"
#include "protocol/core/codec/data.hpp"
#include "vehicle/random.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

// The frame with this number, counted from the start of a story, is hidden from those computers.
struct Omission {
  std::size_t frame = 0;
  NodeSet from = 0;
};

// Tells a story with one omission in every way, and with two in every way that hides each from one computer.
void search_omissions(std::size_t frames, const std::function<void(Bench&)>& prepare,
                      const std::function<void(Bench&)>& story) {
  const auto tell = [&](Omission first, Omission second) {
    SCOPED_TRACE(testing::Message() << "frame " << first.frame << " is hidden from the set " << first.from
                                    << ", and frame " << second.frame << " from " << second.from);
    Bench bench;
    prepare(bench);
    bench.hides = [&, before = bench.hides, start = bench.passed.size()](const Passage& one, NodeId node) {
      const auto hides = [&](Omission it) {
        return bench.passed.size() - 1 - start == it.frame && contains(it.from, node);
      };
      return before(one, node) || hides(first) || hides(second);
    };
    story(bench);
    EXPECT_TRUE(bench.gather());
    EXPECT_TRUE(bench.run_until([&] { return bench.sensor().status().settled; }));
  };
  for (std::size_t first = 0; first < frames && !testing::Test::HasFailure(); ++first) {
    for (NodeSet from = 1; from < 8; ++from) tell({first, from}, {});
    for (std::size_t second = first + 1; second < frames; ++second) {
      for (int pair = 0; pair < 9; ++pair) tell({first, only(pair / 3)}, {second, only(pair % 3)});
    }
  }
}

void work(Bench& bench, int ticks) {
  for (int tick = 0; tick < ticks; ++tick) {
    for (const StreamId stream : {0, 1}) bench.sensor().submit(stream);
    bench.run_for(5ms);
  }
}

void settle_in(Bench& bench) {
  bench.start_all();
  EXPECT_TRUE(bench.gather());
  bench.run_for(5ms);
}

TEST(Search, NoTwoOmissionsSpoilAFounding) {
  search_omissions(20, &Bench::start_all, [](Bench& bench) { work(bench, 6); });
}

TEST(Search, NoTwoOmissionsSpoilTheOrder) {
  search_omissions(14, settle_in, [](Bench& bench) { work(bench, 4); });
}

TEST(Search, NoTwoOmissionsSpoilACarry) {
  const auto fork = [](Bench& bench) {
    settle_in(bench);
    bench[2].crash();
    bench.hides = [](const Passage& one, NodeId node) { return one.kind == Kind::data && node == 1; };
    bench.sensor().submit(0);
    EXPECT_TRUE(bench.run_until([&] { return bench.passed.back().is(Format::stand); }));
    bench.hides = [](const Passage&, NodeId) { return false; };
    bench[2].start();
  };
  search_omissions(20, fork, [](Bench& bench) { work(bench, 4); });
}

void babble_and_restart(Bench& bench, NodeId node, NodeSet may_lose_disk, vehicle::Random& random) {
  bench[node].crash();
  for (int left = random.between(0, 20); left > 0; --left) {
    bench.repeat(node, random.below(kBabbleFrames));
    bench.run_for(random.between(Nanos{0}, 300us));
  }
  if (contains(may_lose_disk, node) && random.chance(0.7)) bench[node].replace_disk(false);
  bench[node].start();
}

// Every few milliseconds the weather changes: who is running, whose disk hangs, whose frames of which kinds
// wait, and who misses whose. The parameters are the number of computers and a batch of seeds.
class Storm : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(Storm, BreaksNoRuleOfSafety) {
  constexpr int kSeeds = 40;
  const auto [computers, batch] = GetParam();
  const NodeSet everyone = only(computers + 1) - 1;
  int delivered = 0;
  int carries = 0;
  std::size_t eras = 0;
  for (int seed = batch * kSeeds; seed < (batch + 1) * kSeeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    vehicle::Random random(seed);
    Bench bench(computers, seed);
    const NodeSet fragile = random.pick_nodes(everyone >> 1, bench.plan().crashes);
    bench.start_all();
    for (int spell = 0; spell < 60; ++spell) {
      const auto some = [&](double chance) {
        return random.chance(chance) ? random.pick_nodes(everyone, random.between(1, computers)) : 0;
      };
      bench.holds = [senders = some(0.2), kinds = random.next()](const Passage& one) {
        return contains(senders, one.from) && contains(kinds, static_cast<NodeId>(one.kind));
      };
      bench.hides = [&random, side = some(0.15), deaf = some(0.3)](const Passage& one, NodeId node) {
        return contains(side, one.from) != contains(side, node) ||
               (contains(deaf, node) && random.chance(0.2));
      };
      for (NodeId node = 0; node < computers; ++node) {
        Station& computer = bench[node];
        computer.syncs_hang = random.chance(0.1);
        if (random.chance(computer.running() ? 0.015 : 0.5))
          computer.running() ? computer.crash() : computer.start();
      }
      work(bench, 1);
      if (random.chance(0.05)) babble_and_restart(bench, random.pick_node(everyone), fragile, random);
    }
    delivered += static_cast<int>(bench.sensor().messages.size());
    carries += static_cast<int>(bench.count([](const Passage& one) { return one.is(Format::carry); }));
    eras += bench.eras.size();
  }
  // Or it would have searched nothing.
  EXPECT_GT(delivered, 5 * kSeeds);
  EXPECT_GT(carries, kSeeds / 8);
  EXPECT_GT(eras, kSeeds);
}

INSTANTIATE_TEST_SUITE_P(Search, Storm, testing::Combine(testing::Values(3, 4, 5), testing::Range(0, 8)));

}  // namespace
}  // namespace kestrel::protocol::core
