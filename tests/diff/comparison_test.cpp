// Records that the simulator would seldom write: other interleavings, and differences in one field alone.
#include "diff/comparison.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <functional>

#include "record/writer.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::diff {
namespace {

using namespace std::chrono_literals;
using record::Event;
using record::EventKind;
using record::Fault;
using record::HistoryEntry;
using record::Writer;
using Script = std::function<void(Writer&)>;

constexpr HistoryEntry kMessage{.data = {7}, .stream = 1, .size = 1};

void deliver(Writer& out, Nanos at, NodeSet nodes, record::Position first,
             const std::vector<HistoryEntry>& entries) {
  out.on_delivery({at, nodes, first, entries});
}

class Diff : public testing::Test {
 protected:
  void TearDown() override { remove_all(base_); }

  record::Reader recorded(const Script& script) {
    const auto folder = base_ / std::to_string(++count_);
    create_directories(folder);
    record::RunInfo info;
    info.vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/six-nodes.toml");
    Writer writer(folder, info);
    script(writer);
    record::RunEnd end;
    end.at = 10s;
    writer.on_end(end);
    return record::Reader(folder);
  }
  Comparison compared(const Script& one, const Script& other) {
    return compare({recorded(one), recorded(other)});
  }

 private:
  std::filesystem::path base_ =
      std::filesystem::temp_directory_path() / ("kestrel-diff-" + std::to_string(getpid()));
  int count_ = 0;
};

TEST_F(Diff, IgnoresHowTheNodesOfAnInstantAreInterleaved) {
  const auto together = [](Writer& out) {
    out.on_fault({.at = 1ms, .node = 4});
    out.on_fault({.at = 1ms, .node = 5});
    out.on_life(1ms, 1, 2);
    deliver(out, 1ms, 0b11, 0, {kMessage, kMessage});
    out.on_event({.at = 1ms, .node = 0});
  };
  const auto in_turn = [](Writer& out) {
    out.on_fault({.at = 1ms, .node = 5});
    deliver(out, 1ms, 0b01, 0, {kMessage});
    deliver(out, 1ms, 0b01, 1, {kMessage});
    out.on_event({.at = 1ms, .node = 0});
    out.on_fault({.at = 1ms + 500ns, .node = 4});
    out.on_life(1ms + 999ns, 1, 2);
    deliver(out, 1ms + 999ns, 0b10, 0, {kMessage, kMessage});
  };
  EXPECT_TRUE(compared(together, in_turn).same());
}

TEST_F(Diff, JoinsAnInstantThatSpansTwoChunks) {
  const auto whole = [](Writer& out) { deliver(out, 1s, 0b11, 0, {kMessage}); };
  const auto split = [](Writer& out) {
    deliver(out, 1s, 0b10, 0, {kMessage});
    out.on_progress(1s + 100ns);
    deliver(out, 1s + 200ns, 0b01, 0, {kMessage});
  };
  EXPECT_TRUE(compared(whole, split).same());
}

TEST_F(Diff, HeedsTheOrderOfOneNodesLines) {
  const auto script = [](bool submits_first) {
    return [=](Writer& out) {
      if (submits_first) out.on_event({.at = 1ms, .node = 1});
      deliver(out, 1ms, 0b11, 0, {kMessage});
      if (!submits_first) out.on_event({.at = 1ms, .node = 1});
      deliver(out, 2ms, 0b11, 1, {kMessage});
    };
  };
  const Comparison found = compared(script(true), script(false));
  EXPECT_EQ(found.at_a_node.value_or(Difference{}).node, "fc-b");
  EXPECT_EQ(found.last_difference, 1ms);
  EXPECT_FALSE(found.in_order);
}

TEST_F(Diff, TellsApartLinesThatDifferInOneField) {
  const auto event = [](Event line) -> Script { return [=](Writer& out) { out.on_event(line); }; };
  const auto fault = [](Fault line) -> Script { return [=](Writer& out) { out.on_fault(line); }; };
  const auto entry = [](HistoryEntry line, record::Position position = 0, std::uint32_t life = 1) -> Script {
    return [=](Writer& out) {
      out.on_life({}, 1, life);
      deliver(out, {}, 0b11, position, {line});
    };
  };
  const std::vector<Script> scripts{[](Writer& /*out*/) {},
                                    event({}),
                                    event({.at = 1us}),
                                    event({.life = 2}),
                                    event({.n = 1}),
                                    event({.stream = 1}),
                                    event({.node = 1}),
                                    event({.size = 1}),
                                    event({.data = {1}, .size = 1}),
                                    event({.kind = EventKind::accept}),
                                    event({.position = 1, .kind = EventKind::accept}),
                                    event({.kind = EventKind::accept, .late = true}),
                                    event({.kind = EventKind::refuse}),
                                    event({.kind = EventKind::refuse, .reason = Refusal::over_rate}),
                                    event({.kind = EventKind::excluded}),
                                    entry(kMessage),
                                    entry(kMessage, 1),
                                    entry(kMessage, 0, 2),
                                    entry({{8}, 1, 1}),
                                    entry({{7}, 2, 1}),
                                    entry({{7}, 1, 2}),
                                    entry({{7}, 1, 1, true}),
                                    entry(HistoryEntry::view(0b11)),
                                    entry(HistoryEntry::view(0b111)),
                                    fault({}),
                                    fault({.until = 1s}),
                                    fault({.side = 1}),
                                    fault({.side = 2}),
                                    fault({.class_index = 0}),
                                    fault({.class_index = 1}),
                                    fault({.node = 0}),
                                    fault({.node = 1}),
                                    fault({.buses = 1})};
  std::vector<record::Reader> runs;
  runs.reserve(scripts.size());
  for (const Script& script : scripts) runs.push_back(recorded(script));
  for (std::size_t one = 0; one < runs.size(); ++one) {
    for (std::size_t other = 0; other < runs.size(); ++other)
      EXPECT_EQ(compare({runs[one], runs[other]}).same(), one == other) << one << " and " << other;
  }
}

TEST_F(Diff, FollowsTheAgreedOrderWhenOneRunIsFarBehind) {
  const auto script = [](Nanos at, std::uint8_t last) {
    return [=](Writer& out) {
      for (Nanos passed{}; passed <= at; passed += 250ms) out.on_progress(passed);
      deliver(out, at, 0b11, 0, {kMessage, kMessage, {{last}, 2, 1}});
    };
  };
  const Comparison found = compared(script(1ms, 1), script(5s, 2));
  EXPECT_EQ(found.at_a_node.value_or(Difference{}).lines[1].value_or(Line{}).at, 5s);
  EXPECT_EQ(found.in_order.value_or(Both<std::optional<Logged>>{})[0].value_or(Logged{}).position, 2);
  ASSERT_EQ(found.streams.size(), 1);
  EXPECT_EQ(found.streams[0].name, "fc-b.thrust");
}

}  // namespace
}  // namespace kestrel::diff
