// For how long a computer refuses a cell of which its sender has said that it is empty.
#include "protocol/core/policy/disputes.hpp"

#include "one_computer.hpp"

namespace kestrel::protocol::core {
namespace {

// The leader has proposed a message that nobody sent, and the stream's sender has said so.
class DisownedCell : public OneComputer {
 protected:
  DisownedCell() {
    pool_.put(cell_, 0xBAD, {}, context_.now);
    propose(0);
    hear_attestation();
  }
  void propose(Ballot ballot) {
    const Names names = pack(plan_, {&rank_, 1}, kAcceptNameBytes).names;
    Batch batch(plan_, pool_, arena_);
    batch.read(names, tip_.view);
    learner_.on_accept(
        Accept::of(learner_.open_round(), tip_.digest, {ballot, {to_word(names), batch.contents()}}),
        kBothBuses);
    disputes_.on_accept();
  }
  void hear_attestation() {
    const auto tell = [&](Disputes& whom, const can::Frame& frame) {
      whom.on_frame(header_of(plan_.ids[frame.base_id()], frame), {context_.now, context_.now, frame});
    };
    disputes_.challenge(cell_);
    tell(senders_disputes_, disputes_.offer(0).value());
    tell(disputes_, senders_disputes_.offer(0).value());
  }
  void sender_uses_the_cell() {
    outbox_.submit(rank_, 0, can::Bytes{7});
    learner_.discard(cell_);
    pool_.put(cell_, outbox_.masked_in(cell_).value(), {}, context_.now);
  }

  const Rank rank_ = Plan::kLead + 1;
  const CellNo cell_ = pool_.cell_at(rank_, 0);
  const struct : Pulse {
    [[nodiscard]] Nanos vehicle_time(Nanos local) const override { return local; }
  } pulse_{};
  Context sender_{plan_,
                  plan_.channels[rank_].node,
                  {context_.ports.controllers, context_.ports.listener, nullptr, &pulse_},
                  marks_};
  Pool senders_pool_{plan_, arena_};
  Transmitter queue_{sender_, lines_, arena_};
  VehicleClock senders_clock_{sender_, tip_, queue_};
  ReplayFilter replays_{plan_, vehicle_.all_nodes(), arena_};
  Log log_{sender_, tip_, queue_, arena_};
  Outbox outbox_{sender_, senders_pool_, replays_, thrift_, queue_, senders_clock_, log_, arena_};
  Disputes senders_disputes_{sender_, learner_, senders_pool_, outbox_};
  Disputes disputes_{context_, learner_, pool_, outbox_};  // it sends nothing in that cell
};

TEST_F(DisownedCell, StaysSoForThatValueButNotForOneWithAMessageThatItHasWitnessedSince) {
  EXPECT_EQ(disputes_.disowned(), cell_);
  sender_uses_the_cell();
  pool_[cell_].witnessed = true;
  EXPECT_EQ(disputes_.disowned(), cell_);
  propose(1);
  EXPECT_FALSE(disputes_.disowned());
}

TEST_F(DisownedCell, IsNoLongerOnceItsSenderAttestsAMessage) {
  sender_uses_the_cell();
  EXPECT_EQ(disputes_.disowned(), cell_);
  hear_attestation();
  EXPECT_FALSE(disputes_.disowned());
}

}  // namespace
}  // namespace kestrel::protocol::core
