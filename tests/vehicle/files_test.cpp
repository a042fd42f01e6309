#include <gmock/gmock.h>

#include "vehicle/random.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::vehicle {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path kRoot = KESTREL_SOURCE_DIR;
const std::string kSmall = R"(name = "small"
[bound]
crashes = 0
[classes]
slow = 50
"fast one" = 2
[[node]]
name = "a"
role = "computer"
[[node]]
name = "b <\"é\">"
[[stream]]
name = "s"
sender = "a"
class = "slow"
bytes = 8
period_ms = 10
)";

std::string edited(std::string_view from, std::string_view to) {
  std::string text = kSmall;
  return text.replace(text.find(from), from.size(), to);
}

TEST(VehicleFile, ReadsKestrel9) {
  const Vehicle vehicle = load_vehicle(kRoot / "vehicles/kestrel-9.toml");
  EXPECT_EQ(vehicle.nodes.size(), 48);
  EXPECT_EQ(vehicle.computers(), 0b11111);
  EXPECT_NEAR(vehicle.application_load(), 0.65, 0.005);
  EXPECT_EQ(vehicle.classes[0], (MessageClass{"attitude", 2ms}));
  EXPECT_EQ(parse_vehicle(to_toml(vehicle)), vehicle);
}

TEST(VehicleFile, SortsClassesByDeadline) {
  const Vehicle vehicle = parse_vehicle(kSmall);
  EXPECT_EQ(vehicle.classes[0].name, "fast one");
  EXPECT_EQ(vehicle.deadline(vehicle.streams[0]), 50ms);
}

TEST(VehicleFile, EveryFieldSurvivesWriting) {
  Vehicle vehicle =
      parse_vehicle(kSmall + "offset_ms = 0\njitter_ms = 0.000001\nmin_gap_ms = 4.1\nburst = 2\n");
  vehicle.hardware = {33us, 8, 5, 12.5, 1500us, false, 60s, 750ns, false};
  vehicle.proof = {1, 0, FaultModel::crashes};
  vehicle.nodes[1].program = {"/bin/x", "a \\ b"};
  EXPECT_EQ(vehicle.streams[0].jitter, 1ns);
  EXPECT_EQ(parse_vehicle(to_toml(vehicle)), vehicle);
}

TEST(VehicleFile, ErrorsNameTheFileLineAndCause) {
  const std::vector<std::array<std::string_view, 3>> cases{
      {"bytes = 8", "bytes = 257", "v:16: bytes is 257, but must be from 0 to 256"},
      {"bytes = 8", "bytes = 1.5", "v:16: bytes is 1.5, but must be a whole number"},
      {"bytes = 8", "bytes = \"8\"", "v:16: bytes must be a whole number"},
      {"bytes = 8", "size = 8", "v:16: unknown key \"size\" in a [[stream]]"},
      {"bytes = 8", "", "v:12: a [[stream]] needs the key \"bytes\""},
      {"bytes = 8", "bytes = ", "v:16: "},
      {"sender = \"a\"", "sender = \"z\"", "v:14: unknown node \"z\""},
      {"class = \"slow\"", "class = \"z\"", "v:15: unknown class \"z\"; choose from fast one, slow"},
      {"crashes = 0", "crashes = 1", "v:3: too few computers"},
      {"period_ms = 10", "period_ms = 0.1", "v:17: the application load is 114.2%"},
      {"period_ms = 10", "period_ms = nan", "v:17: period_ms is nan"},
      {"period_ms = 10", "period_ms = 10\nmin_gap_ms = 11", "v:18: min_gap_ms is longer"},
      {"name = \"small\"", "data_bitrate = 2.5e6", "v:1: data_bitrate must be a whole multiple of bitrate"},
      {"name = \"small\"", "data_bitrate = 5e5", "v:1: data_bitrate is 500000, but must be from 1000000"},
      {"name = \"small\"", "data_bitrate = 2e7", "v:1: data_bitrate is 20000000, but must be from"},
      {"name = \"small\"", "max_frame_bytes = 32",
       "v:1: max_frame_bytes is for CAN FD, which needs data_bitrate"},
      {"name = \"small\"", "data_bitrate = 4e6\nmax_frame_bytes = 30",
       "v:2: max_frame_bytes must be a size of"},
      {"name = \"small\"", "data_bitrate = 4e6\nmax_frame_bytes = 8",
       "v:2: max_frame_bytes is 8, but must be"},
      {"name = \"small\"", "bitrate = 2e6", "v:1: bitrate is 2000000, but must be from 125000 to 1000000"},
      {"name = \"a\"", "name = \"../a\"", "v:8: a node's name also names its files"},
      {"name = \"a\"", "name = \"leader\"", "v:8: \"leader\" has its own meaning"},
      {"[[stream]]", "[stream]", "v:12: stream must be tables written [[stream]]"},
      {"[[stream]]", "[[node]]\nname = \"a\"\n[[stream]]", "v:13: a second node"},
  };
  for (const auto& each : cases) {
    EXPECT_THAT([&] { parse_vehicle(edited(each[0], each[1]), "v"); },
                ThrowsMessage<InputError>(HasSubstr(each[2])));
  }
  EXPECT_THAT([] { load_vehicle("/no/such.toml"); },
              ThrowsMessage<InputError>(HasSubstr("/no/such.toml: No such file")));
  EXPECT_THAT([] { load_vehicle(kRoot); }, ThrowsMessage<InputError>(HasSubstr("Is a directory")));
}

TEST(VehicleFile, TheRemovalTimeIsAtMostTwentyThousandBitTimes) {
  using namespace std::chrono_literals;
  const auto with = [](const std::string& bitrate, const std::string& removal) {
    return parse_vehicle("bitrate = " + bitrate + "\n" +
                         edited("crashes = 0", "crashes = 0\nremoval_ms = " + removal));
  };
  EXPECT_EQ(parse_vehicle(kSmall).bound.removal, 20ms);
  EXPECT_EQ(with("1_000_000", "5").bound.removal, 5ms);
  EXPECT_EQ(with("1_000_000", "5").bound.grace(), 20ms);
  const Vehicle slow = with("250_000", "80");
  EXPECT_EQ(slow.bound.grace(), 80ms);
  EXPECT_EQ(parse_vehicle(to_toml(slow)), slow);
  EXPECT_THAT([&] { with("250_000", "80.1"); }, ThrowsMessage<InputError>(HasSubstr("at most 80")));
  EXPECT_THAT([&] { with("1_000_000", "21"); }, ThrowsMessage<InputError>(HasSubstr("at most 20")));
}

TEST(VehicleFile, ProtectsTheNamedClassAndTheMoreUrgentOnes) {
  const auto with = [](const std::string& line) {
    return parse_vehicle(edited("[classes]", line + "\n[classes]\nmiddle = 5"), "v");
  };
  const auto protection = [](const Vehicle& vehicle) {
    return std::array{vehicle.is_protected(0), vehicle.is_protected(1), vehicle.is_protected(2)};
  };
  EXPECT_EQ(protection(with("")), (std::array{true, false, false}));
  EXPECT_EQ(protection(with("protect = 'middle'")), (std::array{true, true, false}));
  const Vehicle all = with("protect = 'slow'");
  EXPECT_EQ(protection(all), (std::array{true, true, true}));
  EXPECT_EQ(parse_vehicle(to_toml(all)), all);
  EXPECT_THAT([&] { with("protect = 'z'"); },
              ThrowsMessage<InputError>(HasSubstr("\"z\"; choose from fast one, middle, slow")));
}

TEST(VehicleFile, RefusesInputPastTheLimits) {
  std::string text = kSmall;
  for (int node = 2; node < kMaxNodes; ++node) text += "[[node]]\nname = \"n" + std::to_string(node) + "\"\n";
  EXPECT_EQ(parse_vehicle(text).all_nodes(), ~NodeSet{0});
  EXPECT_THAT([&] { parse_vehicle(text + "[[node]]\nname = \"z\""); },
              ThrowsMessage<InputError>(HasSubstr("more than 64 nodes")));
  std::string deep = "a";
  for (int part = 0; part < 200'000; ++part) deep += ".a";
  EXPECT_THROW(parse_vehicle(deep + " = 1"), InputError);
}

TEST(ScenarioFile, ReadsAndWritesTheShippedScenarios) {
  const Vehicle vehicle = load_vehicle(kRoot / "vehicles/kestrel-9.toml");
  for (const char* name : {"mission.toml", "storm.toml", "one-bus-edge.toml"}) {
    const Scenario scenario = load_scenario(kRoot / "scenarios" / name, vehicle);
    EXPECT_EQ(parse_scenario(to_toml(scenario, vehicle), vehicle), scenario) << name;
  }
  const Scenario mission = load_scenario(kRoot / "scenarios/mission.toml", vehicle);
  ASSERT_EQ(mission.faults.size(), 7);
  EXPECT_EQ(mission.faults[1].rejecter_count, 20);
  EXPECT_EQ(mission.faults[1].class_index, 0);
  EXPECT_EQ(mission.faults[2].node, kLeaderNode);
  EXPECT_EQ(mission.faults[6].length, 3s);
}

TEST(ScenarioFile, TimesOfYearsAreReadAndWrittenToTheMicrosecond) {
  const Vehicle vehicle = parse_vehicle(kSmall + "[hardware]\ndisk_retention_s = 2_592_000\n");
  EXPECT_EQ(vehicle.hardware.disk_retention, 30 * 24h);
  Scenario scenario = parse_scenario("duration_s = 31_536_000\n[[fault]]\nkind = 'power_cycle'", vehicle);
  EXPECT_EQ(scenario.duration, 365 * 24h);
  for (Nanos time = 999'999s; time < 100'000'000s; time += 98'765'432'109us) {
    Fault& fault = scenario.faults.at(0);
    fault.every = fault.length = fault.at = scenario.duration = time;
    ASSERT_EQ(parse_scenario(to_toml(scenario, vehicle), vehicle), scenario);
  }
  EXPECT_THAT([&] { parse_scenario("duration_s = 2e8", vehicle); },
              ThrowsMessage<InputError>(HasSubstr("to 100000000")));
}

TEST(ScenarioFile, ErrorsNameTheLineAndCause) {
  const Vehicle vehicle = parse_vehicle(kSmall);
  const std::vector<std::array<std::string_view, 2>> cases{
      {"kind = 'explode'", "s:2: unknown kind \"explode\""},
      {"kind = 'crash'", "s:1: a crash fault needs the key \"node\""},
      {"kind = 'crash'\nnode = 'a'\nframes = 2", "s:4: unknown key \"frames\" in a crash fault"},
      {"kind = 'split'\nside = ['a', 'q']", "s:3: unknown node \"q\""},
      {"kind = 'noise'\nframe_error_rate = 2", "s:3: frame_error_rate is 2"},
      {"kind = 'bus_down'\nbus = 'c'", "s:3: unknown bus \"c\""},
      {"kind = 'power_cycle'\nevery_ms = 0", "s:3: every_ms is 0"},
  };
  for (const auto& each : cases) {
    EXPECT_THAT([&] { parse_scenario("[[fault]]\n" + std::string(each[0]), vehicle, "s"); },
                ThrowsMessage<InputError>(HasSubstr(each[1])));
  }
}

TEST(ScenarioFile, AnEmptyFileIsRefused) {
  EXPECT_THAT([] { load_scenario("/dev/null", parse_vehicle(kSmall)); },
              ThrowsMessage<InputError>(HasSubstr("the file is empty")));
}

TEST(ScenarioFile, CommandLineWordsMakeAFault) {
  const std::vector<std::string> words{"last_bit", "rejected_by=a,b <\"é\">", "crash_sender", "at_ms=.5",
                                       "bus=a"};
  const Fault fault = parse_fault(fault_text(words), parse_vehicle(kSmall));
  EXPECT_EQ(fault.kind, FaultKind::last_bit);
  EXPECT_EQ(fault.nodes, 0b11);
  EXPECT_TRUE(fault.crash_sender);
  EXPECT_EQ(fault.at, 500us);
  EXPECT_EQ(fault.bus, BusChoice::a);
}

TEST(Random, MatchesSplitMix64) {
  Random random(0);
  EXPECT_EQ(random.next(), 0xE220A8397B1DCDAF);
  EXPECT_EQ(std::popcount(random.pick_nodes(0xFF00, 3) & 0xFF00), 3);
}

}  // namespace
}  // namespace kestrel::vehicle
