// Computers whose software was built for a vehicle with other nodes, so that even their beats have other
// identifiers. The fault `wrong_plan` only adds a stream.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "deploy/deployment.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class Mixed final : public deploy::Deployment {
 public:
  Mixed(const vehicle::Vehicle& usual, const vehicle::Vehicle& odd, NodeSet odd_nodes)
      : usual_(deploy::deploy(usual, deploy::kDefaultProtocol)),
        odd_(deploy::deploy(odd, deploy::kDefaultProtocol)),
        odd_nodes_(odd_nodes) {}

  [[nodiscard]] const Deployment& of(NodeId node) const {
    return contains(odd_nodes_, node) ? *odd_ : *usual_;
  }
  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    return of(node).make_stack(node, ports);
  }
  [[nodiscard]] deploy::FrameLabel label(const can::Frame& frame) const override {
    return usual_->label(frame);
  }
  [[nodiscard]] bool joins_buses() const override { return usual_->joins_buses(); }
  [[nodiscard]] bool checks_plan() const override { return true; }
  // All nodes share it, so a frame on which the plans differ must wake them.
  [[nodiscard]] int topic(const can::Frame& frame) const override {
    return usual_->topic(frame) == odd_->topic(frame) ? usual_->topic(frame) : protocol::kAlarmTopic;
  }

 private:
  std::unique_ptr<Deployment> usual_;
  std::unique_ptr<Deployment> odd_;
  NodeSet odd_nodes_;
};

// The six nodes without guardians, and so many more.
vehicle::Vehicle grown(int nodes, std::string_view role) {
  std::string text = to_toml(vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/six-nodes.toml"));
  for (int i = 0; i < nodes; ++i) text += fmt::format("[[node]]\nname = \"x{}\"\nrole = \"{}\"\n", i, role);
  vehicle::Vehicle made = vehicle::parse_vehicle(text);
  made.hardware.guardian = false;
  return made;
}

struct Accepts : record::Observer {
  void on_event(const record::Event& event) override {
    if (event.kind == record::EventKind::accept) first.try_emplace({event.node, event.life}, event.at);
  }
  std::map<std::pair<NodeId, std::uint32_t>, Nanos> first;  // in each life
};

struct LastVouches : record::Observer {
  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& one : attempts) {
      if (one.end > until) continue;  // a group may begin as the other is shut down
      for_each_node(one.senders, [&](NodeId node) {
        if (mixed->of(node).label(one.frame).purpose == can::Purpose::vote) at[node] = one.end;
      });
    }
  }
  const Mixed* mixed = nullptr;
  Nanos until{};
  std::map<NodeId, Nanos> at;
};

verify::Verdict play(const vehicle::Vehicle& usual, const vehicle::Vehicle& odd, NodeSet odd_nodes,
                     const std::string& faults, Accepts& accepts) {
  sim::Job job;
  job.vehicle = usual;
  job.scenario = vehicle::parse_scenario(fmt::format("duration_s = 0.7\nfault = [{}]", faults), usual);
  const Mixed mixed(usual, odd, odd_nodes);
  sim::Extras extras;
  extras.observers = {&accepts};
  extras.deployment = &mixed;
  return sim::run_in_memory(job, extras);
}

TEST(OtherPlan, AMajorityOfTheOldComputersFoundsNoGroupBesideTheNewOne) {
  vehicle::Vehicle five = grown(2, "computer");
  five.bound.crashes = 2;
  for (const NodeSet old : {0b011, 0b110}) {
    std::string late;
    for_each_node(old, [&](NodeId node) {
      late += fmt::format(R"({}{{kind = "crash", node = "{}", at_power_on = true, restart_after_ms = 200}})",
                          late.empty() ? "" : ",", five.nodes[node].name);
    });
    Accepts accepts;
    EXPECT_FALSE(delivered_wrong_data(play(five, grown(0, ""), old, late, accepts)));
    ASSERT_THAT(accepts.first, Not(IsEmpty()));
    for (const auto& [who, at] : accepts.first) EXPECT_FALSE(contains(old, who.first)) << at.count();
  }
}

vehicle::Vehicle some_nodes(NodeSet computers, std::string_view hardware, int nodes = 4) {
  std::string text =
      fmt::format("bound = {{crashes = 0}}\nclasses = {{control = 50}}\nhardware = {{{}}}\n", hardware);
  for (int node = 0; node < nodes; ++node)
    text += fmt::format("[[node]]\nname = 'n{}'\nrole = '{}'\n", node,
                        contains(computers, node) ? "computer" : "sensor");
  return vehicle::parse_vehicle(text);
}

std::map<NodeId, Nanos> last_vouches(const sim::Job& job, const Mixed& mixed) {
  LastVouches last;
  last.mixed = &mixed;
  last.until = job.scenario.duration;
  sim::Extras extras;
  extras.observers = {&last};
  extras.deployment = &mixed;
  EXPECT_FALSE(delivered_wrong_data(sim::run_in_memory(job, extras)));
  return last.at;
}

// The first two nodes have one plan, whose computer is n0. The others' is n2, which starts during that fault.
std::map<NodeId, Nanos> last_vouches(std::string_view hardware, std::string_view fault) {
  sim::Job job;
  job.vehicle = some_nodes(0b101, hardware);  // so that both have disks
  job.scenario = vehicle::parse_scenario(
      fmt::format("duration_s = 1\nfault = [{}, {}]",
                  "{kind = 'crash', node = 'n2', at_power_on = true, restart_after_ms = 200}", fault),
      job.vehicle);
  const Mixed mixed(some_nodes(0b1, hardware), some_nodes(0b100, hardware), 0b1100);
  return last_vouches(job, mixed);
}

TEST(OtherPlan, AComputerThatStallsWhileAnotherPlansGroupBeginsStaysOut) {
  for (const char* hardware :
       {"guardian = false", "guardian = false, rx_queue = 1024", "adapter = 'stock', reaction_us = 1000"}) {
    for (int stall_ms = 260; stall_ms < 600; stall_ms += 37) {
      auto last = last_vouches(
          hardware, fmt::format("{{kind = 'pause', node = 'n0', at_ms = 50, for_ms = {}}}", stall_ms));
      EXPECT_GT(last[2], 950ms) << hardware << ", " << stall_ms;
      EXPECT_LT(last[0], 60ms) << hardware << ", " << stall_ms;
    }
  }
}

// Neither has heard the other's founding.
TEST(OtherPlan, OneOfTwoGroupsThatBeganApartEndsOnceTheCutIsMended) {
  auto last = last_vouches("guardian = false",
                           "{kind = 'split', bus = 'both', side = ['n0', 'n1'], at_ms = 50, for_ms = 400},"
                           "{kind = 'crash', node = 'n3', at_power_on = true, restart_after_ms = 200}");
  const Nanos both_ran_until = std::min(last[0], last[2]);
  EXPECT_LT(both_ran_until, 451ms);
  EXPECT_GT(std::max(last[0], last[2]), 990ms);
}

// Each plan has three computers and a sensor, which all send. One may have further nodes, and so other beats.
// Returns how many removal times after 870 ms, when the cut is over, both groups still had a vouch to come.
double both_run_after_a_cut(const char* hardware, int seed, std::chrono::seconds duration) {
  SCOPED_TRACE(fmt::format("{}, {}", hardware, seed));
  const auto plan = [&](NodeSet computers, int nodes) {
    std::string text = to_toml(some_nodes(computers, hardware, nodes));
    for (int node = 0; node < 8; ++node)
      text += fmt::format(
          "[[stream]]\nname = 's{0}'\nsender = 'n{0}'\nclass = 'control'\nbytes = 8\nperiod_ms = 40\n", node);
    return vehicle::parse_vehicle(text);
  };
  const int nodes = 8 + seed % 3;
  sim::Job job;
  job.vehicle = plan(0x77, nodes);
  std::string faults = fmt::format(
      "{{kind = 'split', bus = 'both', side = ['n0', 'n1', 'n2', 'n3'], at_ms = 10, for_ms = {}}}",
      800 + 1.7 * ((seed - 1) % 20 + 1));
  for (int node = 4; node < nodes; ++node)
    faults +=
        fmt::format(", {{kind = 'crash', node = 'n{}', at_power_on = true, restart_after_ms = 500}}", node);
  job.scenario = vehicle::parse_scenario(
      fmt::format("duration_s = {}\nseed = {}\nfault = [{}]", duration.count(), seed, faults), job.vehicle);
  const Mixed mixed(plan(0x70, nodes), plan(0x07, 8), 0x0F);
  auto last = last_vouches(job, mixed);
  const Nanos one = std::max({last[0], last[1], last[2]});
  const Nanos other = std::max({last[4], last[5], last[6]});
  EXPECT_GT(std::min(one, other), 790ms) << "they did not both begin";
  EXPECT_GT(std::max(one, other), duration - 50ms);
  return Seconds(std::min(one, other) - 870ms) / job.vehicle.bound.removal;
}

constexpr const char* kStock = "adapter = 'stock', reaction_us = 1000";

// By the next banner.
TEST(OtherPlan, OnlyOneOfTwoBusyGroupsGoesOnAfterACut) {
  for (const char* hardware : {"guardian = false", kStock}) {
    for (int seed = 1; seed <= 20; ++seed)
      EXPECT_LT(both_run_after_a_cut(hardware, seed, 2s), 5) << hardware << ", " << seed;
  }
}

// The group that has ended takes some of the other's beats for frames of its own plan.
TEST(OtherPlan, TwoGroupsOnStockAdaptersTakeNoTurns) {
  for (int seed = 21; seed <= 80; ++seed) EXPECT_LT(both_run_after_a_cut(kStock, seed, 4s), 5) << seed;
}

// The deployment above tells the wire of no musters, like gates that were built for a plan without any.
TEST(OtherPlan, GatesWithoutMustersStillRemoveOnlyTheDeadAndInTime) {
  const auto nine = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml");
  Accepts accepts;
  const verify::Verdict verdict =
      play(nine, nine, 0, R"({kind = "crash", node = "sun-1", at_ms = 200})", accepts);
  EXPECT_EQ(verdict.violations(), 0);
  EXPECT_GT(verdict.max_owed_removal, 0ms);
}

TEST(OtherPlan, ARefusedComputersHellosEndNobodysSnapshot) {
  constexpr NodeId kThruster = 4;
  for (const auto& [usual, odd] : {std::pair{0, 1}, std::pair{2, 0}}) {
    Accepts accepts;
    play(grown(usual, "sensor"), grown(odd, "sensor"), 0b100,
         R"({kind = "crash", node = "thruster", at_ms = 200, restart_after_ms = 50})", accepts);
    ASSERT_TRUE(accepts.first.contains({kThruster, 2}));
    EXPECT_LT(accepts.first.at({kThruster, 2}), 450ms);
  }
}

}  // namespace
}  // namespace kestrel::campaign
