// When a computer sends a snapshot, and at which priority.
#include "one_computer.hpp"
#include "protocol/core/computer.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr Ask kFromAListener{Ask::For::snapshot, Ask::kNoTip};

can::Frame snapshot_frame(const Plan& plan, Seat seat, Snapshot::Id id, Word word) {
  return make_frame(plan, {Kind::snapshot, seat, static_cast<std::uint32_t>(encode(id)), true}, word,
                    sizeof(Word));
}

// The header of the snapshot's frame that is next to go on bus a.
std::optional<Header> next_part(const Plan& plan, const LogNode& ports) {
  std::optional<Header> next;
  for (const auto& frame : ports.mailboxes[0]) {
    if (!frame) continue;
    const Header header = header_of(plan.ids[frame->base_id()], *frame);
    const bool part = header.kind == Kind::snapshot || header.kind == Kind::pressing_snapshot;
    if (part && (!next || header.fields < next->fields)) next = header;
  }
  return next;
}

class Server : public OneComputer {
 protected:
  Server() {
    learner_.install({.id = {1, 5}, .view = vehicle_.all_nodes()});
    context_.now = 1s;
  }
  std::optional<Header> on_timer(bool stalled) {
    while (transmitter_.take_expired()) continue;
    server_.on_timer(stalled);
    transmitter_.flush();
    return next_part(plan_, bench_[0]);
  }
  std::optional<Header> on_ask(bool stalled) {
    server_.on_ask(kFromAListener, 0, stalled);
    return on_timer(stalled);
  }
  // It is asked, and another computer's snapshot of another state ends first.
  std::optional<Header> after_a_rival(bool stalled) {
    server_.on_ask(kFromAListener, 0, stalled);
    const can::Frame frame = snapshot_frame(plan_, 1, {.serial = 1}, 0);
    server_.on_frame(header_of(plan_.ids[frame.base_id()], frame), {.at = context_.now}, true, stalled);
    return on_timer(stalled);
  }

  SnapshotServer server_{context_, tip_, pool_, transmitter_, arena_};
};

TEST_F(Server, DoesNotBeginAgainForThoseThatAskMeanwhile) {
  ASSERT_TRUE(on_ask(false));
  transmitter_.cancel({Kind::snapshot, 0});  // as when it has been sent
  const auto next = on_ask(false);
  ASSERT_TRUE(next);
  EXPECT_EQ(decode<Snapshot::Id>(next->fields).index, 1);
}

TEST_F(Server, PressesOnceASnapshotHasFoundNoRoomOnTheBus) {
  EXPECT_EQ(on_ask(false).value().kind, Kind::snapshot);
  const Nanos end = context_.now + plan_.timing.exclusion;
  while (context_.now < end && on_ask(false).value().kind == Kind::snapshot)
    context_.now += plan_.timing.retry;
  EXPECT_LT(context_.now, end);
}

TEST_F(Server, PressesAtOnceInAStandstill) { EXPECT_EQ(on_ask(true).value().kind, Kind::pressing_snapshot); }

TEST_F(Server, LeavesTheAnswerToAComputerThatIsQuicker) { EXPECT_FALSE(after_a_rival(false)); }

TEST_F(Server, AnswersAsWellInAStandstillSinceItsStateMayBeTheLater) { EXPECT_TRUE(after_a_rival(true)); }

// A whole computer that is no member. It has taken a snapshot, and follows rounds by their names alone.
class Outsider : public OneComputer {
 protected:
  Outsider() {
    computer_.start(context_.now);
    learner_.install({.id = {1, 5}, .view = vehicle_.all_nodes() & ~only(context_.self), .leader = 1});
    hear_snapshot(tip_);
  }
  void hear_snapshot(const Tip& tip) {
    std::vector<Word> words(Snapshot::size(plan_));
    Snapshot::write(plan_, tip, pool_, words);
    for (std::uint16_t index = 0; index < words.size(); ++index)
      hear(snapshot_frame(plan_, 1, {index, static_cast<std::uint16_t>(tip.id.round)}, words[index]));
  }
  void hear(const can::Frame& frame) {
    wait(plan_.timing.frame);
    computer_.on_event(context_.now, {context_.now, context_.now - plan_.timing.frame / 2, frame});
  }
  void wait(Nanos time) {
    const Nanos end = context_.now + time;
    while (computer_.next_timer() <= end)
      computer_.on_timer(context_.now = std::max(context_.now, computer_.next_timer()));
    context_.now = end;
  }
  void skip_round_that_names(Rank rank) {
    const Proposal proposal{0, {to_word(pack(plan_, {&rank, 1}, kAcceptNameBytes).names), 1}};
    const Accept accept = Accept::of(learner_.open_round(), tip_.digest, proposal);
    hear(accept.frame(plan_));
    hear(commit_frame(plan_, accept.round, commit_tag(tip_.digest, proposal.value)));
    ASSERT_EQ(computer_.marks().counts[static_cast<std::size_t>(Mark::skipped_round)], 1);
  }
  void skip_round_on_a_list_of(Rank rank) {
    const CellNo list = pool_.cell_at(plan_.list, 0);
    const Word names = pack_in(plan_, {&rank, 1}, sizeof(Word)).names.code;
    hear(make_frame(plan_, {Kind::list, 1}, names ^ mask_of(list, false, sizeof(Word)), sizeof(Word)));
    skip_round_that_names(plan_.list);
  }
  [[nodiscard]] Tip true_state() const {
    Tip after = tip_;
    ++after.id.round;
    after.digest = 7;
    return after;
  }
  bool serves() {
    hear(kFromAListener.frame(plan_, Kind::slow_ask));
    for (const Nanos end = context_.now + plan_.seats() * plan_.timing.retry; context_.now < end;) {
      wait(plan_.timing.frame);
      if (next_part(plan_, bench_[0])) return true;
    }
    return false;
  }

  Computer computer_{plan_, context_.self, context_.ports, arena_};
  Rank last_ = static_cast<Rank>(plan_.channels.size() - 1);
};

TEST_F(Outsider, ServesTheStateAfterARoundWhoseNamesTheCommitHasConfirmed) {
  skip_round_that_names(last_);
  EXPECT_TRUE(serves());
}

TEST_F(Outsider, ServesNoStateThatRestsOnAListWhichNothingHasConfirmed) {
  skip_round_on_a_list_of(last_);
  EXPECT_FALSE(serves());
}

TEST_F(Outsider, TakesASnapshotOfTheRoundThatItHasGuessed) {
  skip_round_on_a_list_of(last_);
  hear_snapshot(true_state());
  EXPECT_TRUE(serves());
}

TEST_F(Outsider, TakesNoSnapshotOfARoundThatItIsSureOf) {
  skip_round_that_names(last_);
  const Digest before = computer_.digest_of_holdings();
  hear_snapshot(true_state());
  EXPECT_EQ(computer_.digest_of_holdings(), before);
}

// A correction leaves the kernel in its round, so two computers would own one ballot.
TEST_F(Outsider, KeepsItsLeaderWhateverAGarbledListSays) {
  skip_round_on_a_list_of(Plan::kLead);
  EXPECT_EQ(computer_.status().leader, plan_.computers[tip_.leader]);
}

}  // namespace
}  // namespace kestrel::protocol::core
