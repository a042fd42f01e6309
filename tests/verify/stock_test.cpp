#include "story.hpp"

namespace kestrel::verify {
namespace {

std::set<std::string> after_a_rejoin(Nanos reaction, Nanos takes) {
  Story story;
  story.vehicle().hardware.adapter = vehicle::Adapter::stock;
  story.vehicle().hardware.reaction = reaction;
  story.crash(kSun);
  story.wait(10ms);
  story.view(story.members);
  story.restart(kSun);
  story.wait(takes);
  story.view(kAll);
  return story.breaches();
}

TEST(StockAdapters, ARejoinMayTakeHalfASecondOrLongerIfTheyAreSlow) {
  for (const auto& [reaction, limit] : {std::pair(100us, 500ms), {1000us, 500ms}, {3000us, 1500ms}}) {
    EXPECT_THAT(after_a_rejoin(reaction, limit), IsEmpty());
    EXPECT_THAT(after_a_rejoin(reaction, limit + 1us), ElementsAre("recovery/rejoin-time"));
  }
}

TEST(StockAdapters, ANodeThatLosesItsOneCableMustBeRemoved) {
  Story story;
  story.fault(FaultKind::link_down, kSun, bus_bit(0));
  story.wait(story.vehicle().bound.removal + 1ms);
  EXPECT_THAT(story.breaches(), IsEmpty());
  story.vehicle().hardware.adapter = vehicle::Adapter::stock;
  EXPECT_THAT(story.breaches(), ElementsAre("membership/removal-time"));
}

}  // namespace
}  // namespace kestrel::verify
