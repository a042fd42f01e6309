// The bus's parsers: what is good passes whole, and nothing else does worse than throw LinkError.
#include "link/messages.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <cstring>

#include "record/bodies.hpp"

namespace kestrel::link {
namespace {

using namespace std::chrono_literals;
using Bytes = std::vector<std::byte>;

Bytes bytes_of(const std::string& text) {
  const Message bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

Bytes mutated(Bytes bytes, vehicle::Random& random) {
  for (int edits = random.between(1, 4); edits > 0 && !bytes.empty(); --edits) {
    const auto place = bytes.begin() + static_cast<std::ptrdiff_t>(random.below(bytes.size()));
    const int edit = random.between(0, 19);
    if (edit == 0) {
      bytes.erase(place, bytes.end());
    } else if (edit == 1) {
      bytes.insert(place, random.between(1, 16), std::byte(random.next()));
    } else {
      *place = edit < 10 ? std::byte(random.next()) : *place ^ std::byte(1 << edit % 8);
    }
  }
  return {bytes.begin(), bytes.end()};  // with no spare capacity to hide a read past the end
}

// Returns how many of the mutants were refused.
template <class Decode>
int fuzz(const Bytes& good, int rounds, Decode decode) {
  vehicle::Random random(1);
  int refused = 0;
  for (int round = 0; round < rounds; ++round) {
    try {
      decode(mutated(good, random));
    } catch (const LinkError&) {
      ++refused;
    }
  }
  return refused;
}

struct Replies : testing::Test {
  Replies() {
    vehicle.nodes.resize(2);
    vehicle.streams.resize(2);
    vehicle.streams[1].sender = 1;
    const node::NodeState node_state;
    const std::array commands{
        node::Command{.at = 10ms + 20us, .frame = {.id = 5}, .node = 1, .act = node::Command::Act::load}};
    const std::array events{record::Event{.at = 6ms, .stream = 1, .node = 1}};
    const std::array deliveries{node::Delivered{{7ms, 40, 1, 1}, 2, 1}};
    const std::array entries{record::HistoryEntry{.stream = 1, .size = 8}, record::HistoryEntry::view(3)};
    const node::Reply reply{&node_state, commands, events, deliveries, entries};
    good.resize(encoded_size(reply));
    encode(reply, good.data());
  }
  vehicle::Vehicle vehicle;
  Asked asked{.node = 1, .life = 1, .earliest = 5ms, .turn = {.until = 10ms, .zero = 0ms}};
  Bytes good;
};

TEST_F(Replies, PassWhole) {
  const node::Reply reply = decode_reply(good, vehicle, asked);
  EXPECT_EQ(reply.commands[0].frame.id, 5U);
  EXPECT_EQ(reply.events[0].at, 6ms);
  EXPECT_EQ(reply.deliveries[0].batch.first, 40U);
  EXPECT_EQ(reply.entries[1].members(), 3U);
}

TEST_F(Replies, CarryLongMessagesOnlyWhole) {
  std::vector<std::uint8_t> bodies;
  record::pack_body(bodies, std::vector<std::uint8_t>(kMaxMessageBytes, 7));
  const node::NodeState node_state;
  const auto pass = [&](ByteSpan packed) {
    const node::Reply reply{&node_state, {}, {}, {}, {}, {}, packed};
    good.resize(encoded_size(reply));
    encode(reply, good.data());
    return decode_reply(good, vehicle, asked).bodies;
  };
  EXPECT_TRUE(std::ranges::equal(pass(bodies), bodies));
  EXPECT_THROW(pass(std::span(bodies).first(kMaxMessageBytes)), LinkError);
}

TEST_F(Replies, CarryEveryReasonForARefusalAndNoOther) {
  const node::NodeState node_state;
  const auto pass = [&](std::size_t reason) {
    std::array events{record::Event{.at = 6ms, .stream = 1, .node = 1, .kind = record::EventKind::refuse}};
    events[0].reason = static_cast<Refusal>(reason);
    const node::Reply reply{&node_state, {}, events, {}, {}};
    good.resize(encoded_size(reply));
    encode(reply, good.data());
    decode_reply(good, vehicle, asked);
  };
  for (std::size_t reason = 0; reason < kRefusalNames.size(); ++reason) EXPECT_NO_THROW(pass(reason));
  EXPECT_THROW(pass(kRefusalNames.size()), LinkError);
}

TEST_F(Replies, AreRefusedFromAnotherNodeOrTime) {
  for (const auto& change : std::array<void (*)(Asked&), 4>{
           [](Asked& other) { other.node = 0; }, [](Asked& other) { other.life = 2; },
           [](Asked& other) { other.earliest = 6500us; }, [](Asked& other) { other.turn.until = 9ms; }}) {
    Asked other = asked;
    change(other);
    EXPECT_THROW(decode_reply(good, vehicle, other), LinkError);
  }
}

TEST_F(Replies, AreRefusedIfTheyActInThePast) {
  asked.turn.first_command = 10ms + 21us;
  EXPECT_THROW(decode_reply(good, vehicle, asked), LinkError);
}

TEST_F(Replies, ThatSurviveFuzzingAreSafeToActOn) {
  const int refused = fuzz(good, 100'000, [&](const Bytes& bytes) {
    const node::Reply reply = decode_reply(bytes, vehicle, asked);
    ASSERT_GT(reply.node_state->sleep.ends(), 10ms);
    for (const node::Command& command : reply.commands) {
      ASSERT_TRUE(command.node == 1 && command.bus < 2 && command.mailbox < 3 &&
                  command.frame.base_id() < 2048);
    }
    for (const record::Event& event : reply.events) ASSERT_TRUE(event.at >= 5ms && event.at <= 10ms);
    for (const record::HistoryEntry& entry : reply.entries) ASSERT_TRUE(entry.is_view() || entry.stream < 2);
    ASSERT_EQ(reply.deliveries.size() == 1 ? reply.deliveries[0].entries : 0, reply.entries.size());
  });
  EXPECT_GT(refused, 30'000);
}

TEST(Greetings, PassWholeAndSurviveFuzzing) {
  const Bytes good = bytes_of(encode(Hello{Role::launcher, "secret", {"imu", "fc"}, "x = 1", 7, true, true}));
  EXPECT_EQ(decode_hello(good).names, (std::vector<std::string>{"imu", "fc"}));
  EXPECT_GT(fuzz(good, 20'000, [](const Bytes& bytes) { decode_hello(bytes); }), 10'000);
}

TEST(Greetings, OfAnyShapeAreRefused) {
  const std::string deep = std::string(30'000, '[') + std::string(30'000, ']');
  const auto greeting = [](int version, const std::string& rest) {
    return R"({"kestrel": )" + std::to_string(version) + ", " + rest + "}";
  };
  const std::string node = R"("role": "node")";
  EXPECT_NO_THROW(decode_hello(bytes_of(greeting(kLinkVersion, node))));
  for (const std::string& text : std::vector<std::string>{
           "", "7", "[]", deep, greeting(kLinkVersion + 1, node), greeting(kLinkVersion, R"("role": "root")"),
           greeting(kLinkVersion, node + R"(, "names": )" + deep)}) {
    EXPECT_THROW(decode_hello(bytes_of(text)), LinkError) << text.substr(0, 60);
  }
}

struct Channels : testing::Test {
  Channels() {
    std::array<int, 2> ends{};
    checked(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "socketpair");
    writer = Fd(ends[0]);
    reader.emplace(Fd(ends[1]), 16);
  }
  void write(std::string_view bytes) {
    ASSERT_EQ(::write(writer.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  }
  Fd writer;
  std::optional<Channel> reader;
};

TEST_F(Channels, JoinMessagesThatComeInPiecesAndPartThoseThatComeTogether) {
  using std::string_view_literals::operator""sv;
  write("\3\0\0\0"sv);
  EXPECT_FALSE(reader->receive(0ms));
  write("\0\0\0\0ab"sv);
  EXPECT_FALSE(reader->receive(0ms));
  write("c\1\0\0\0\0\0\0\0d"sv);
  EXPECT_TRUE(std::ranges::equal(reader->receive(0ms).value(), bytes_of("abc")));
  EXPECT_TRUE(std::ranges::equal(reader->receive(0ms).value(), bytes_of("d")));
  writer = Fd();
  EXPECT_THROW(reader->receive(0ms), Closed);
}

TEST_F(Channels, RefuseAnOversizedMessageBeforeReadingIt) {
  write("\xff\xff\xff\xff\xff\xff\xff\xff");
  EXPECT_THROW(reader->receive(0ms), LinkError);
}

}  // namespace
}  // namespace kestrel::link
