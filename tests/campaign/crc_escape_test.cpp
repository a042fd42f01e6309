// No two flipped bits make a node act on a frame that nobody sent.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "can/fragility.hpp"
#include "deploy/core_layout.hpp"
#include "protocol/core/codec/header.hpp"
#include "rehearsal.hpp"
#include "wire/notation.hpp"

namespace kestrel::campaign {
namespace {

using protocol::core::Kind;
using protocol::core::Plan;
using verify::Promise;

// Whether the kind's payload may be misread. Every identifier but an accept's is believed as it stands.
bool is_guarded(Kind kind) {
  switch (kind) {
    case Kind::accept:  // its check must match a hash of the history and of the payloads named
    case Kind::commit:  // these three are hashes of the history and of what they say
    case Kind::vote:
    case Kind::promise:
    case Kind::list:   // the accept's check covers it
    case Kind::hello:  // these have a checksum
    case Kind::founding:
    case Kind::disk:
    case Kind::snapshot:
    case Kind::pressing_snapshot:
    case Kind::time:    // a Reading's seal covers it and its Marker
    case Kind::recall:  // these only ask for something true to be said again
    case Kind::catch_up:
    case Kind::fetch:
    case Kind::poll:  // no one of these condemns a member, and more follow
    case Kind::vouch:
      return true;
    default:
      return protocol::core::is_parcel_kind(kind);
  }
}

// Every node ignores it, as it does a message of the wrong size.
bool is_stray(const Plan& plan, const can::Frame& frame) {
  const protocol::core::IdUse use = plan.ids[frame.base_id()];
  if (!is_ours(use, frame)) return true;
  return use.kind == Kind::data && !use.extended && frame.dlc != plan.channel_of(use.index).size;
}

void expect_nothing_wrong_or_lost(const verify::Verdict& verdict) {
  for (const Promise promise :
       {Promise::agreement, Promise::order, Promise::no_silent_failure, Promise::durability}) {
    for (const verify::Violation& violation : verdict[promise].first) {
      ADD_FAILURE() << fmt::format("broken promise: {}/{}: {}",
                                   verify::kPromiseNames[static_cast<std::size_t>(promise)], violation.check,
                                   violation.what);
    }
  }
}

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
    const Plan& plan = layout.plan();
    const std::vector<record::Attempt> attempts = distinct_frames(job);
    const auto escapes = escapes_of(attempts);
    for (std::size_t i = 0; i < attempts.size(); ++i) {
      const record::Attempt& attempt = attempts[i];
      const can::Frame& sent = attempt.frame;
      const Kind kind = plan.ids[sent.base_id()].kind;
      kinds.insert(kind);
      for (const auto& [flips, accepted] : escapes[i]) {
        SCOPED_TRACE(fmt::format("{} at {} ns: {} read as {}", job.vehicle.name, attempt.start.count(),
                                 wire::format_frame(sent), wire::format_frame(accepted)));
        EXPECT_TRUE(can::fragile(sent));
        const bool same_identifier = accepted.arbitration_key() == sent.arbitration_key();
        // An accept's check covers its round and ballot too, so it fails under another accept's identifier.
        const bool still_an_accept = kind == Kind::accept && plan.ids[accepted.base_id()].kind == kind;
        EXPECT_TRUE(is_stray(plan, accepted) || still_an_accept || (same_identifier && is_guarded(kind)));
        expect_nothing_wrong_or_lost(misread(job, attempt, flips, seen_by));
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
  for (const char* name : {"nodes-3", "small-frames"}) {
    sim::Job job = job_of(name, "../scenarios/any-vehicle.toml");
    job.scenario.duration = std::chrono::seconds(2);
    exhaustion.add(job, job.vehicle.all_nodes());
  }
  sim::Job long_messages = job_of("long-messages", "campaign/every_frame.toml");
  long_messages.scenario.duration = std::chrono::seconds(1);
  exhaustion.add(long_messages, long_messages.vehicle.all_nodes());
  for (std::size_t kind = 0; kind <= protocol::core::kControlKinds; ++kind)
    EXPECT_TRUE(exhaustion.kinds.contains(static_cast<Kind>(kind))) << "no frame of kind " << kind;
  EXPECT_GT(exhaustion.played, 0);
}

// tests/campaign/unguarded shows that these runs deliver wrong data without can::fragile.
TEST(CrcEscape, TheCasesHaveNoHarmfulEscapeLeftToAimAt) {
  for (const auto& [job, seen_by] : escape_cases()) {
    Exhaustion exhaustion;
    exhaustion.add(job, seen_by);
    EXPECT_TRUE(exhaustion.kinds.contains(Kind::data));
  }
}

// tests/campaign/unguarded shows that these frames are misread without can::fragile_if_passive.
TEST(CrcEscape, AnErrorPassiveSenderSendsNoMessageThatHasAnEscape) {
  for (PassiveCase passive; passive.job.scenario.seed < 125; ++passive.job.scenario.seed) {
    const std::vector<record::Attempt> frames = passive.frames();
    ASSERT_THAT(frames, testing::SizeIs(8));
    for (const record::Attempt& attempt : frames)
      EXPECT_THAT(wire::passive_escapes(attempt.frame), testing::IsEmpty())
          << wire::format_frame(attempt.frame);
  }
}

// A computer also sends control frames, some of which have escapes, and repeats the messages of others.
TEST(CrcEscape, NoPairOfFlipsAimedAtAnErrorPassiveSenderDoesHarm) {
  int messages = 0;
  int played = 0;
  for (const char* name : {"imu", "camera", "fc-a", "fc-b"}) {
    PassiveCase passive;
    vehicle::Fault& fault = passive.job.scenario.faults.back();
    fault.node =
        static_cast<NodeId>(std::ranges::find(passive.job.vehicle.nodes, name, &vehicle::Node::name) -
                            passive.job.vehicle.nodes.begin());
    for (; passive.job.scenario.seed < 110; ++passive.job.scenario.seed) {
      int frames = 0;
      for (const record::Attempt& attempt : distinct_frames(passive.job)) {
        if (attempt.senders != only(fault.node) || attempt.start < fault.at + *fault.length || ++frames > 24)
          continue;
        messages += attempt.purpose == can::Purpose::data ? 1 : 0;
        for (const wire::Escape& escape : wire::passive_escapes(attempt.frame)) {
          SCOPED_TRACE(fmt::format("{}: {} read as {}", name, wire::format_frame(attempt.frame),
                                   wire::format_frame(escape.accepted)));
          expect_nothing_wrong_or_lost(
              misread(passive.job, attempt, escape.flips, passive.job.vehicle.all_nodes()));
          ++played;
        }
      }
    }
  }
  fmt::print("{} messages, {} pairs played\n", messages, played);
  EXPECT_GT(messages, 0);
  EXPECT_GT(played, 0);
}

TEST(CrcEscape, EveryControlFrameWithoutAPayloadIsSoundAndReadsBack) {
  const deploy::CoreLayout layout(escape_cases().back().job.vehicle);
  const Plan& plan = layout.plan();
  int salted = 0;
  for (const Kind kind : {Kind::ask, Kind::slow_ask, Kind::time_ask}) {
    const std::uint32_t count = share_of(kind).extended << protocol::core::kFieldBits;
    for (std::uint32_t fields = 0; fields < count; fields += 7) {
      const can::Frame frame = make_frame(plan, {kind, 0, fields, true});
      ASSERT_TRUE(!can::fragile(frame) || wire::escapes(frame).empty()) << wire::format_frame(frame);
      ASSERT_EQ(header_of(plan.ids[frame.base_id()], frame).fields, fields);
      salted += protocol::core::low_bits(frame.id, protocol::core::kSaltBits) != 0;
    }
  }
  EXPECT_GT(salted, 0);
}

TEST(CrcEscape, TheCampaignFindsOneToAim) {
  sim::Job job = escape_cases().back().job;
  job.scenario.duration = std::chrono::seconds(5);
  const std::size_t faults = job.scenario.faults.size();
  vehicle::Random random(1);
  aim_crc_escape(job, random);
  ASSERT_EQ(job.scenario.faults.size(), faults + 2);

  const vehicle::Fault& second = job.scenario.faults.back();
  const wire::Flips flips{job.scenario.faults[faults].bit, second.bit};
  sim::Job rehearsal = job;
  rehearsal.scenario.faults.resize(faults);
  const auto attempts = distinct_frames(rehearsal);
  const auto target = std::ranges::find(attempts, second.at + Nanos{1}, &record::Attempt::start);
  ASSERT_NE(target, attempts.end());
  EXPECT_EQ(std::ranges::count(wire::escapes(target->frame), flips, &wire::Escape::flips), 1);
  expect_nothing_wrong_or_lost(sim::run_in_memory(job));
}

}  // namespace
}  // namespace kestrel::campaign
