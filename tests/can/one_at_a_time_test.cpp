#include "can/one_at_a_time.hpp"

#include <gmock/gmock.h>

namespace kestrel::can {
namespace {

using testing::ElementsAre;

class Adapter final : public Controllers {
 public:
  void load(BusId /*bus*/, int /*mailbox*/, const Frame& frame) override { ids.push_back(frame.id); }
  void abort(BusId /*bus*/, int /*mailbox*/) override { ADD_FAILURE() << "it cannot abort"; }
  [[nodiscard]] Activity activity(BusId /*bus*/) const override { return {}; }

  std::vector<std::uint32_t> ids;
};

class Mailboxes final : public OneAtATime {
 public:
  using OneAtATime::OneAtATime;
  void put(int mailbox, std::uint32_t id) {
    load(0, mailbox, {.id = id});
    hand_over(limit);
  }
  void pass(const Event& event) {
    hear(event);
    hand_over(limit);
  }
  void echo(std::uint32_t id) { pass({.frame = {.id = id}, .kind = EventKind::sent}); }

  std::uint32_t limit = 100;
};

TEST(OneAtATime, TheMostUrgentFrameThatIsStillWantedFollowsEachEcho) {
  Adapter adapter;
  Mailboxes mailboxes(adapter);
  mailboxes.put(0, 9);
  mailboxes.put(1, 5);
  mailboxes.put(2, 1);
  mailboxes.put(0, 3);
  mailboxes.abort(0, 2);
  mailboxes.pass({.frame = {.id = 9}, .kind = EventKind::send_failed});
  EXPECT_THAT(adapter.ids, ElementsAre(9));
  for (const std::uint32_t id : {9, 3, 5}) mailboxes.echo(id);
  EXPECT_THAT(adapter.ids, ElementsAre(9, 3, 5));
}

TEST(OneAtATime, AFrameGoesAgainIfItOrItsEchoMayBeLost) {
  Adapter adapter;
  Mailboxes mailboxes(adapter);
  mailboxes.put(0, 9);
  mailboxes.pass({.kind = EventKind::overrun});
  mailboxes.pass({.kind = EventKind::state, .state = ErrorState::passive});
  mailboxes.pass({.kind = EventKind::state, .state = ErrorState::bus_off});
  EXPECT_THAT(adapter.ids, ElementsAre(9, 9, 9));
}

TEST(OneAtATime, AFrameThatIsHeldBackDoesNotHoldUpOthers) {
  Adapter adapter;
  Mailboxes mailboxes(adapter);
  mailboxes.put(0, 100);
  mailboxes.put(1, 99);
  ++mailboxes.limit;
  mailboxes.echo(99);
  EXPECT_THAT(adapter.ids, ElementsAre(99, 100));
}

}  // namespace
}  // namespace kestrel::can
