// Flips that pass the CRC and every check in a frame, alike at a majority of the computers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "deploy/core_layout.hpp"
#include "protocol/core/codec/data.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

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
    if (!run.garbled) continue;  // not all that passes the CRC is kept, and no sender misreads its own frame
    EXPECT_THAT(wrong_or_lost(run.verdict), IsEmpty())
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

std::ptrdiff_t frames_of(const Played& run, std::string_view kind) {
  return std::ranges::count_if(run.attempts,
                               [&](const record::Attempt& one) { return one.kind.data() == kind; });
}

// It is read as the frame that another, quiet sender is going to send next.
void read_as_anothers(bool by_that_sender_too) {
  sim::Job job = job_of("kestrel-9", "campaign/one_bus.toml");
  job.scenario.duration = 200ms;
  std::vector<record::Attempt> data = distinct_frames(job);
  std::erase_if(
      data, [](const record::Attempt& one) { return one.purpose != can::Purpose::data || one.start < 40ms; });
  int played = 0;
  for (std::size_t i = 0; i + 100 < data.size() && played < 10; i += 7) {
    NodeSet busy = 0;
    const auto other = std::ranges::find_if(std::span(data).subspan(i), [&](const record::Attempt& one) {
      const bool quiet = (std::exchange(busy, busy | one.senders) & one.senders) == 0;
      return quiet && one.start > data[i].start + 8ms && flips_between(data[i].frame, one.frame);
    });
    if (other == std::span(data).end()) continue;
    const NodeSet misled = job.vehicle.all_nodes() & ~(by_that_sender_too ? 0 : other->senders);
    const Played run = misread(job, data[i], *flips_between(data[i].frame, other->frame), misled);
    played += run.verdict.tally.group_restarts != 0 ? 1 : 0;  // or else it was void
    EXPECT_THAT(wrong_or_lost(run.verdict), IsEmpty())
        << job.vehicle.streams[data[i].stream].name << " read as " << job.vehicle.streams[other->stream].name;
  }
  EXPECT_EQ(played, 10);
}

TEST(Veto, AFrameThatIsReadAsAnothersIsDisowned) { read_as_anothers(true); }

TEST(Veto, SoIsOneThatThisOtherReadsRightly) { read_as_anothers(false); }

TEST(Veto, ASenderThatAloneMisreadsHarmsNobodyElse) {
  for (const char* name : {"kestrel-9", "six-nodes"}) {
    sim::Job job = job_of(name, "campaign/one_bus.toml");
    job.scenario.duration = 100ms;
    const deploy::CoreLayout layout(job.vehicle);
    std::ptrdiff_t vetoes = 0;
    for (NodeSet last_sender = 0; const record::Attempt& attempt : distinct_frames(job)) {
      if (attempt.purpose != can::Purpose::data || attempt.start < 40ms || vetoes >= 8) continue;
      const NodeSet misled = std::exchange(last_sender, attempt.senders) & ~attempt.senders;
      const auto flips = misreading(layout.plan(), attempt.frame);
      if (!flips || misled == 0) continue;
      const Played run = misread(job, attempt, *flips, misled);
      vetoes += frames_of(run, "veto");
      EXPECT_THAT(breaches(run.verdict), IsEmpty()) << name << " at " << attempt.start.count();
      EXPECT_LE(run.verdict.tally.exclusions, 1);
    }
    EXPECT_GE(vetoes, 8) << name;
  }
}

}  // namespace
}  // namespace kestrel::campaign
