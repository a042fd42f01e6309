#include "ground/notes.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace kestrel::ground {
namespace {

TEST(NoteChannel, AnOutcomeOvertakesWaitingMessagesAndNoneIsLost) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const int room = 16 << 10;
  ::setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  NoteChannel bus(link::Channel(os::Fd(ends[0]), 64 << 10));
  NoteChannel relay(link::Channel(os::Fd(ends[1]), 64 << 10));
  const Packet bytes(200, 7);
  std::uint32_t added = 0;
  for (; bus.backlog() < NoteChannel::kMostBacklog; bus.flush())
    bus.add({.number = added++, .kind = Note::Kind::message}, bytes);
  bus.add({.kind = Note::Kind::outcome});

  std::uint32_t taken = 0;
  std::optional<std::uint32_t> before_outcome;
  const auto take = [&](const Note& note, ByteSpan data) {
    if (note.kind == Note::Kind::outcome) {
      before_outcome = taken;
    } else {
      EXPECT_EQ(note.number, taken++);
      EXPECT_TRUE(std::ranges::equal(data, bytes));
    }
  };
  while (relay.receive(take) || bus.backlog() != 0) bus.flush();
  EXPECT_EQ(taken, added);
  EXPECT_LT(before_outcome.value_or(added), added / 10);
}

}  // namespace
}  // namespace kestrel::ground
