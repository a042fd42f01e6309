// One frame that most computers misread alike, and each kind of second fault aimed into its dispute.
//
// KESTREL_PROBES sets the cases for each kind of fault and of hardware, and KESTREL_FIRST_PROBE the first
// seed. KESTREL_KEEP names a folder for the inputs of those that fail.
#include <gmock/gmock.h>

#include <fstream>
#include <ranges>

#include "aims.hpp"
#include "protocol/core/codec/control.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::literals;
using vehicle::FaultKind;
using vehicle::Random;

enum class Rig : std::uint8_t { kestrel_9, six_nodes, usual, one_mailbox, slow_software, stock, fd };
constexpr auto kRigNames = std::to_array<const char*>(
    {"Kestrel9", "SixNodes", "Usual", "OneMailbox", "SlowSoftware", "Stock", "Fd"});

// A drawn vehicle has that share of its usual load.
sim::Job job_on(Rig rig, int seed, Random& random, double share = 1) {
  sim::Job job;
  if (rig <= Rig::six_nodes) {
    job = job_of(rig == Rig::kestrel_9 ? "kestrel-9" : "six-nodes", "campaign/one_bus.toml");
    if (random.chance(0.7)) job.scenario.faults.clear();
  } else {
    Recipe recipe = rig == Rig::stock ? stock_recipe(random)
                    : rig == Rig::fd  ? recipe_of("fd", random)
                                      : random_recipe(random);
    if (rig != Rig::stock) {
      const bool slow = rig == Rig::slow_software;
      recipe.hardware.tx_mailboxes = rig == Rig::one_mailbox ? 1 : random.pick(std::array{2, 3, 3, 8});
      recipe.hardware.reaction = random.pick(slow ? std::array{70us, 100us, 200us, 500us, 1200us}
                                                  : std::array{5us, 20us, 20us, 20us, 40us});
      recipe.hardware.reaction_spread = random.chance(0.3) ? recipe.hardware.reaction / 2 : 0us;
    }
    recipe.load *= share;
    job.vehicle = generate_vehicle(recipe, std::to_string(seed), random);
    if (rig == Rig::stock) fit_to_stock_adapters(job.vehicle);
  }
  if (random.chance(0.3)) job.vehicle.hardware.guardian = false;
  job.scenario.seed = seed;
  job.scenario.duration = (rig == Rig::stock ? 60'000 : 15'000) * job.vehicle.bit_time();
  return job;
}

// A misreading that is vetoed if nothing else goes wrong.
struct Dispute {
  sim::Job job;
  record::Attempt sent;
  NodeSet readers = 0;
  NodeSet witnesses = 0;  // its sender, and the node whose frame it is taken for
  Nanos objects_at{};
  Nanos objected_at{};
  Nanos vetoed_at{};
};

std::optional<Dispute> draw_dispute(const sim::Job& clean, const Aims& aims, Random& random) {
  const std::optional<Target> aim = aims.draw(random);
  if (!aim) return std::nullopt;
  Dispute dispute{clean, aim->sent};
  sim::Job& job = dispute.job;
  const Nanos start = aim->sent.start;
  job.scenario.duration =
      start + (job.vehicle.hardware.is_stock() ? 100'000 : 25'000) * job.vehicle.bit_time();
  dispute.readers = draw_misreaders(job.vehicle, aim->sent.senders, random) & ~aim->sent.senders;
  dispute.witnesses = aim->sent.senders | only(aim->taken_for);
  flip_both(job, start, aim->flips, dispute.readers);
  const Played run(job);
  const std::vector<record::Attempt> objections = frames_of_kind(run, "objection");
  std::vector<record::Attempt> vetoes = frames_of_kind(run, "veto");
  std::erase_if(vetoes, [&](const record::Attempt& one) { return (one.senders & dispute.witnesses) == 0; });
  // A record does not say whether an FD frame has passed its checks, but only then does a veto end the era.
  const bool kept = run.garbled || run.verdict.tally.group_restarts != 0;
  if (!kept || objections.empty() || vetoes.empty()) return std::nullopt;
  dispute.objects_at = objections.front().start;
  dispute.objected_at = objections.front().end;
  dispute.vetoed_at = vetoes.back().end;
  return dispute.vetoed_at > dispute.objected_at ? std::optional(dispute) : std::nullopt;
}

enum class Second : std::uint8_t {
  burst,
  flip,
  last_bit,
  both_buses_down,
  babble,
  reader_cut,
  reader_cut_early,
  reader_pause,
  reader_crash,
  reader_bus_off,
  minority_split,
  majority_split,
  sender_cut,
  sender_pause,
  sender_crash,
};
constexpr auto kSecondNames = std::to_array<std::string_view>(
    {"burst", "flip", "last_bit", "both_buses_down", "babble", "reader_cut", "reader_cut_early",
     "reader_pause", "reader_crash", "reader_bus_off", "minority_split", "majority_split", "sender_cut",
     "sender_pause", "sender_crash"});

// When the second fault begins: in the round of the misread frame, in the objection itself, or after that.
enum class Stage : std::uint8_t { vetoes, round, objection };
constexpr auto kStageNames = std::to_array<std::string_view>({"vetoes", "round", "objection"});

// Nothing, if the vehicle has no such nodes.
std::optional<vehicle::Fault> draw_fault(Second second, Stage stage, const Dispute& dispute, Random& random) {
  const vehicle::Vehicle& vehicle = dispute.job.vehicle;
  const NodeSet computers = vehicle.computers();
  const NodeSet bystanders = vehicle.all_nodes() & ~dispute.witnesses;
  const NodeSet readers = computers & bystanders & dispute.readers;
  const int minority = (std::popcount(computers) - 1) / 2;
  if (readers == 0 || (stage != Stage::vetoes && dispute.objects_at < dispute.sent.end)) return std::nullopt;
  vehicle::Fault fault;
  fault.at = random.between(second == Second::reader_cut_early ? dispute.sent.end : dispute.objected_at,
                            dispute.vetoed_at);
  // A fault that strikes a frame takes the next to begin.
  const bool strikes_frame = second <= Second::last_bit;
  if (stage == Stage::round) fault.at = random.between(dispute.sent.end, dispute.objects_at);
  if (stage == Stage::objection)
    fault.at = strikes_frame ? dispute.objects_at : random.between(dispute.objects_at, dispute.objected_at);
  fault.length = random.between(10, random.pick(std::array{100, 400, 3000, 30'000})) * vehicle.bit_time();
  const auto strike = [&](FaultKind kind, NodeSet nodes) {
    fault.kind = kind;
    fault.node = random.pick_node(nodes);
  };
  const auto split_off = [&](int count) {
    fault.kind = FaultKind::split;
    fault.nodes = random.pick_nodes(readers, count) | (random.next() & bystanders & ~computers);
  };
  switch (second) {
    case Second::burst:
      fault.kind = FaultKind::burst;
      fault.frames = random.between(1, random.pick(std::array{4, 40}));
      break;
    case Second::flip:
      fault.kind = FaultKind::flip;
      fault.bit = random.between(1, 60);
      fault.nodes = random.pick(
          std::array{NodeSet{0}, dispute.readers, dispute.sent.senders, only(random.pick_node(readers))});
      break;
    case Second::last_bit:
      fault.kind = FaultKind::last_bit;
      fault.nodes = random.chance(0.5) ? dispute.readers : only(random.pick_node(readers));
      break;
    case Second::both_buses_down:
      fault.kind = FaultKind::bus_down;
      fault.stuck = random.chance(0.5) ? vehicle::Stuck::dominant : vehicle::Stuck::recessive;
      break;
    case Second::babble:
      strike(FaultKind::babble, random.chance(0.6) ? readers : bystanders);
      fault.own_frames = random.chance(0.6);
      fault.newest = fault.own_frames && random.chance(0.5);
      break;
    case Second::reader_cut:
    case Second::reader_cut_early:
      strike(FaultKind::link_down, random.chance(0.7) ? readers : bystanders & dispute.readers);
      break;
    case Second::reader_pause:
      strike(FaultKind::pause, readers);
      break;
    case Second::reader_crash:
      strike(FaultKind::crash, readers);
      break;
    case Second::reader_bus_off:
      strike(FaultKind::bus_off, readers);
      break;
    case Second::minority_split:
      if (minority == 0) return std::nullopt;
      split_off(random.between(1, minority));
      break;
    case Second::majority_split:
      split_off(std::popcount(computers) / 2 + 1);
      break;
    case Second::sender_cut:
      strike(FaultKind::link_down, dispute.witnesses);
      break;
    case Second::sender_pause:
      strike(FaultKind::pause, dispute.witnesses);
      break;
    case Second::sender_crash:
      strike(FaultKind::crash, dispute.witnesses);
      break;
  }
  if (strikes_frame || fault.kind == FaultKind::crash) fault.length.reset();
  return fault;
}

// What became of a misreading. docs/corruption.md says what it would cost to prevent those in the middle.
enum class Outcome : std::uint8_t { stopped, sender_silenced, objection_missed, objection_lost, delivered };

// Judges by the record of the run alone, and not by what the probe meant to do.
class Judge : public record::Observer {
 public:
  Judge(const Dispute& dispute, const sim::Job& job) : dispute_(dispute), run_(job, {this}) {}

  void on_fault(const record::Fault& fault) override { faults_.push_back(fault); }
  void on_event(const record::Event& event) override {
    if (event.kind == record::EventKind::submit) submitted_.emplace(event.stream, event.data);
    // An outage that a member cannot outlast has cut it off.
    if (event.kind == record::EventKind::excluded &&
        std::ranges::any_of(
            faults_, [&](const record::Fault& one) { return is_outage(one) && event.at <= one.until; }))
      faults_.push_back({.at = event.at, .until = event.at, .kind = FaultKind::pause, .node = event.node});
  }
  void on_delivery(const record::Delivery& delivery) override {
    for (const record::HistoryEntry& entry : delivery.entries) {
      if (entry.is_view() || submitted_.contains({entry.stream, entry.data})) continue;
      for_each_node(delivery.nodes, [&](NodeId node) { wronged_at_.emplace(node, delivery.at); });
    }
  }

  [[nodiscard]] Outcome outcome() const {
    // Wrong bytes may be those of another message.
    if (wronged_at_.empty() && !delivered_wrong_data(run_.verdict)) return Outcome::stopped;
    Outcome worst = Outcome::stopped;
    for (const auto& [node, at] : wronged_at_) worst = std::max(worst, outcome_at(node, at));
    return wronged_at_.empty() ? outcome_at(kNoNode, kNever) : worst;
  }

 private:
  [[nodiscard]] Outcome outcome_at(NodeId reader, Nanos at) const {
    for (const record::Fault& fault : faults_) {
      if (fault.at <= at && (silenced_by(fault) & ~vetoers_heard(reader, fault, at)) != 0)
        return Outcome::sender_silenced;
    }
    bool missed = false;
    for (const record::Attempt& one : frames_of_kind(run_, "objection")) {
      if (one.start <= dispute_.sent.start) continue;
      if (one.end <= at && reaches(one, reader)) return Outcome::delivered;
      missed |= is_cut_off(reader, one);
    }
    if (missed) return Outcome::objection_missed;
    // Dead buses are like idle ones to a reader, and a babbler's first frame like any other until it ends.
    const std::vector<record::Attempt> babbles = frames_of_kind(run_, "foreign");
    const bool lost =
        std::ranges::any_of(faults_,
                            [&](const record::Fault& one) { return one.at <= at && is_outage(one); }) ||
        std::ranges::any_of(babbles | std::views::take(1),
                            [&](const record::Attempt& one) { return one.start <= at && at <= one.end; });
    return lost ? Outcome::objection_lost : Outcome::delivered;
  }

  // Some vehicles have one dead bus throughout.
  [[nodiscard]] bool is_outage(const record::Fault& fault) const {
    return fault.kind == FaultKind::bus_down && fault.at >= dispute_.sent.start;
  }

  // The witnesses that have stopped, or have no majority of the computers beside them.
  [[nodiscard]] NodeSet silenced_by(const record::Fault& fault) const {
    const NodeSet computers = dispute_.job.vehicle.computers();
    NodeSet nodes = 0;
    if (fault.kind == FaultKind::split) {
      for (const NodeSet side : {fault.side, ~fault.side})
        nodes |= 2 * std::popcount(side & computers) <= std::popcount(computers) ? side : 0;
    } else if (fault.kind == FaultKind::crash || fault.kind == FaultKind::pause ||
               fault.kind == FaultKind::link_down || fault.kind == FaultKind::driven_off) {
      nodes = only(fault.node);
    }
    return nodes & dispute_.witnesses;
  }

  // Those that the fault has not kept from their say: by `at` the reader has had their veto, and no read-back
  // has followed while the fault lasted. From the rest it has heard only what it would if they had sent those
  // bytes, missed a frame and then failed.
  [[nodiscard]] NodeSet vetoers_heard(NodeId reader, const record::Fault& fault, Nanos at) const {
    NodeSet nodes = 0;
    for (const record::Attempt& one : run_.attempts) {
      if (one.start <= dispute_.sent.start || one.end > at || !reaches(one, reader)) continue;
      if (one.kind.data() == "veto"sv) nodes |= one.senders;
      if (one.kind.data() != "read_back"sv || one.start >= fault.until) continue;
      const StreamId stream = protocol::core::kReadBack.value(one.frame).stream;
      nodes &= ~only(dispute_.job.vehicle.streams[stream].sender);
    }
    return nodes;
  }

  [[nodiscard]] bool reaches(const record::Attempt& frame, NodeId reader) const {
    // A reader that is out of step after a cut leaves a stub in the record.
    const bool is_whole = frame.end - frame.start >= can::unstuffed_bits(0) * dispute_.job.vehicle.bit_time();
    return is_whole && frame.accepted && (reader == kNoNode || !contains(frame.missed, reader)) &&
           !is_cut_off(reader, frame);
  }

  // From all the senders of that frame.
  [[nodiscard]] bool is_cut_off(NodeId reader, const record::Attempt& frame) const {
    return reader != kNoNode && std::ranges::any_of(faults_, [&](const record::Fault& fault) {
             if (fault.at >= frame.end) return false;
             if (fault.kind == FaultKind::split) {
               const NodeSet side = contains(fault.side, reader) ? fault.side : ~fault.side;
               return (frame.senders & side) == 0 && fault.until > frame.start;
             }
             if (fault.until <= frame.start) return false;
             return (fault.kind == FaultKind::link_down || fault.kind == FaultKind::bus_off) &&
                    fault.node == reader;
           });
  }

  const Dispute& dispute_;
  std::vector<record::Fault> faults_;
  std::set<std::pair<StreamId, can::Bytes>> submitted_;
  std::map<NodeId, Nanos> wronged_at_;
  Played run_;
};

void keep(const sim::Job& job, const std::string& name) {
  const char* folder = std::getenv("KESTREL_KEEP");  // NOLINT(concurrency-mt-unsafe)
  if (folder == nullptr) return;
  std::ofstream(fmt::format("{}/{}-vehicle.toml", folder, name)) << to_toml(job.vehicle);
  std::ofstream(fmt::format("{}/{}-scenario.toml", folder, name)) << to_toml(job.scenario, job.vehicle);
}

class VetoProbe : public testing::TestWithParam<Rig> {};

TEST_P(VetoProbe, NoSecondFaultGetsAMisreadingPastAnObjectionAndALivingSender) {
  constexpr int kDisputesOnAVehicle = 4;
  const char* rig = kRigNames[static_cast<int>(GetParam())];
  const int wanted = setting("KESTREL_PROBES", 60);
  std::map<std::string, std::array<int, 5>> counts;
  const int first = setting("KESTREL_FIRST_PROBE", 1);
  for (int seed = first, disputes = 0; disputes < wanted && seed < first + wanted; ++seed) {
    Random random(seed);
    Random for_early(-seed);
    sim::Job clean = job_on(GetParam(), seed, random);
    clean.vehicle.may_consent = false;
    const Aims aims(clean, 3000 * clean.vehicle.bit_time());
    for (int tries = 0, here = 0; tries < 60 && here < kDisputesOnAVehicle; ++tries) {
      const std::optional<Dispute> dispute = draw_dispute(clean, aims, random);
      if (!dispute) continue;
      ++here;
      ++disputes;
      for (std::size_t kind = 0; kind < kSecondNames.size(); ++kind) {
        const auto second = static_cast<Second>(kind);
        for (const Stage stage : {Stage::vetoes, disputes % 2 == 0 ? Stage::round : Stage::objection}) {
          if (stage != Stage::vetoes &&
              (second == Second::reader_cut_early || second > Second::minority_split))
            continue;
          const auto fault = draw_fault(second, stage, *dispute, stage == Stage::vetoes ? random : for_early);
          if (!fault) continue;
          sim::Job job = dispute->job;
          job.scenario.faults.push_back(*fault);
          job.scenario.duration += fault->length.value_or(0ns);
          const Outcome outcome = Judge(*dispute, job).outcome();
          const std::string probe =
              fmt::format("{}-{}-in-{}", rig, kSecondNames[kind], kStageNames[static_cast<int>(stage)]);
          ++counts[probe][static_cast<int>(outcome)];
          if (outcome != Outcome::delivered) continue;
          const std::string name = fmt::format("{}-{}-{}", probe, seed, here);
          ADD_FAILURE() << name << " delivered wrong bytes";
          keep(job, name);
        }
      }
    }
  }
  EXPECT_EQ(counts.size(), kSecondNames.size() + 2 * static_cast<std::size_t>(Second::minority_split));
  for (const auto& [probe, count] : counts) {
    const auto [stopped, silenced, missed, lost, delivered] = count;
    fmt::print(
        "{}: {} stopped, {} with the sender silenced, {} with the objection missed, {} with it lost, {} "
        "delivered\n",
        probe, stopped, silenced, missed, lost, delivered);
    EXPECT_GT(stopped + silenced + missed + lost + delivered, wanted / (probe.ends_with("vetoes") ? 5 : 10))
        << probe;
  }
}

INSTANTIATE_TEST_SUITE_P(, VetoProbe,
                         testing::Values(Rig::kestrel_9, Rig::six_nodes, Rig::usual, Rig::one_mailbox,
                                         Rig::slow_software, Rig::stock, Rig::fd),
                         [](const auto& rig) { return kRigNames[static_cast<int>(rig.param)]; });

// Of each kind in turn: none, then one, then one and another that is drawn. They begin within two beats.
sim::Job with_further_faults(Dispute dispute, std::size_t turn, const protocol::core::Timing& timing,
                             Random& random) {
  sim::Job job = dispute.job;
  const std::size_t kinds = kSecondNames.size();
  for (std::size_t added = 0; added * kinds < turn; ++added) {
    dispute.vetoed_at =
        dispute.sent.end + random.pick(std::array{timing.frame, timing.lull, 2 * timing.beat});
    const auto second = static_cast<Second>(added == 0 ? turn % kinds : random.below(kinds));
    if (const auto fault = draw_fault(second, Stage::vetoes, dispute, random)) {
      job.scenario.faults.push_back(*fault);
      job.scenario.duration += fault->length.value_or(0ns);
    }
  }
  return job;
}

// Where every message has its sender's consent, nothing is excused.
class ConsentProbe : public testing::TestWithParam<Rig> {};

TEST_P(ConsentProbe, NoFaultsGetOneMisreadFrameDelivered) {
  constexpr int kMisreadingsOnAVehicle = 4;
  const char* rig = kRigNames[static_cast<int>(GetParam())];
  const int wanted = setting("KESTREL_PROBES", 20);
  const int first = setting("KESTREL_FIRST_PROBE", 1);
  int misreadings = 0;
  int probes = 0;
  for (int seed = first; misreadings < wanted && seed < first + 20 * wanted; ++seed) {
    Random random(seed);
    const sim::Job clean = job_on(GetParam(), seed, random, GetParam() == Rig::stock ? 0.2 : 0.4);
    const deploy::CoreLayout layout(clean.vehicle);
    if (!layout.plan().consents()) continue;
    const protocol::core::Timing& timing = layout.plan().timing;
    const Aims aims(clean, 3000 * timing.bit);
    for (int tries = 0, here = 0; tries < 60 && here < kMisreadingsOnAVehicle; ++tries) {
      const std::optional<Target> aim = aims.draw(random);
      if (!aim) continue;
      Dispute dispute{clean, aim->sent};
      dispute.job.scenario.duration = aim->sent.start + 10 * timing.beat;
      dispute.readers = draw_misreaders(clean.vehicle, aim->sent.senders, random) & ~aim->sent.senders;
      dispute.witnesses = aim->sent.senders | only(aim->taken_for);
      dispute.objects_at = dispute.objected_at = aim->sent.end;
      flip_both(dispute.job, aim->sent.start, aim->flips, dispute.readers);
      // Otherwise the flips have not made the logs differ.
      if (const Played alone(dispute.job); alone.misled == 0 || alone.verdict.tally.exclusions == 0) continue;
      ++here;
      ++misreadings;
      for (std::size_t turn = 0; turn <= 2 * kSecondNames.size(); ++turn, ++probes) {
        const sim::Job job = with_further_faults(dispute, turn, timing, random);
        for (const std::string& breach : breaches(Played(job).verdict)) {
          if (!testing::Value(breach, testing::ContainsRegex(kWrongOrLost))) continue;
          const std::string name = fmt::format("{}-consent-{}-{}-{}", rig, seed, here, turn);
          ADD_FAILURE() << name << ": " << breach;
          keep(job, name);
        }
      }
    }
  }
  fmt::print("{}: {} misreadings in {} probes\n", rig, misreadings, probes);
  EXPECT_GE(misreadings, wanted);
}

// No plan is proved with one mailbox.
INSTANTIATE_TEST_SUITE_P(, ConsentProbe, testing::Values(Rig::usual, Rig::slow_software, Rig::stock, Rig::fd),
                         [](const auto& rig) { return kRigNames[static_cast<int>(rig.param)]; });

// It starts once every node has heard the objection, and has no guardian.
TEST(VetoSweep, ABabblerThatJamsTheVetoGetsNothingDelivered) {
  sim::Job clean = job_of("kestrel-9", "campaign/one_bus.toml");
  clean.vehicle.hardware.guardian = false;
  clean.scenario.duration = 15ms;
  const Aims aims(clean, 3ms);
  Random random(1);
  for (int played = 0; played < 20;) {
    const std::optional<Dispute> dispute = draw_dispute(clean, aims, random);
    if (!dispute || dispute->sent.purpose != can::Purpose::data) continue;
    sim::Job job = dispute->job;
    const Nanos veto_at = frames_of_kind(Played(job), "veto").front().start;
    if (veto_at - 30us < dispute->objected_at) continue;
    ++played;
    job.scenario.faults.push_back({.kind = FaultKind::babble, .at = veto_at - 30us, .length = 3ms});
    job.scenario.faults.back().node = random.pick_node(job.vehicle.all_nodes() & ~dispute->witnesses);
    EXPECT_EQ(Judge(*dispute, job).outcome(), Outcome::stopped) << to_toml(job.scenario, job.vehicle);
  }
}

}  // namespace
}  // namespace kestrel::campaign
