// No two flipped bits make a node deliver what nobody sent, or lose what was accepted.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "can/fragility.hpp"
#include "deploy/core_layout.hpp"
#include "rehearsal.hpp"
#include "wire/notation.hpp"

namespace kestrel::campaign {
namespace {

using protocol::core::Kind;
using testing::IsEmpty;

// Each frame's. The search takes minutes under the sanitizers, so threads share it.
std::vector<std::vector<wire::Escape>> escapes_of(std::span<const record::Attempt> attempts) {
  std::vector<std::vector<wire::Escape>> found(attempts.size());
  std::array<std::future<void>, 8> threads;
  for (std::size_t first = 0; first < threads.size(); ++first) {
    threads[first] = std::async(std::launch::async, [&, first] {
      for (std::size_t i = first; i < attempts.size(); i += threads.size())
        found[i] = wire::escapes(attempts[i].frame);
    });
  }
  for (std::future<void>& thread : threads) thread.get();
  return found;
}

// Tries every pair of flips on every frame of the job, and plays out those that pass the CRC.
class Exhaustion {
 public:
  void add(const sim::Job& job, NodeSet seen_by) {
    const deploy::CoreLayout layout(job.vehicle);
    const auto kind_of = [&](const can::Frame& frame) { return layout.plan().use_of(frame).kind; };
    const std::vector<record::Attempt> attempts = distinct_frames(job);
    const auto escapes = escapes_of(attempts);
    for (std::size_t i = 0; i < attempts.size(); ++i) {
      const record::Attempt& attempt = attempts[i];
      kinds.insert(kind_of(attempt.frame));
      for (const auto& [flips, accepted] : escapes[i]) {
        SCOPED_TRACE(fmt::format("{} at {} ns: {} {} read as {}", job.vehicle.name, attempt.start.count(),
                                 attempt.kind.data(), wire::format_frame(attempt.frame),
                                 wire::format_frame(accepted)));
        EXPECT_TRUE(can::fragile(attempt.frame));
        // Whatever its size.
        EXPECT_NE(kind_of(attempt.frame), Kind::data);
        EXPECT_NE(kind_of(accepted), Kind::data);
        EXPECT_THAT(wrong_or_lost(misread(job, attempt, flips, seen_by).verdict), IsEmpty());
        ++played;
      }
    }
  }

  std::set<Kind> kinds;
  int played = 0;
};

TEST(CrcEscape, NoFrameOfAnyKindCanBeMisreadToDoHarm) {
  Exhaustion exhaustion;
  for (const char* name : {"six-nodes", "kestrel-9"}) {
    sim::Job job = job_of(name, "campaign/every_frame.toml");
    job.vehicle.hardware.time_source = vehicle::TimeSource::bus;
    exhaustion.add(job, job.vehicle.all_nodes());
  }
  for (std::size_t kind = 0; kind <= protocol::core::kControlKinds; ++kind)
    EXPECT_TRUE(exhaustion.kinds.contains(static_cast<Kind>(kind))) << "no frame of kind " << kind;
  EXPECT_GT(exhaustion.played, 0);
}

// A known failure. Their senders do not search them.
TEST(CrcEscape, SomeControlFramesAreStillFragile) {
  const auto attempts = distinct_frames(job_of("kestrel-9", "campaign/every_frame.toml"));
  const auto fragile =
      std::ranges::count_if(attempts, [](const record::Attempt& one) { return can::fragile(one.frame); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fragile, 0), "fragile");
}

TEST(CrcEscape, NorOnOtherVehicles) {
  Exhaustion exhaustion;
  for (const char* name : {"nodes-3", "small-frames"}) {
    sim::Job job = job_of(name, "../scenarios/any-vehicle.toml");
    job.scenario.duration = std::chrono::seconds(2);
    exhaustion.add(job, job.vehicle.all_nodes());
  }
  sim::Job long_messages = job_of("long-messages", "campaign/every_frame.toml");
  long_messages.scenario.duration = std::chrono::seconds(1);
  exhaustion.add(long_messages, long_messages.vehicle.all_nodes());
  EXPECT_TRUE(exhaustion.kinds.contains(Kind::data));
}

// A frame that ends early may then fit.
TEST(CrcEscape, NorWhereMessagesHaveEverySize) {
  sim::Job job = job_of("kestrel-9", "campaign/every_frame.toml");
  job.scenario.duration = std::chrono::milliseconds(1500);
  for (int index = 0; vehicle::Stream & stream : job.vehicle.streams) {
    if (stream.class_index > 0) stream.bytes = index++ % 9;
  }
  Exhaustion exhaustion;
  exhaustion.add(job, job.vehicle.all_nodes());
  EXPECT_TRUE(exhaustion.kinds.contains(Kind::data));
}

// tests/campaign/unguarded shows that these runs deliver wrong data without can::fragile.
TEST(CrcEscape, TheCasesHaveNoHarmfulEscapeLeftToAimAt) {
  for (const auto& [job, seen_by] : escape_cases()) {
    Exhaustion exhaustion;
    exhaustion.add(job, seen_by);
    EXPECT_TRUE(exhaustion.kinds.contains(Kind::data));
  }
}

// It sends no message, but some of its control frames have escapes.
TEST(CrcEscape, NoPairOfFlipsAimedAtAnErrorPassiveSenderDoesHarm) {
  std::atomic<int> frames = 0;
  std::atomic<int> pairs = 0;
  const auto try_sender = [&](const char* name) {
    PassiveCase passive;
    passive.job.scenario.faults.back().node =
        static_cast<NodeId>(std::ranges::find(passive.job.vehicle.nodes, name, &vehicle::Node::name) -
                            passive.job.vehicle.nodes.begin());
    for (; passive.job.scenario.seed < 300; passive.vary()) {
      for (const record::Attempt& attempt : passive.frames()) {
        ++frames;
        EXPECT_NE(attempt.purpose, can::Purpose::data);
        for (const wire::Escape& escape : wire::passive_escapes(attempt.frame)) {
          SCOPED_TRACE(fmt::format("{}, seed {}: {} {} read as {}", name, passive.job.scenario.seed,
                                   attempt.kind.data(), wire::format_frame(attempt.frame),
                                   wire::format_frame(escape.accepted)));
          const Played played = misread(passive.job, attempt, escape.flips, passive.job.vehicle.all_nodes());
          EXPECT_THAT(wrong_or_lost(played.verdict), IsEmpty());
          ++pairs;
        }
      }
    }
  };
  std::vector<std::future<void>> threads;  // one after another, they take minutes under the sanitizers
  for (const char* name : {"imu", "camera", "fc-a", "fc-b"})
    threads.push_back(std::async(std::launch::async, try_sender, name));
  for (std::future<void>& thread : threads) thread.get();
  EXPECT_GT(frames, 100) << "too few senders were left error-passive";
  EXPECT_GT(pairs, 0) << "no escape was played";
}

TEST(CrcEscape, TheCampaignFindsOneToAim) {
  sim::Job job = escape_cases().back().job;
  job.scenario.duration = std::chrono::seconds(5);
  const std::size_t faults = job.scenario.faults.size();
  vehicle::Random random(1);
  aim_crc_escape(job, random);
  ASSERT_EQ(job.scenario.faults.size(), faults + 2);
  const Played played(job);
  EXPECT_NE(played.misled, 0) << "the flips hit nothing";
  EXPECT_THAT(wrong_or_lost(played.verdict), IsEmpty());
}

}  // namespace
}  // namespace kestrel::campaign
