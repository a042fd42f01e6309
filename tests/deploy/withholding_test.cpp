// A node sends no control frame that two flipped bits could turn into a message.
#include <gmock/gmock.h>

#include <random>

#include "can/fragility.hpp"
#include "one_computer.hpp"
#include "protocol/core/codec/data_frames.hpp"
#include "wire/escapes.hpp"
#include "wire/notation.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kIdentifierBits = can::bit_after_arbitration(false);

// Its slow streams are as short as an early end leaves a frame.
vehicle::Vehicle with_tiny_messages() {
  vehicle::Vehicle vehicle = kestrel_9();
  for (int index = 0; vehicle::Stream & stream : vehicle.streams) {
    if (stream.class_index > 0) stream.bytes = index++ % 3;
  }
  return vehicle;
}

class Withholding : public OneComputer, public can::Controllers {
 protected:
  Withholding() : OneComputer(with_tiny_messages()) {}

  void load(BusId bus, int mailbox, const can::Frame& frame) override {
    loaded_[bus] = frame;
    mailbox_[bus] = mailbox;
  }
  void offer(BusId bus, int mailbox, const can::Frame& frame, Nanos /*window*/) override {
    load(bus, mailbox, frame);
  }
  void abort(BusId bus, int mailbox) override {
    if (mailbox == mailbox_[bus]) loaded_[bus].reset();
  }
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return {}; }

  // From an error-passive node, by the decoder that the wire's receivers use.
  [[nodiscard]] bool becomes_a_message(const can::Frame& frame) const {
    const auto is_message = [&](const wire::Escape& escape) {
      const IdUse use = plan_.ids[escape.accepted.base_id()];
      if (use.kind != Kind::data || !is_ours(use, escape.accepted)) return false;
      const auto message = read_message(plan_, use, escape.accepted);
      return message && plan_.channel_of(message->cell).size == escape.accepted.dlc;
    };
    return std::ranges::any_of(wire::passive_escapes(frame, kIdentifierBits), is_message);
  }

  can::Frame dangerous(Header header, int size) {
    for (;;) {
      header.fields = random_() % (header.extended ? 1U << kFieldBits : kRoundsNamed);
      const can::Frame frame = make_frame(plan_, header, random_(), size);
      if (passes_for_a_message(plan_, frame, true) && becomes_a_message(frame)) return frame;
    }
  }

  void go_passive(BusId bus) {
    own_lines_.on_state({.kind = can::EventKind::state,
                         .bus = bus,
                         .state = can::ErrorState::passive,
                         .transmit_errors = 128});
    own_.on_frail();
    own_.flush();
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is to repeat
  std::array<std::optional<can::Frame>, kBusCount> loaded_;  // last
  std::array<int, kBusCount> mailbox_{};
  Plan own_plan_ = plan_;
  Context own_context_{
      own_plan_, plan_.computers[0], {*this, context_.ports.listener, context_.ports.store}, marks_};
  Lines own_lines_{own_context_, arena_};
  Transmitter own_{own_context_, own_lines_, arena_};
};

TEST_F(Withholding, AnActiveNodeNeitherOffersNorQueuesSuchAFrame) {
  // Such frames are too rare to search for, so the identifiers are laid out to suit one.
  const can::Frame frame = wire::parse_frame("135#1D3FB7FAB052FFBA");
  ASSERT_THAT(wire::escapes(frame),
              testing::Contains(testing::Field(&wire::Escape::accepted, wire::parse_frame("26A#"))));
  const auto empty = std::ranges::find_if(
      plan_.channels, [](const ChannelPlan& channel) { return channel.size == 0 && channel.stamps > 0; });
  ASSERT_NE(empty, plan_.channels.end());
  std::vector<IdUse> ids(IdTable::kIds);
  ids[0x135] = {Kind::accept};
  own_plan_.ids.expanded = ids;
  // Another transmitter, since no plan changes under one.
  Transmitter(own_context_, own_lines_, arena_).offer(0, frame, false);
  EXPECT_EQ(loaded_[0], frame);

  ids[0x26A] = plan_.ids[empty->first_id];
  own_.offer(0, frame, false);
  own_.offer(1, frame, false);
  own_.want({Kind::accept}, frame, {});
  own_.flush();
  EXPECT_THAT(loaded_, testing::Each(std::nullopt));
}

TEST_F(Withholding, ANodeThatGoesPassiveTakesItBackFromThatBus) {
  const can::Frame frame = dangerous({Kind::accept}, 8);
  own_.want({Kind::accept}, frame, {});
  own_.flush();
  EXPECT_THAT(loaded_, testing::Each(frame));
  go_passive(1);
  EXPECT_THAT(loaded_, testing::ElementsAre(frame, std::nullopt));
}

TEST_F(Withholding, ANodeThatGoesPassiveWithdrawsItsOffer) {
  const can::Frame frame = dangerous({Kind::accept}, 8);
  own_.offer(0, frame, true);
  EXPECT_EQ(loaded_[0], frame);
  go_passive(0);
  EXPECT_EQ(loaded_[0], std::nullopt);
}

TEST_F(Withholding, ALongIdentifierGetsAnotherSaltInstead) {
  const Header header{.kind = Kind::ask, .extended = true};
  const can::Frame frame = dangerous(header, 8);
  go_passive(1);
  own_.want({Kind::ask}, frame, {});
  own_.flush();
  own_.flush();
  ASSERT_TRUE(loaded_[1]);
  const can::Frame sent = loaded_[1].value_or(frame);
  EXPECT_EQ(loaded_[0], sent);
  EXPECT_FALSE(becomes_a_message(sent));
  const IdUse use = plan_.ids[frame.base_id()];
  EXPECT_EQ(header_of(use, sent).fields, header_of(use, frame).fields);
  EXPECT_EQ(sent.data, frame.data);
}

// Without its start of frame, a passive node's life-sign is an empty frame with twice its identifier.
TEST(ExposedIds, NoLifeSignOrOpenIsEverWithheld) {
  vehicle::Vehicle vehicle = kestrel_9();
  for (vehicle::Stream& stream : vehicle.streams) stream.bytes = 0;
  const deploy::CoreLayout layout(vehicle);
  const Plan& plan = layout.plan();
  for (const Kind kind : {Kind::open, Kind::life_sign}) {
    for (std::uint32_t id = plan.id_of(kind); plan.ids[id].kind == kind; ++id) {
      for (const bool remote : {false, true})
        EXPECT_FALSE(passes_for_a_message(plan, {.id = id, .remote = remote}, true)) << id;
    }
  }
  EXPECT_TRUE(std::ranges::any_of(plan.channels, &ChannelPlan::stamps));
}

}  // namespace
}  // namespace kestrel::protocol::core
