// What passes between `kestrel link` and a bus process, once they have greeted. Neither waits for the other.
//
// The link's Hello names the node, and then any streams that it is to be limited to. A bus answers with its
// setup. A fleet answers with its vehicles' folders, one a line, and keeps the connection until it ends.
#pragma once

#include <deque>
#include <functional>

#include "ground/packets.hpp"
#include "link/channel.hpp"

namespace kestrel::ground {

struct Note {
  enum class Kind : std::uint8_t {
    command,  // the only one that goes to the bus
    message,
    outcome,
    end,      // the run is over, and no command that still lacks an outcome was sent
    dropped,  // its position counts more messages for which the channel had no room
  };
  Stamp stamp{};
  std::uint32_t number = 0;  // the link's for a command, or a message's count in its stream
  StreamId stream = 0;
  std::uint16_t size = 0;  // of the bytes that follow
  Kind kind = Kind::command;
  Outcome outcome{};
};

class NoteChannel {
 public:
  static constexpr std::size_t kMostBacklog = 1 << 20;

  explicit NoteChannel(link::Channel channel);

  // Any other note overtakes the messages that are waiting.
  void add(Note note, ByteSpan bytes = {});
  // Sends what the socket has room for.
  void flush();
  [[nodiscard]] std::size_t backlog() const { return backlog_ + sealed_.size(); }
  // Passes on one batch of notes. False if none has come. Throws link::LinkError once the peer has gone.
  bool receive(const std::function<void(const Note&, ByteSpan)>& take);
  [[nodiscard]] link::Channel& channel() { return channel_; }

 private:
  link::Channel channel_;
  std::deque<Packet> messages_;  // in batches
  std::deque<Packet> others_;
  std::size_t backlog_ = 0;  // the bytes of those two
  Packet sealed_;            // what is left of one batch, as a Channel frames it
};

}  // namespace kestrel::ground
