// Two flipped bits can turn an accept's identifier into that of another round or ballot.
#include "can/fragility.hpp"
#include "one_computer.hpp"
#include "wire/escapes.hpp"
#include "wire/notation.hpp"

namespace kestrel::protocol::core {
namespace {

class MisreadAccept : public OneComputer {
 protected:
  // Opens that round with one message waiting, and returns the true accept for it.
  Accept begin(RoundNo round, Ballot ballot) {
    const auto rank = static_cast<Rank>(plan_.channels.size() - 1 - round % 7);
    pool_.put(pool_.cell_at(rank, 0), hash(round) & 0xFF, {}, context_.now);
    open(round);
    const Names names = pack(plan_, {&rank, 1}, kAcceptNameBytes).names;
    batch_.read(names, tip_.view);
    return Accept::of(round, tip_.digest, {ballot, {to_word(names), batch_.contents()}});
  }
  void open(RoundNo round) {
    learner_.install({.id = {1, 0}});  // which forgets all accepts
    learner_.install({.id = {1, round - 1}, .digest = hash(round), .view = vehicle_.all_nodes()});
  }
  // Whether it could vote for that accept or deliver it, at once or when the round that it names comes.
  bool believes(RoundNo round, const Accept& accept) {
    bool believed = false;
    for (RoundNo now = round; now < round + kRoundsNamed; ++now) {
      open(now);
      learner_.on_accept(accept, kBothBuses);
      believed |= learner_.grasp() == Learner::Grasp::verified;
    }
    return believed;
  }

  Batch batch_{plan_, pool_, arena_};
};

TEST_F(MisreadAccept, IsNotVerifiedUnderAnyOtherRoundOrBallot) {
  constexpr RoundNo kRound = 40;
  for (Ballot ballot = 0; ballot < 2 * kShortBallots; ++ballot) {
    const Accept sent = begin(kRound, ballot);
    Accept read = sent;
    for (read.round = 0; read.round < kRoundsNamed; ++read.round) {
      for (read.ballot = 0; read.ballot < 2 * kShortBallots; ++read.ballot)
        EXPECT_EQ(believes(kRound, read), read == sent) << ballot << ' ' << read.round << ' ' << read.ballot;
    }
  }
}

// Such flips shift the payload as well.
TEST_F(MisreadAccept, IsNotVerifiedAfterAnyTwoFlipsThatPassTheCrc) {
  int moved = 0;
  for (RoundNo round = 2; round < 2'000'000 && moved < 10; ++round) {
    const Accept sent = begin(round, round / kRoundsNamed % kShortBallots);
    const can::Frame frame = sent.frame(plan_);
    if (!can::fragile(frame)) continue;
    ASSERT_TRUE(believes(round, sent));
    for (const wire::Escape& escape : wire::escapes(frame)) {
      const IdUse use = plan_.ids[escape.accepted.base_id()];
      if (use.kind != Kind::accept || !is_ours(use, escape.accepted)) continue;
      const auto read = Accept::read(header_of(use, escape.accepted), escape.accepted);
      EXPECT_FALSE(read && believes(round, *read)) << wire::format_frame(frame);
      moved += escape.accepted.arbitration_key() != frame.arbitration_key() ? 1 : 0;
    }
  }
  EXPECT_GE(moved, 10);
}

}  // namespace
}  // namespace kestrel::protocol::core
