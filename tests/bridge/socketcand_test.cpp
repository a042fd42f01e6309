#include "bridge/socketcand.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <span>

#include "vehicle/random.hpp"
#include "wire/notation.hpp"

namespace kestrel::bridge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::vector<Request> parse(std::string_view text) { return RequestParser().feed(text); }
Request send(std::string_view frame) { return Send{wire::parse_frame(frame)}; }

TEST(Socketcand, ReadsTheHandshake) {
  EXPECT_THAT(parse("< open can1 >< rawmode >\r\n<open a>< open eth0 >< echo >"),
              ElementsAre(Open{1}, Bare::rawmode, Open{0}, Open{{}, "eth0"}, Bare::echo));
}

TEST(Socketcand, ReadsSignedNumbersAsSavvyCanPrintsThem) {
  EXPECT_THAT(parse("< send 7e0 2 fffffffffffffff1 -80 >< send ffffffff9f7a10f1 1 -1 >< send -7fffffff 0 >"
                    "< send 80000005 0 >"),
              ElementsAre(send("7E0#F180"), send("1F7A10F1#FF"), send("00000001#"), send("00000005#")));
  for (const char* text : {"< send 7e0 1 -81 >", "< send 7e0 1 ffffffffffffff7f >", "< send 7e0 1 --1 >",
                           "< send -1 0 >", "< send 7e0 -1 >", "< send 19f7a10f1 0 >"})
    EXPECT_THAT(parse(text), ElementsAre(testing::VariantWith<Malformed>(testing::_))) << text;
}

TEST(Socketcand, EightDigitsOrALargeValueMeanExtended) {
  EXPECT_THAT(
      parse("< send 123 1 1 >< send 00000123 1 1 >< send 5 2 1 f1 >< send 800 0 >< send 1AAAAAAA 0 >"),
      ElementsAre(send("123#01"), send("00000123#01"), send("005#01F1"), send("00000800#"),
                  send("1AAAAAAA#")));
}

TEST(Socketcand, AnEmptyDataFieldMayStandForARemoteFrame) {
  EXPECT_THAT(parse("< send 7E0 0  >< send 7E0 0 >< send 7E0 1 1  >"),
              ElementsAre(Send{wire::parse_frame("7E0#"), true}, send("7E0#"), send("7E0#01")));
}

TEST(Socketcand, RefusesWhatItCannotSendAndCarriesOn) {
  for (const std::string& bad : std::vector<std::string>{
           "< send 123 4  >", "< send 123 C 0 1 2 3 4 5 6 7 8 9 a b >", "< send 123 1 100 >",
           "< send 123 1 -81 >", "< send 20000000 0 >", "< send 000000123 0 >", "< send 123 0 1 >",
           "< send >", "<>", "< send 123 ", "< isotpmode >", "< send 123 0" + std::string(1000, ' ') + ">"}) {
    EXPECT_THAT(parse(bad + "< send 7E0 0 >"),
                ElementsAre(testing::VariantWith<Malformed>(testing::_), send("7E0#")))
        << bad;
  }
}

TEST(Socketcand, WritesWhatPythonCanReads) {
  EXPECT_EQ(frame_message(wire::parse_frame("023#1A220344"), 23'424'242us),
            " < frame 023 1000000023.424242 1A220344 >");
  EXPECT_EQ(frame_message(wire::parse_frame("00000123#"), 5us), " < frame 00000123 1000000000.000005  >");
  EXPECT_EQ(error_message(0x88, 1500ms), " < error 088 1000000001.500000 >");
}

std::string as_request(const can::Frame& frame) {
  return fmt::format("< send {} {:X}{}{:x} >", wire::format_id(frame), frame.dlc, frame.dlc > 0 ? " " : "",
                     fmt::join(std::span(frame.data).first(frame.size()), " "));
}

TEST(Socketcand, FuzzedStreamsGiveValidFramesHoweverTheyAreCutUp) {
  vehicle::Random random(1);
  int sends = 0;
  for (int round = 0; round < 30'000; ++round) {
    can::Frame frame{.extended = random.chance(0.5), .dlc = static_cast<std::uint8_t>(random.below(9))};
    frame.id = random.below(frame.extended ? 1U << 29 : 1U << 11);
    for (int i = 0; i < frame.size(); ++i) frame.data[i] = random.below(256);
    std::string stream = "< open can0 >< rawmode >" + as_request(frame) + as_request(frame);
    for (int edits = random.between(0, 6); edits > 0; --edits) {
      const char byte =
          random.chance(0.3) ? static_cast<char>(random.below(256)) : random.pick("<>  0189Ff-x");
      stream.replace(random.below(stream.size()), random.below(3),
                     random.pick(std::array{0, 1, 1, 1, 9, 300}), byte);
    }
    stream += as_request(frame);

    const std::vector<Request> whole = parse(stream);
    ASSERT_EQ(whole.back(), Request(Send{frame})) << stream;
    std::vector<Request> pieces;
    RequestParser parser;
    for (std::size_t at = 0, size = 0; at < stream.size(); at += size) {
      size = random.between(1, 20);
      for (Request& request : parser.feed(std::string_view(stream).substr(at, size)))
        pieces.push_back(request);
    }
    ASSERT_EQ(pieces, whole) << stream;
    for (const Request& request : whole) {
      const Send* sent = std::get_if<Send>(&request);
      if (sent == nullptr) continue;
      ASSERT_EQ(wire::parse_frame(wire::format_frame(sent->frame)), sent->frame) << stream;
      ++sends;
    }
  }
  EXPECT_GT(sends, 40'000);
}

}  // namespace
}  // namespace kestrel::bridge
