// The identifiers and guardians of each shipped vehicle, held against the frames of a faulty run.
#include <gmock/gmock.h>

#include <ranges>

#include "deploy/deployment.hpp"
#include "rehearsal.hpp"
#include "wire/notation.hpp"

namespace kestrel::campaign {
namespace {

class LayoutOf : public testing::TestWithParam<const char*> {
 protected:
  static sim::Job job_for(const char* vehicle) {
    sim::Job job = job_of(vehicle, "campaign/one_bus.toml");
    vehicle::Fault& crash = job.scenario.faults.front() = {};
    crash.at = std::chrono::milliseconds(50);
    crash.node = vehicle::kLeaderNode;
    crash.restart_after = std::chrono::milliseconds(30);
    crash.disk = vehicle::DiskFate::empty;
    return job;
  }

  const sim::Job job_ = job_for(GetParam());
  const std::unique_ptr<deploy::Deployment> deployment_ = deploy::deploy(job_.vehicle, job_.protocol);
  const std::vector<record::Attempt> frames_ = distinct_frames(job_);
};

TEST_P(LayoutOf, TheMostUrgentClassOutranksEveryOtherMessage) {
  std::vector<std::pair<std::uint32_t, Nanos>> deadlines_by_key;
  for (const record::Attempt& attempt : frames_) {
    if (attempt.stream == record::kNoStream) continue;
    const int class_index = job_.vehicle.streams[attempt.stream].class_index;
    deadlines_by_key.emplace_back(attempt.frame.arbitration_key(),
                                  job_.vehicle.classes[class_index].deadline);
  }
  std::ranges::sort(deadlines_by_key);
  ASSERT_FALSE(deadlines_by_key.empty());
  // A slower message may stand for a life-sign, so only the most urgent class is wholly apart.
  const Nanos least = std::ranges::min(deadlines_by_key | std::views::values);
  EXPECT_TRUE(std::ranges::is_partitioned(deadlines_by_key | std::views::values,
                                          [&](Nanos deadline) { return deadline == least; }));
}

TEST_P(LayoutOf, AGuardianPassesNoOtherNodesMessageOrVote) {
  for (NodeId node = 0; node < job_.vehicle.nodes.size(); ++node) {
    const auto rules = deployment_->guardian_rules(node);
    const auto passes = [&](const can::Frame& frame) {
      return std::ranges::any_of(rules, [key = frame.arbitration_key()](const auto& rule) {
        return rule.first_key <= key && key <= rule.last_key;
      });
    };
    for (std::size_t i = 1; i < rules.size(); ++i) ASSERT_LT(rules[i - 1].last_key, rules[i].first_key);
    ASSERT_FALSE(passes({}));
    for (const record::Attempt& attempt : frames_) {
      if (attempt.purpose != can::Purpose::data && attempt.purpose != can::Purpose::vote) continue;
      ASSERT_EQ(passes(attempt.frame), attempt.senders == only(node)) << wire::format_frame(attempt.frame);
    }
  }
}

TEST_P(LayoutOf, EveryFrameIsKnownAndLeavesTheGuestsIdentifiersFree) {
  constexpr std::uint32_t kFirstGuestId = 0x7E0;
  for (const record::Attempt& attempt : frames_) {
    ASSERT_NE(attempt.purpose, can::Purpose::foreign) << wire::format_frame(attempt.frame);
    ASSERT_LT(attempt.frame.base_id(), kFirstGuestId);
  }
}

INSTANTIATE_TEST_SUITE_P(Shipped, LayoutOf,
                         testing::Values("kestrel-9", "six-nodes", "nodes-3", "nodes-64", "long-messages",
                                         "slow-bus", "small-frames", "sporadic", "streams-1000"));

}  // namespace
}  // namespace kestrel::campaign
