// A breach gets a label only if the history shows that issue's mechanism.
#include "story.hpp"
#include "verify/known_issues.hpp"

namespace kestrel::verify {
namespace {

std::string label_on(const Story& story, std::string_view check) {
  for (const Finding& finding : story.judge().findings) {
    const auto breach = std::ranges::find(finding.first, check, &Violation::check);
    if (breach == finding.first.end()) continue;
    const std::string label = breach->known_issue.value();
    EXPECT_TRUE(label.empty() || !known_issue(label)->evidence.empty());
    return label;
  }
  return "no breach";
}

// fc-b's disk is full for good, and fc-c is away or has a full disk while 2,000 messages are delivered.
Story late_accept(FaultKind absence, int bitrate, Nanos accept_after) {
  Story story;
  story.view(kAll);
  story.vehicle().bitrate = bitrate;
  story.fault(FaultKind::disk_full, kFcB);
  story.fault(absence, kFcC, kBothBuses, 20s);
  if (absence != FaultKind::disk_full) story.view(kAll & ~only(kFcC));
  std::vector<std::pair<record::Event, Position>> waiting;
  for (; waiting.size() < 2000; story.wait(10ms)) {
    const record::Event message = story.submit(kRate);
    waiting.emplace_back(message, story.order(message));
  }
  story.wait(1ms);
  story.view(kAll);
  story.wait(accept_after);
  for (const auto& [message, position] : waiting) story.outcome(message, EventKind::accept, position);
  story.wait(1s);
  return story;
}

TEST(Labels, ALateAcceptIsALimitOnlyIfTheBusCannotCarryTheBacklog) {
  EXPECT_EQ(label_on(late_accept(FaultKind::link_down, 125'000, 90ms), "accept-time"),
            "accept-after-a-long-absence");
  EXPECT_EQ(label_on(late_accept(FaultKind::disk_full, 125'000, 90ms), "accept-time"),
            "accept-after-an-absence");
  Story linked = late_accept(FaultKind::link_down, 125'000, 90ms);
  linked.vehicle().hardware.cross_link_kbit_s = 100'000;
  EXPECT_EQ(label_on(linked, "accept-time"), "accept-after-an-absence");
}

TEST(Labels, ALateAcceptWithoutABacklogHasNone) {
  Story story = late_accept(FaultKind::disk_full, 1'000'000, 10ms);
  const record::Event message = story.submit(kRate);
  story.outcome(message, EventKind::accept, story.order(message), 70ms);
  story.wait(1s);
  EXPECT_EQ(label_on(story, "accept-time"), "");
}

TEST(Labels, ALateRemovalHasOneOnlyIfAReturningComputerIsNeeded) {
  for (const NodeId failed : {kFcB, kSun}) {
    for (const bool has_rejoined : {false, true}) {
      Story story;
      story.view(kAll);
      story.crash(kFcA);
      story.view(story.members);
      story.wait(30ms);
      story.restart(kFcA);
      story.wait(5ms);
      if (has_rejoined) story.view(kAll);
      story.wait(5ms);
      story.crash(failed);
      story.wait(30ms);
      EXPECT_EQ(label_on(story, "removal-time"),
                failed == kFcB && !has_rejoined ? "removal-needs-a-returning-computer" : "");
    }
  }
}

}  // namespace
}  // namespace kestrel::verify
