// The default protocol's plan, and the codes that rest on it, for every example vehicle.
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "../protocol/log_bench.hpp"
#include "can/fragility.hpp"
#include "deploy/core_guardian.hpp"
#include "deploy/deployment.hpp"
#include "protocol/core/codec/group_frames.hpp"
#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/order/learner.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::deploy {
namespace {

namespace core = protocol::core;
using namespace std::chrono_literals;

class LayoutOf : public testing::TestWithParam<const char*> {
 protected:
  // A message for every cell of every stream.
  [[nodiscard]] std::vector<core::Message> messages() const {
    vehicle::Random random(1);
    std::vector<core::Message> all;
    for (const core::ChannelPlan& channel : plan_.channels) {
      for (int i = 0; channel.role == core::Role::stream && i < channel.cells(); ++i) {
        all.push_back({static_cast<core::CellNo>(channel.first_cell + i), random.between(0, 1) == 1,
                       core::low_bits(random.next(), 8 * channel.size), 1us * random.between(0, 1 << 30)});
      }
    }
    return all;
  }
  // Each form in which its sender may send it.
  [[nodiscard]] std::vector<can::Frame> frames_of(const core::Message& message) const {
    std::vector frames{core::long_frame(plan_, message, core::Kind::data)};
    const core::ChannelPlan& channel = plan_.channel_of(message.cell);
    if (channel.first_id == 0) return frames;
    const bool banded = plan_.classes[channel.class_index].banded();
    for (int band = 0; band < (banded ? channel.stamps : 1); ++band)
      frames.push_back(core::short_frame(plan_, message, banded ? band : core::stamp_of(plan_, message)));
    return frames;
  }

  vehicle::Vehicle vehicle_ =
      vehicle::load_vehicle(std::filesystem::path(KESTREL_SOURCE_DIR) / "vehicles" / GetParam());
  CoreLayout layout_{vehicle_};
  const core::Plan& plan_ = layout_.plan();
};

// A relay of the old one may meet the new one on a bus, where only identifiers arbitrate.
TEST_P(LayoutOf, TwoRequestsToJoinHaveTwoIdentifiers) {
  for (NodeId node = 0; node < plan_.nodes; ++node) {
    const auto id = [&](core::Nonce nonce) {
      return core::Join::frame(plan_, node, core::encode(core::Join{true, nonce})).id;
    };
    EXPECT_NE(id(1), id(2));
  }
}

TEST_P(LayoutOf, AMessageThatCameEarlyIsVisitedOnceTheWindowReachesIt) {
  std::vector<std::byte> memory(1 << 20);
  core::Arena arena(memory);
  core::Pool pool(plan_, arena);
  const core::Rank rank = plan_.rank_of_stream[0];
  const auto visited = [&] {
    bool found = false;
    pool.for_each_busy([&](core::Rank busy) { found |= busy == rank; });
    return found;
  };
  pool.put(pool.cell_at(rank, plan_.channels[rank].window), 0, {}, {});
  EXPECT_FALSE(visited());
  pool.consume(rank);
  EXPECT_TRUE(visited());
}

TEST_P(LayoutOf, PoolsHaveOneDigestOnlyIfTheSameMessagesWait) {
  std::vector<std::byte> memory(2 << 20);
  core::Arena arena(memory);
  core::Pool pool(plan_, arena);
  core::Pool newcomer(plan_, arena);
  const core::Rank rank = plan_.rank_of_stream[0];
  pool.put(pool.cell_at(rank, 0), 7, {}, {}).carried = 1;
  EXPECT_NE(pool.digest(), newcomer.digest());
  pool.consume(rank);
  pool.consume(plan_.member(0));
  EXPECT_NE(pool.digest(), newcomer.digest());
  newcomer.install(rank, pool.next(rank));
  EXPECT_EQ(pool.digest(), newcomer.digest());
  // What it heard before its snapshot will pass for a message of the next lap.
  newcomer.put(newcomer.cell_at(rank, -1), 7, {}, {}).carried = 1;
  EXPECT_NE(pool.digest(), newcomer.digest());
}

// With 16-bit tags, about four of these rivals would pass for the one that was decided.
TEST_P(LayoutOf, NoRivalValueSharesACommitOrAVote) {
  const auto commit = [&](core::Value value) {
    return core::tag_in(core::commit_frame(plan_, 0, core::commit_tag(7, value)));
  };
  const auto vote = [&](const core::Proposal& proposal) {
    return core::tag_in(core::vote_frame(plan_, 7, 0, proposal));
  };
  const core::Proposal first{0, {1, 0}};
  const core::Proposal second{1, {1, core::kRival}};
  ASSERT_EQ(commit(second.value), core::commit_tag(7, second.value));
  for (std::uint32_t contents = 1; contents < 1U << 18; ++contents) {
    const core::Proposal rival{2, {1, contents | core::kRival}};
    ASSERT_TRUE(commit(rival.value) != commit(first.value) && commit(rival.value) != commit(second.value));
    ASSERT_TRUE(vote(rival) != vote(first) && vote(rival) != vote(second));
  }
}

// So no late copy from before the removal is taken for a message of the sender's next membership.
TEST_P(LayoutOf, ARemovalMovesTheSendersStreamsPastAllThatMayBeInFlight) {
  core::LogBench bench(3, 0);
  protocol::Marks marks;
  core::Context context(plan_, 0, bench[0].context.ports, marks);
  std::vector<std::byte> memory(1 << 20);
  core::Arena arena(memory);
  core::Pool pool(plan_, arena);
  core::Learner learner(context, pool, arena);
  learner.install({.id = {1, 0}, .view = vehicle_.all_nodes()});

  const core::Rank rank = plan_.rank_of_stream[0];
  const core::CellNo in_flight = pool.cell_at(rank, 0);
  const std::array removal{plan_.member(plan_.channels[rank].node)};
  const core::Proposal proposal{0,
                                {core::to_word(core::pack(plan_, removal, core::kAcceptNameBytes).names), 0}};
  learner.on_accept(core::Accept::of(learner.open_round(), learner.tip().digest, proposal), kBothBuses);
  learner.advance(kNever);
  ASSERT_FALSE(contains(learner.tip().view, plan_.channels[rank].node));
  EXPECT_GE(pool.distance(in_flight), plan_.channels[rank].window);
}

TEST(IdRuns, GiveBackEveryUse) {
  std::mt19937 random(1);
  std::vector<core::IdUse> uses;
  while (uses.size() < 1500) {
    core::IdUse use{static_cast<core::Kind>(random() % 3), 0, 0, random() % 2 == 0};
    const auto stride = std::array{1, 1, 2, 7, 300}[random() % 5];
    const bool by_owner = random() % 2 == 0;
    for (auto steps = random() % (stride > 7 ? 2 : 9); steps > 0; --steps) {
      uses.insert(uses.end(), stride, use);
      by_owner ? ++use.owner : ++use.index;
    }
  }
  const IdRuns runs(uses);
  uses.resize(core::IdTable::kIds);
  for (std::uint32_t id = 0; id < uses.size(); ++id) ASSERT_EQ(runs.table()[id], uses[id]) << id;
}

TEST_P(LayoutOf, AMoreUrgentClassOutranksALessUrgentOne) {
  std::vector<std::pair<std::uint32_t, int>> classes_by_key;
  for (const core::Message& message : messages()) {
    for (const can::Frame& frame : frames_of(message))
      classes_by_key.emplace_back(frame.arbitration_key(), plan_.channel_of(message.cell).class_index);
  }
  std::ranges::sort(classes_by_key);
  EXPECT_TRUE(std::ranges::is_sorted(classes_by_key, {}, [](const auto& each) { return each.second; }));
}

TEST_P(LayoutOf, APressingSnapshotOutranksWhatCanFillABusInAStandstill) {
  using enum core::Kind;
  const auto first_id = [&](core::Kind kind) { return plan_.first_id[static_cast<std::size_t>(kind)]; };
  for (const core::Kind kind : {slow_ask, life_sign, poll, hello})
    EXPECT_LT(first_id(pressing_snapshot), first_id(kind));
}

TEST_P(LayoutOf, AMessageReadsBackWithADateThatIsNeverTooLate) {
  for (const core::Message& message : messages()) {
    for (const can::Frame& frame : frames_of(message)) {
      const core::IdUse& use = plan_.ids[frame.base_id()];
      const core::ClassPlan& of_class = plan_.classes[use.owner];
      const auto read = core::read_message(plan_, use, frame);
      ASSERT_TRUE(read && read->cell == message.cell && read->masked == message.masked);
      ASSERT_TRUE(!frame.extended || (read->lap == message.lap && !can::fragile(frame)));
      const Nanos early = message.date - core::date_of(plan_, use, frame, message.cell, message.date);
      ASSERT_GE(early, 0ns);
      const int steps = of_class.banded() ? core::short_stamp(plan_, message.cell, frame) + 1 : 1;
      ASSERT_LE(early,
                frame.extended ? core::kLongStampSlack * of_class.fine_step : steps * of_class.coarse_step);
    }
  }
}

TEST(Salts, ReachTheTopBitsOfAStamp) {
  const protocol::core::ClassPlan of_class{.stamp_bits = 12};
  const auto top = [&](std::uint32_t salt) { return stamp_pattern(of_class, salt) >> 8; };
  EXPECT_TRUE(top(1) != top(0) || top(2) != top(0) || top(3) != top(0));
}

TEST_P(LayoutOf, ASensorsGuardianPassesOnlyItsOwnDataAndNoVote) {
  std::vector<std::pair<can::Frame, NodeId>> senders;
  for (const core::Message& message : messages()) {
    for (const can::Frame& frame : frames_of(message))
      senders.emplace_back(frame, plan_.channel_of(message.cell).node);
  }
  for (NodeId node = 0; node < plan_.nodes; ++node) {
    const auto rules = core_guardian(plan_, node);
    const auto passes = [&](const can::Frame& frame) {
      return std::ranges::any_of(rules, [key = frame.arbitration_key()](const auto& rule) {
        return rule.first_key <= key && key <= rule.last_key;
      });
    };
    for (std::size_t i = 1; i < rules.size(); ++i) ASSERT_LT(rules[i - 1].last_key, rules[i].first_key);
    ASSERT_FALSE(passes({}));
    const bool computer = vehicle_.nodes[node].is_computer();
    for (const auto& [frame, sender] : senders) ASSERT_EQ(passes(frame), computer || sender == node);
    ASSERT_EQ(passes(core::commit_frame(plan_, 0, core::commit_tag(0, {}))), computer);
    for (core::Seat seat = 0; seat < plan_.seats(); ++seat)
      ASSERT_EQ(passes(core::vote_frame(plan_, 0, seat, {})), plan_.computers[seat] == node);
  }
}

TEST_P(LayoutOf, NamesUnpackToWhatWasPackedAndAFrameHoldsAtLeastOne) {
  vehicle::Random random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    std::vector<core::Rank> batch(random.between(1, 30));
    for (core::Rank& rank : batch)
      rank = static_cast<core::Rank>(random.between(0, std::ssize(plan_.odds) - 1));
    std::ranges::sort(batch);
    const auto named_once = [&](core::Rank a, core::Rank b) { return a == b && plan_.odds[a].again == 0; };
    batch.erase(std::ranges::unique(batch, named_once).begin(), batch.end());
    const int bytes = trial % 2 == 0 ? core::kAcceptNameBytes : 8;
    const core::Packed packed = core::pack(plan_, batch, bytes);
    ASSERT_LE(packed.names.size, bytes);
    ASSERT_TRUE(packed.count > 0 || bytes < 8);
    const bool all_fitted = packed.count == batch.size();
    for (int fewer = 0; all_fitted && bytes < 8 && fewer < packed.names.size; ++fewer)
      ASSERT_LT(core::pack_in(plan_, batch, fewer).count, batch.size());
    std::vector<core::Rank> unpacked(core::kMaxNames);
    unpacked.resize(core::unpack(plan_, packed.names, unpacked));
    batch.resize(packed.count);
    ASSERT_EQ(unpacked, batch);
  }
}

TEST_P(LayoutOf, ACellsLapAlternatesAcrossTheWrap) {
  std::vector<std::byte> memory(1 << 20);
  core::Arena arena(memory);
  core::Pool pool(plan_, arena);
  const auto widest = std::ranges::max_element(plan_.channels, {}, &core::ChannelPlan::window);
  const auto rank = static_cast<core::Rank>(widest - plan_.channels.begin());
  for (int next = 0; next < 5 * widest->cells(); ++next) {
    for (int ahead = 0; ahead < widest->cells(); ++ahead) {
      const core::CellNo cell = pool.cell_at(rank, ahead);
      ASSERT_EQ(pool.distance(cell), ahead);
      ASSERT_EQ(pool.coming_lap(cell), (next + ahead) / widest->cells() % 2 == 1);
    }
    pool.consume(rank);
  }
}

INSTANTIATE_TEST_SUITE_P(Examples, LayoutOf,
                         testing::Values("kestrel-9.toml", "nodes-3.toml", "nodes-64.toml",
                                         "streams-1000.toml", "slow-bus.toml", "hot-senders.toml"));

TEST(Rescue, TakesTheSecondCopiesOfPromptMessagesWhereTheyAreManyHoweverMuchBulkThereIs) {
  for (const auto& [name, many] :
       {std::pair("small-frames.toml", true), {"sporadic.toml", true}, {"kestrel-9.toml", false}}) {
    const CoreLayout layout(
        vehicle::load_vehicle(std::filesystem::path(KESTREL_SOURCE_DIR) / "vehicles" / name));
    const core::Plan& plan = layout.plan();
    const int usual = core::first_thrifty_class(plan, core::Need::room);
    ASSERT_GT(usual, plan.urgent_classes) << name;
    EXPECT_EQ(core::first_thrifty_class(plan, core::Need::rescue), many ? plan.urgent_classes : usual)
        << name;
  }
}

TEST(Counters, LowBitsGiveTheLatestValueAcrossAWrap) {
  EXPECT_EQ(core::latest_with(65, 1, 6), 65);
  EXPECT_EQ(core::latest_with(65, 62, 6), 62);
  EXPECT_EQ(core::latest_with(2, 60, 6), -4);
}

TEST(Topics, AFrameOfAnotherPlanIsNotRoutineWhateverItsIdentifier) {
  const auto deployment =
      deploy(vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/six-nodes.toml"), kDefaultProtocol);
  int tried = 0;
  for (std::uint32_t id = 0; id < can::kBaseIdCount; ++id) {
    if (deployment->label({.id = id, .dlc = 2}).name != "vote") continue;
    ++tried;
    EXPECT_EQ(deployment->topic({.id = id << 18, .extended = true, .dlc = 2}),
              static_cast<int>(core::Kind::unused));
  }
  EXPECT_GT(tried, 0);
}

}  // namespace
}  // namespace kestrel::deploy
