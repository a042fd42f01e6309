// Nodes that run on other threads, and a record that is kept in steps, give the same history.
#include <gtest/gtest.h>

#include "sim/in_memory.hpp"
#include "sim/spare_cores.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

struct Told final : record::Observer {
  void on_event(const record::Event& event) override { add(1, event.at, event.node, event.n); }
  void on_delivery(const record::Delivery& one) override { add(2, one.at, one.nodes, one.first); }
  void on_fault(const record::Fault& fault) override { add(3, fault.at, fault.node, 0); }
  void on_holding(const record::Holding& holding) override { add(4, holding.at, holding.node, 0); }
  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& one : attempts)
      add(5, one.start, one.frame.id, can::first_word(one.frame.data));
  }
  void on_progress(Nanos at) override { add(6, at, 0, 0); }
  void add(int kind, Nanos at, std::uint64_t who, std::uint64_t what) {
    all.emplace_back(kind, at, who, what);
  }

  std::vector<std::tuple<int, Nanos, std::uint64_t, std::uint64_t>> all;
};

// `threads` says at each visit how many the nodes are to have from then on.
Told fly(const std::function<std::size_t(int visit)>& threads,
         const link::MakeApplication& application = {}) {
  Job job{vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/six-nodes.toml"), vehicle::Scenario()};
  job.scenario = vehicle::parse_scenario(R"(
    duration_s = 0.5
    fault = [
      {kind = "last_bit", bus = "both", rejected_by = 2, crash_sender = true, restart_after_ms = 30, at_ms = 50},
      {kind = "pause", node = "any", at_ms = 150, for_ms = 45},
      {kind = "noise", bus = "both", frame_error_rate = 0.05},
      {kind = "crash", node = "leader", restart_after_ms = 40, at_ms = 260},
      {kind = "power_cycle", for_ms = 15, at_ms = 390},
    ])",
                                         job.vehicle);
  const node::Setup setup = job.setup();
  const auto deployment = deploy::deploy(setup.vehicle, setup.protocol);
  link::Media media(setup.vehicle.nodes.size());
  for_each_node(setup.vehicle.computers(), [&](NodeId node) { media[node] = disk::memory_medium(); });
  Told told;
  record::Sequencer sink({&told});
  link::LocalCrew crew(setup, *deployment, media, application);
  crew.while_waiting = [&sink] { return sink.go_on(); };
  Attendant attendant;
  attendant.period = 7ms;
  attendant.visit = [&, visits = 0](Simulation& simulation) mutable {
    if (!simulation.under_way()) return;
    const std::vector<int> allowed = allowed_cores();
    std::vector<int> cores(threads(visits++));
    for (std::size_t next = 0; int& core : cores) core = allowed[(next++ + visits) % allowed.size()];
    crew.spread(cores.empty() ? std::vector<link::Share>()
                              : share_out(setup.vehicle.all_nodes(), simulation.engine().turns(), cores));
    sink.release_in_steps(!cores.empty());
  };
  sink.finish(Simulation(job, setup, *deployment, crew, sink, attendant).run());
  return told;
}

TEST(Hands, ComeAndGoWithoutChangingWhatObserversAreTold) {
  const Told alone = fly([](int) { return 0; });
  ASSERT_GT(alone.all.size(), 1000);
  EXPECT_TRUE(fly([](int) { return 2; }).all == alone.all);
  EXPECT_TRUE(fly([](int visit) { return visit % 4; }).all == alone.all);
}

TEST(Hands, PassOnWhatANodeThrows) {
  struct Thrower final : node::Application {
    void on_start(node::Host& /*host*/) override {}
    void on_deliver(protocol::Position position, const node::Entry& /*message*/) override {
      if (position > 20) throw std::domain_error("thrown");
    }
  };
  const auto last_throws = [](NodeId node) { return node == 5 ? std::make_unique<Thrower>() : nullptr; };
  EXPECT_THROW(fly([](int) { return 2; }, last_throws), std::domain_error);
}

}  // namespace
}  // namespace kestrel::sim
