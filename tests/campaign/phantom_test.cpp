// A minority of the computers read some other frame as a message that nobody submitted, while the rest get
// that frame as it was sent. Which stream, frame, computers and other faults is drawn from a seed.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "can/bits.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using vehicle::FaultKind;

enum class Fate : std::uint8_t { alive, dead, cut_off };

struct Setting {
  const char* vehicle;
  int misled;
  Fate sender;
  bool one_bus;
  bool noise;
};

std::vector<record::Attempt> clean_attempts(const sim::Job& job, BusId bus, Nanos from) {
  std::vector<record::Attempt> attempts = Played(job).attempts;
  std::erase_if(attempts, [&](const record::Attempt& attempt) {
    return attempt.bus != bus || attempt.start < from || !attempt.clean();
  });
  return attempts;
}

// Those that make `sent` read as `model` with some other payload. Any number of flips passes the CRC with the
// same chance as three.
std::optional<std::vector<int>> flips_into(const can::Frame& sent, can::Frame model,
                                           vehicle::Random& random) {
  const can::WireBits bits = can::encode(sent);
  for (int tries = 0; tries < 20; ++tries) {
    for (int i = 0; i < model.size(); ++i) model.data[i] = static_cast<std::uint8_t>(random.below(256));
    const can::WireBits misread = can::encode(model);
    if (misread.size != bits.size) continue;
    std::vector<int> flips;
    for (int bit = 0; bit < bits.size; ++bit) {
      if (misread.levels[bit] != bits.levels[bit]) flips.push_back(bit);
    }
    return flips;
  }
  return std::nullopt;
}

// Half of the draws have the first computer among them.
NodeSet draw_computers(NodeSet among, int count, vehicle::Random& random) {
  const NodeSet first = random.chance(0.5) ? among & only(0) : 0;
  return first | random.pick_nodes(among & ~first, count - std::popcount(first));
}

// The phantom has the identifier of a message that its sender, a listener, was just about to send.
std::optional<sim::Job> aim(const Setting& setting, std::uint64_t seed) {
  vehicle::Random random(seed);
  sim::Job job = job_of(setting.vehicle, "campaign/one_bus.toml");
  job.scenario.seed = seed;
  job.scenario.duration = 90ms;
  if (!setting.one_bus) job.scenario.faults.clear();
  if (setting.noise) {
    vehicle::Fault& noise = job.scenario.faults.emplace_back();
    noise.kind = FaultKind::noise;
    noise.at = 50ms;
    noise.frame_error_rate = 0.03;
    noise.last_bit_share = 0.3;
  }
  const auto bus = static_cast<BusId>(setting.one_bus ? 0 : random.below(kBusCount));
  const NodeSet computers = job.vehicle.computers();
  const auto class_index = static_cast<int>(random.below(job.vehicle.classes.size()));
  const auto models = clean_attempts(job, bus, random.between(60ms, 70ms));
  const auto model = std::ranges::find_if(models, [&](const record::Attempt& attempt) {
    if (attempt.purpose != can::Purpose::data || attempt.frame.size() < 4) return false;
    const vehicle::Stream& stream = job.vehicle.streams[attempt.stream];
    return stream.class_index == class_index && !contains(computers, stream.sender);
  });
  if (model == models.end()) return std::nullopt;

  const NodeId sender = job.vehicle.streams[model->stream].sender;
  const Nanos failure = model->start - 300us;
  if (setting.sender != Fate::alive) {
    vehicle::Fault& fault = job.scenario.faults.emplace_back();
    fault.kind = setting.sender == Fate::dead ? FaultKind::crash : FaultKind::link_down;
    fault.at = failure;
    fault.node = sender;
  }
  for (const record::Attempt& attempt : clean_attempts(job, bus, failure)) {
    const NodeSet receivers = computers & ~attempt.senders;
    if (attempt.start > failure + 4ms) break;
    if (contains(attempt.senders, sender) || std::popcount(receivers) < setting.misled) continue;
    const auto flips = flips_into(attempt.frame, model->frame, random);
    if (!flips) continue;
    flip_both(job, attempt.start, *flips, draw_computers(receivers, setting.misled, random));
    job.scenario.duration = attempt.start + 40ms;
    return job;
  }
  return std::nullopt;
}

struct Tally {
  int aimed = 0;
  int misled = 0;
  std::vector<std::string> wrong;  // scenario files, likewise below
  std::vector<std::string> restarted;
};

std::string save(const sim::Job& job, const Setting& setting) {
  const std::string path =
      fmt::format("{}phantom-{}-{}-{}{:d}{:d}-{}.toml", testing::TempDir(), setting.vehicle, setting.misled,
                  static_cast<int>(setting.sender), setting.one_bus, setting.noise, job.scenario.seed);
  std::ofstream(path) << vehicle::to_toml(job.scenario, job.vehicle);
  return path;
}

Tally attack(const Setting& setting, std::uint64_t seeds) {
  Tally tally;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const std::optional<sim::Job> job = aim(setting, seed);
    if (!job) continue;
    const Played played(*job);
    ++tally.aimed;
    tally.misled += played.misled != 0 ? 1 : 0;
    if (!played.verdict[verify::Promise::agreement].first.empty()) tally.wrong.push_back(save(*job, setting));
    if (played.verdict.tally.group_restarts > 0) tally.restarted.push_back(save(*job, setting));
  }
  return tally;
}

void attack_all(const char* vehicle, int misled, std::uint64_t usual_seeds) {
  const char* more = std::getenv("KESTREL_PHANTOM_SEEDS");  // NOLINT(concurrency-mt-unsafe): no thread yet
  const std::uint64_t seeds = more != nullptr ? std::stoull(more) : usual_seeds;
  std::vector<std::pair<Setting, std::future<Tally>>> attacks;
  for (const Fate fate : {Fate::alive, Fate::dead, Fate::cut_off}) {
    for (const bool one_bus : {true, false}) {
      for (const bool noise : {false, true}) {
        const Setting setting{vehicle, misled, fate, one_bus, noise};
        attacks.emplace_back(setting, std::async(std::launch::async, attack, setting, seeds));
      }
    }
  }
  for (auto& [setting, result] : attacks) {
    const Tally tally = result.get();
    fmt::print("sender {}, one bus {}, noise {}: {} aimed, {} misled, {} wrong, {} restarted\n",
               std::array{"alive", "dead", "cut off"}[static_cast<int>(setting.sender)], setting.one_bus,
               setting.noise, tally.aimed, tally.misled, tally.wrong.size(), tally.restarted.size());
    EXPECT_GT(tally.misled, 0) << "the flips hit nothing";
    EXPECT_THAT(tally.wrong, testing::IsEmpty());
    EXPECT_THAT(tally.restarted, testing::IsEmpty());
  }
}

TEST(Phantom, AtOneOfThreeComputersIsNeverDelivered) { attack_all("six-nodes", 1, 60); }
TEST(Phantom, AtOneOfFiveComputersIsNeverDelivered) { attack_all("kestrel-9", 1, 10); }
TEST(Phantom, AtTwoOfFiveComputersIsNeverDelivered) { attack_all("kestrel-9", 2, 10); }

}  // namespace
}  // namespace kestrel::campaign
