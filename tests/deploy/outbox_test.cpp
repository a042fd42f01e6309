// What a sender does with frames that have not gone out: when it repeats later ones, and what it refuses
// before a stop.
#include <gmock/gmock.h>

#include "one_computer.hpp"
#include "protocol/core/order/outbox.hpp"

namespace kestrel::protocol::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// No frame enters a mailbox until the test says so.
class Sender : public OneComputer {
 protected:
  static vehicle::Vehicle with_a_stream_of(int bytes) {
    vehicle::Vehicle vehicle = kestrel_9();
    vehicle::Stream& stream = vehicle.streams.back();
    stream.sender = static_cast<NodeId>(std::countr_zero(vehicle.computers()));
    stream.bytes = bytes;
    stream.burst = 3;
    stream.period = 1s;
    return vehicle;
  }
  explicit Sender(int bytes = 8) : OneComputer(with_a_stream_of(bytes)) {
    log_.on_admitted(0);
    outbox_.open();
  }
  void submit(Serial serial) { outbox_.submit(rank_, serial, std::array<std::uint8_t, 64>{}); }
  void let_frames_expire() {
    context_.now = context_.timers.at(Timer::expiry);
    int count = 0;
    for (; const auto expired = transmitter_.take_expired(); ++count)
      outbox_.on_expired(expired->tag.index, expired->loaded);
    ASSERT_GT(count, 0);
  }
  // Bus a carries the stream's frame that is so far ahead.
  void carry(int frame) {
    const CellNo cell = pool_.cell_at(rank_, frame);
    ASSERT_TRUE(sends(frame));
    transmitter_.cancel({Kind::data, cell});
    outbox_.on_carried({cell}, {.at = context_.now});
  }
  // Rounds order none of its messages, until a resend is due.
  void be_passed_over() {
    context_.now += plan_.class_of(rank_).resend;
    outbox_.on_advance(Outbox::Counters::current);
    outbox_.on_timer(context_.now, false);
  }
  // Keeps its messages out of the mailboxes from now on.
  void crowd_out() {
    for (std::uint16_t index = 0; index < plan_.mailboxes; ++index)
      transmitter_.want({Kind::answer, index}, {.id = index}, {});
    transmitter_.flush();
  }
  [[nodiscard]] std::vector<Serial> refused() {
    std::vector<Serial> serials;
    for (const auto& [serial, outcome] : bench_[0].outcomes) {
      EXPECT_EQ(outcome.word, Outcome::refused);
      serials.push_back(serial);
    }
    return serials;
  }
  [[nodiscard]] bool sends(int frame) const {
    return transmitter_.pending({Kind::data, pool_.cell_at(rank_, frame)});
  }

  ReplayFilter replays_{plan_, vehicle_.all_nodes(), arena_};
  Log log_{context_, tip_, transmitter_, arena_};
  Outbox outbox_{context_, pool_, replays_, thrift_, transmitter_, clock_, log_, arena_};
  Rank rank_ = plan_.rank_of_stream.back();
};

// Its copies could use up what the guardian allows the stream.
TEST_F(Sender, RepeatsNoMessageWhileAnEarlierOneHasNotGoneOut) {
  submit(0);
  submit(1);
  carry(1);
  be_passed_over();
  EXPECT_FALSE(sends(1));
  carry(0);
  be_passed_over();
  EXPECT_TRUE(sends(0));
  EXPECT_TRUE(sends(1));
}

using WindDown = Sender;

TEST_F(WindDown, RefusesWhatHasNeverBeenInAMailboxAndWhateverIsSubmittedLater) {
  submit(0);
  submit(1);
  outbox_.wind_down();
  submit(2);
  EXPECT_THAT(refused(), ElementsAre(0, 1, 2));
  EXPECT_TRUE(transmitter_.empty());
  EXPECT_TRUE(log_.settled()) << "a stop would give them a second outcome";
}

TEST_F(WindDown, KeepsAMessageThatHasBeenInAMailboxAlthoughItIsNoLonger) {
  submit(0);
  transmitter_.flush();
  crowd_out();
  submit(1);
  outbox_.wind_down();
  EXPECT_THAT(refused(), ElementsAre(1));
  EXPECT_TRUE(sends(0));
  EXPECT_FALSE(sends(1));
}

TEST_F(WindDown, KeepsItAfterThatFrameHasExpired) {
  submit(0);
  transmitter_.flush();
  crowd_out();
  for (int frame = 0; frame < 2; ++frame) {
    let_frames_expire();
    transmitter_.flush();
  }
  outbox_.wind_down();
  EXPECT_THAT(refused(), IsEmpty());
}

TEST_F(WindDown, RefusesAMessageWhoseFramesHaveAllExpiredUnloaded) {
  submit(0);
  crowd_out();
  let_frames_expire();
  outbox_.wind_down();
  EXPECT_THAT(refused(), ElementsAre(0));
}

TEST_F(WindDown, LeavesAMessageToTheLogOnceDeliveriesHaveStopped) {
  submit(0);
  log_.on_excluded();
  outbox_.wind_down();
  log_.stop();
  EXPECT_EQ(bench_[0].outcomes.count(0), 1);
}

class LongWindDown : public Sender {
 protected:
  LongWindDown() : Sender(64) {}
  void carry_parts(int count) {
    for (int part = 0; part < count; ++part) carry(part);
  }

  int parts_ = plan_.channels[rank_].parts;
};

TEST_F(LongWindDown, RefusesAMessageOnceIfAnyPartHasNeverBeenInAMailbox) {
  submit(0);
  carry_parts(parts_ - 1);
  outbox_.wind_down();
  EXPECT_THAT(refused(), ElementsAre(0));
  EXPECT_TRUE(transmitter_.empty());
  EXPECT_TRUE(outbox_.empty());
}

TEST_F(LongWindDown, KeepsAMessageWhoseLastPartHasBeenInOne) {
  submit(0);
  carry_parts(parts_ - 1);
  transmitter_.flush();
  submit(1);
  outbox_.wind_down();
  EXPECT_THAT(refused(), ElementsAre(1));
  EXPECT_TRUE(sends(parts_ - 1));
}

TEST_F(LongWindDown, KeepsAMessageOfWhichAPartIsWaitingToBeSentAgain) {
  submit(0);
  carry_parts(parts_);
  outbox_.repeat(pool_.cell_at(rank_, 0));
  outbox_.wind_down();
  EXPECT_THAT(refused(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::protocol::core
