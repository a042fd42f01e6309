// Flips that pass the CRC and every check in a frame, alike at a majority of the computers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "deploy/core_layout.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;

constexpr NodeSet kEveryNode = ~NodeSet{0};

struct Misreaders {
  const char* vehicle;
  NodeSet nodes;
  NodeSet dead = 0;
  Nanos reaction = 20us;
};

void PrintTo(const Misreaders& misreaders, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << fmt::format("{}, misread by {:x}, dead {:x}", misreaders.vehicle, misreaders.nodes,
                      misreaders.dead);
}

// KESTREL_MISREADINGS sets how many frames each case aims at, for the figures in docs/corruption.md.
int aims_wanted() {
  const char* number = std::getenv("KESTREL_MISREADINGS");  // NOLINT(concurrency-mt-unsafe)
  return number != nullptr ? std::stoi(number) : 8;
}

class Vetoes : public testing::TestWithParam<Misreaders> {};

TEST_P(Vetoes, KeepAMajoritysWrongBytesFromEveryApplication) {
  const Misreaders& misreaders = GetParam();
  sim::Job job = job_of(misreaders.vehicle, "campaign/one_bus.toml");
  job.vehicle.hardware.reaction = misreaders.reaction;
  job.scenario.duration = 100ms + aims_wanted() * 10ms;
  for_each_node(misreaders.dead, [&](NodeId node) {
    vehicle::Fault& crash = job.scenario.faults.emplace_back();
    crash.at = 10ms;
    crash.node = node;
  });
  const deploy::CoreLayout layout(job.vehicle);
  int played = 0;
  for (int seen = 0; const record::Attempt& attempt : distinct_frames(job)) {
    if (attempt.purpose != can::Purpose::data || attempt.start < 40ms || ++seen % 5 != 0) continue;
    const auto flips = misreading(layout.plan(), attempt.frame);
    if (!flips) continue;
    const Played run = misread(job, attempt, *flips, misreaders.nodes & job.vehicle.all_nodes());
    const NodeSet computers = job.vehicle.computers();
    if (run.verdict.end.marks.at("veto") == 0 && !delivered_wrong_data(run.verdict)) {
      // Not all that passes the CRC is kept on the wire, and a computer does not misread its own frame.
      EXPECT_TRUE(run.misled == 0 || (attempt.senders & computers) != 0)
          << job.vehicle.streams[attempt.stream].name;
      continue;
    }
    EXPECT_THAT(breaches(run.verdict), testing::Each(testing::Not(testing::HasSubstr("agreement"))))
        << job.vehicle.streams[attempt.stream].name << " at " << attempt.start.count();
    if (++played == aims_wanted()) break;
  }
  EXPECT_EQ(played, aims_wanted());
}

INSTANTIATE_TEST_SUITE_P(
    Vehicles, Vetoes,
    testing::Values(Misreaders{"kestrel-9", kEveryNode}, Misreaders{"kestrel-9", 0b11111},
                    Misreaders{"kestrel-9", 0b00111}, Misreaders{"kestrel-9", 0b11100},
                    Misreaders{"kestrel-9", 0b00111, 0b11000}, Misreaders{"kestrel-9", kEveryNode, 0, 150us},
                    Misreaders{"six-nodes", kEveryNode}, Misreaders{"six-nodes", 0b011},
                    Misreaders{"six-nodes", 0b110}, Misreaders{"six-nodes", kEveryNode, 0b001},
                    Misreaders{"long-messages", kEveryNode}, Misreaders{"nodes-64", kEveryNode}));

}  // namespace
}  // namespace kestrel::campaign
