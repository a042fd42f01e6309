#include "vehicle/signal.hpp"

#include <gmock/gmock.h>

#include "vehicle/vehicle_file.hpp"

namespace kestrel::vehicle {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Bytes = std::vector<std::uint8_t>;

Vehicle with_stream(const std::string& keys) {
  return parse_vehicle(R"(bound = {crashes = 0}
classes = {c = 10}
node = [{name = "a", role = "computer"}, {name = "b"}]
[[stream]]
name = "s"
sender = "a"
class = "c"
bytes = 8
period_ms = 10
)" + keys);
}

std::vector<Signal> signals_of(const std::string& list) {
  return with_stream("signals = [" + list + "]").streams[0].signals;
}

SignalValues decoded(const std::vector<Signal>& signals, const Bytes& data) {
  SignalValues values;
  for (const auto [signal, value] : decode(signals, data)) values[signal->name] = value;
  return values;
}

constexpr auto kMultiplexed = R"(
  {name = "page", start_bit = 0, bits = 4, initial_raw = 1},
  {name = "line", start_bit = 4, bits = 4, multiplexer = "page", when = [1, [3, 5]]},
  {name = "heat", start_bit = 8, bits = 16, scale = 0.1, offset = -40, multiplexer = "line", when = [2]},
  {name = "fuel", start_bit = 8, bits = 8, initial_raw = 255, multiplexer = "page", when = [2]},
)";

TEST(Signals, BothByteOrdersCrossByteBoundaries) {
  const auto signals = signals_of(R"({name = "little", start_bit = 4, bits = 12},
      {name = "big", start_bit = 19, bits = 12, byte_order = "big", type = "signed"})");
  const Bytes data{0xC0, 0xAB, 0x0F, 0xFE, 0, 0, 0, 0};
  const SignalValues values{{"little", 0xABC}, {"big", -2}};
  EXPECT_EQ(decoded(signals, data), values);
  EXPECT_EQ(encode(signals, 8, values), data);
}

TEST(Signals, ABitThatIsNotGivenKeepsItsInitialValueWhateverOverlapsIt) {
  const auto signals = signals_of(R"({name = "flag", start_bit = 0, bits = 1},
      {name = "ready", start_bit = 0, bits = 8, initial_raw = 255},
      {name = "across", start_bit = 4, bits = 8, initial_raw = 0xA0})");
  EXPECT_EQ(encode(signals, 2, {}), (Bytes{0xFF, 0x0A}));
  EXPECT_EQ(encode(signals, 2, {{"flag", 0}}), (Bytes{0xFE, 0x0A}));
  EXPECT_EQ(encode(signals, 2, {{"across", 1}}), (Bytes{0x1F, 0}));
}

TEST(Signals, AMultiplexerSelectsByTheBitsThatAreSent) {
  const auto signals = signals_of(std::string(kMultiplexed) + R"({name = "head", start_bit = 0, bits = 8})");
  EXPECT_EQ(encode(signals, 3, {{"head", 2}}), (Bytes{2, 255, 0}));
  EXPECT_EQ(encode(signals, 3, {{"head", 2}, {"fuel", 7}}), (Bytes{2, 7, 0}));
  EXPECT_THROW(encode(signals, 3, {{"head", 2}, {"line", 0}}), std::invalid_argument);
}

TEST(Signals, SixtyFourBitsKeepEveryBit) {
  const auto signals = signals_of(
      R"({name = "u", start_bit = 0, bits = 64}, {name = "s", start_bit = 0, bits = 64, type = "signed"})");
  const Bytes data{1, 0, 0, 0, 0, 0, 0, 0x80};
  const SignalValues values{{"u", 0x8000000000000001U}, {"s", INT64_MIN + 1}};
  EXPECT_EQ(decoded(signals, data), values);
  EXPECT_EQ(encode(signals, 8, values), data);
  EXPECT_TRUE(signals[0].is_whole());
}

TEST(Signals, RawValuesOfSixtyFourBitsAreReadAndWrittenExactly) {
  const Vehicle vehicle = with_stream(R"(signals = [
      {name = "u", start_bit = 0, bits = 64, initial_raw = "18446744073709551615", max = 9007199254740993},
      {name = "x", start_bit = 0, bits = 1, multiplexer = "u", when = ["18446744073709551614"]}])");
  EXPECT_EQ(parse_vehicle(to_toml(vehicle)), vehicle);
  const auto& signals = vehicle.streams[0].signals;
  EXPECT_EQ(signals[0].maximum, 9007199254740993);
  EXPECT_EQ(encode(signals, 8, {}), Bytes(8, 255));
  EXPECT_FALSE(decoded(signals, Bytes(8, 255)).contains("x"));
  EXPECT_TRUE(decoded(signals, encode(signals, 8, {{"u", UINT64_MAX - 1}})).contains("x"));
  EXPECT_THAT(
      [&] {
        encode(signals, 8, {{"u", -1}});
      },
      ThrowsMessage<std::invalid_argument>(HasSubstr("holds 0 to 18446744073709551615, not -1")));
}

TEST(Signals, AVehicleFileMaySelectByASignedMultiplexersBitPattern) {
  const auto signals = signals_of(R"({name = "page", start_bit = 0, bits = 2, type = "signed"},
      {name = "cell", start_bit = 8, bits = 8, multiplexer = "page", when = [2]})");
  EXPECT_EQ(decoded(signals, {2, 9}), (SignalValues{{"page", -2}, {"cell", 9}}));
}

TEST(Signals, TheLastByteOfALongMessageIsReached) {
  const std::vector<Signal> signals{
      {.name = "f", .start_bit = 2016, .bits = 32, .type = SignalType::ieee_float}};
  const Bytes data = encode(signals, 256, {{"f", -1.5}});
  EXPECT_THAT(Bytes(data.end() - 4, data.end()), ElementsAre(0, 0, 0xC0, 0xBF));
  EXPECT_EQ(decoded(signals, data).at("f"), -1.5);
  EXPECT_TRUE(decode(signals, Bytes(255)).empty());
}

TEST(Signals, MultiplexersSelectAtEveryDepthAndOmittedSignalsTakeTheirInitialValue) {
  const auto signals = signals_of(kMultiplexed);
  EXPECT_EQ(encode(signals, 3, {{"line", 2}, {"heat", 0.1}}), (Bytes{0x21, 0x91, 0x01}));
  EXPECT_EQ(static_cast<double>(decoded(signals, {0x24, 0x91, 0x01}).at("heat")), 0.1);
  EXPECT_EQ(encode(signals, 3, {{"page", 2}}), (Bytes{2, 255, 0}));
  EXPECT_EQ(decoded(signals, {0x22, 7, 0}), (SignalValues{{"page", 2}, {"fuel", 7}}));
}

TEST(Signals, AValueThatCannotBeSentIsRefusedByName) {
  const auto signals = signals_of(kMultiplexed + std::string(R"({name = "low", start_bit = 0, bits = 1})"));
  for (const auto& bad : std::vector<std::pair<SignalValues, std::string>>{
           {{{"line", 2}, {"heat", -40.1}}, "heat holds -40 to 6513.5, not -40.1"},
           {{{"page", 16}}, "page holds 0 to 15"},
           {{{"page", std::nanl("")}}, "page holds 0 to 15"},
           {{{"fuel", 1}}, "fuel is not selected by its multiplexer page"},
           {{{"page", 1}, {"low", 0}}, "low and page share bits"},
           {{{"fool", 1}}, "no signal fool"}}) {
    EXPECT_THAT([&] { encode(signals, 8, bad.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(bad.second)));
  }
}

TEST(Signals, EveryKeySurvivesBeingWrittenAndRead) {
  const Vehicle vehicle =
      with_stream("can_id = 0x12\nextended_id = true\nsignals = [" + std::string(kMultiplexed) + R"(
      {name = "x", start_bit = 39, bits = 32, byte_order = "big", type = "float", min = -1e38, max = 9.1e15},
      {name = "y", start_bit = 24, bits = 2, type = "signed", unit = "°C", labels = {-1 = "a\n\"b\"", 1 = ""}}])");
  EXPECT_EQ(parse_vehicle(to_toml(vehicle)), vehicle);
  EXPECT_EQ(vehicle.streams[0].can_id, (CanId{0x12, true}));
}

TEST(Signals, AMistakeInTheFileIsNamed) {
  for (const auto& bad : std::vector<std::pair<std::string, std::string>>{
           {R"(start_bit = 60, bits = 5)", ":10: signal \"x\": it does not lie within"},
           {R"(start_bit = 56, bits = 2, byte_order = "big")", "does not lie within"},
           {R"(start_bit = 0, bits = 8, type = "float")", "32 or 64 bits"},
           {R"(start_bit = 0, bits = 8, scale = 0)", "scale is 0"},
           {R"(start_bit = 0, bits = 8, initial_raw = 256)", "does not fit"},
           {R"(start_bit = 0, bits = 8, multiplexer = "x", when = [1])", "loop"},
           {R"(start_bit = 0, bits = 8, multiplexer = "y", when = [1])", "y is missing"},
           {R"(start_bit = 0, bits = 8, when = [[2, 1]])", "when must list"},
           {R"(start_bit = 0, bits = 8, labels = {on = "1"})", "labels takes"},
           {R"(start_bit = 0, bits = 8}, {name = "x", start_bit = 8, bits = 8)", "same name"}}) {
    EXPECT_THAT([&] { signals_of("{name = \"x\", " + bad.first + "}"); },
                ThrowsMessage<InputError>(HasSubstr(bad.second)));
  }
  EXPECT_THAT([] { with_stream("can_id = 0x800\nextended_id = false"); },
              ThrowsMessage<InputError>(HasSubstr("can_id is 2048")));
}

}  // namespace
}  // namespace kestrel::vehicle
