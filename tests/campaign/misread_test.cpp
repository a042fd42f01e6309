// Three flips that pass the CRC, aimed afresh at each kind of message and shown to some of the computers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;

struct Aim {
  record::Attempt attempt;
  Triple flips;
};

// One for each class, on bus a, once the faults of the start are over.
std::vector<Aim> aims_in(const sim::Job& job) {
  std::vector<Aim> aims;
  std::set<int> classes;
  for (const record::Attempt& attempt : distinct_frames(job)) {
    if (attempt.purpose != can::Purpose::data || attempt.bus != 0 || attempt.start < 60ms) continue;
    const vehicle::Stream& stream = job.vehicle.streams[attempt.stream];
    if (classes.contains(stream.class_index) || contains(job.vehicle.computers(), stream.sender)) continue;
    if (const auto flips = three_flips(attempt.frame)) {
      aims.push_back({attempt, *flips});
      classes.insert(stream.class_index);
    }
  }
  return aims;
}

// The longest time in which no node delivers a new position, from `last` on.
struct Standstill : record::Observer {
  void on_delivery(const record::Delivery& delivery) override {
    if (delivery.first <= position || delivery.at < last) return;
    position = delivery.first;
    if (last < until) longest = std::max(longest, delivery.at - last);
    last = delivery.at;
  }
  Nanos last{};
  Nanos until{};
  Nanos longest{};
  record::Position position = 0;
};

struct Setting {
  const char* vehicle;
  NodeSet dead;
  std::vector<NodeSet> minorities;
};

sim::Job job_for(const Setting& setting, bool one_bus) {
  sim::Job job = job_of(setting.vehicle, "campaign/one_bus.toml");
  job.scenario.duration = 150ms;
  if (!one_bus) job.scenario.faults.clear();
  for_each_node(setting.dead, [&](NodeId node) {
    vehicle::Fault& crash = job.scenario.faults.emplace_back();
    crash.at = 10ms;
    crash.node = node;
  });
  return job;
}

// Node 0 leads, and node 1 is next.
const std::vector<Setting> kSettings{{"six-nodes", 0, {0b1, 0b10}},
                                     {"six-nodes", 0b100, {0b1, 0b10}},
                                     {"long-messages", 0, {0b1, 0b10}},
                                     {"kestrel-9", 0, {0b1, 0b11, 0b101, 0b110}},
                                     {"kestrel-9", 0b11000, {0b1, 0b100}}};

TEST(Misread, AMinoritysBytesAreNeverDeliveredAndTheRoundEnds) {
  for (const Setting& setting : kSettings) {
    for (const bool one_bus : {true, false}) {
      const sim::Job job = job_for(setting, one_bus);
      const std::vector<Aim> aims = aims_in(job);
      ASSERT_GE(aims.size(), 2);
      for (const auto& [attempt, flips] : aims) {
        for (const NodeSet minority : setting.minorities) {
          SCOPED_TRACE(fmt::format("{}, dead {:b}, one bus {}, {} misread by {:b}", setting.vehicle,
                                   setting.dead, one_bus, job.vehicle.streams[attempt.stream].name,
                                   minority));
          Standstill standstill;
          standstill.last = attempt.start;
          standstill.until = attempt.start + 10ms;
          sim::Job brief = job;
          brief.scenario.duration = attempt.start + 30ms;
          const verify::Verdict verdict = misread(brief, attempt, flips, minority, {&standstill});
          EXPECT_LT(standstill.longest, 5ms);
          const auto& marks = verdict.end.marks;
          EXPECT_GT(marks.at("mismatch"), 0) << "the flips hit nothing";
          for (const auto& finding : verdict.findings) {
            for (const auto& violation : finding.first) ADD_FAILURE() << violation.what;
          }
          EXPECT_EQ(marks.at("founding"), 1);
        }
      }
    }
  }
}

// The case's own flips miss whenever a frame moves by a microsecond, so this aims them afresh.
TEST(Misread, TheCaseOfThreeFlipsStillHitsTheLeader) {
  sim::Job job = job_of("six-nodes", "cases/three-flips-wrong-data/scenario.toml");
  const Nanos from = std::exchange(job.scenario.faults, {}).front().at;
  const auto frames = distinct_frames(job);
  const auto aim = std::ranges::find_if(frames, [&](const record::Attempt& attempt) {
    return attempt.purpose == can::Purpose::data && attempt.start >= from &&
           job.vehicle.streams[attempt.stream].name == "camera.image" && three_flips(attempt.frame);
  });
  ASSERT_NE(aim, frames.end());
  const verify::Verdict three = misread(job, *aim, *three_flips(aim->frame), only(0));
  EXPECT_GT(three.end.marks.at("mismatch"), 0);
  EXPECT_EQ(three.violations(), 0);
}

TEST(Misread, ASenderWhoseBytesLoseToAMajoritysIsRefusedAndGoesOn) {
  struct Outcomes : record::Observer {
    void on_event(const record::Event& event) override {
      if (event.kind == record::EventKind::excluded || event.stream != stream) return;
      // Those are from before its admission.
      const bool early =
          event.kind == record::EventKind::refuse && event.reason == Refusal::not_member && event.at < 20ms;
      count[early ? record::EventKind::submit : event.kind] += early ? -1 : 1;
      if (event.kind == record::EventKind::refuse && !early) {
        EXPECT_EQ(event.reason, Refusal::corrupted);
      }
    }
    StreamId stream = 0;
    std::map<record::EventKind, int> count;
  };
  for (const char* vehicle : {"six-nodes", "long-messages"}) {
    const sim::Job clean = job_for({vehicle, 0, {}}, true);
    for (const auto& [attempt, flips] : aims_in(clean)) {
      SCOPED_TRACE(clean.vehicle.streams[attempt.stream].name);
      sim::Job job = clean;
      add_flips(job.scenario, attempt.bus, attempt.start, flips, job.vehicle.computers());
      Outcomes outcomes;
      outcomes.stream = attempt.stream;
      sim::Extras extras;
      extras.observers.push_back(&outcomes);
      ASSERT_TRUE(delivered_wrong_data(sim::run_in_memory(job, extras)));
      EXPECT_EQ(outcomes.count[record::EventKind::refuse], 1);
      EXPECT_EQ(outcomes.count[record::EventKind::accept], outcomes.count[record::EventKind::submit] - 1);
    }
  }
}

}  // namespace
}  // namespace kestrel::campaign
