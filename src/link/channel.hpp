// Whole messages over a stream socket. Each is its length, as eight bytes, and then its bytes.
#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "os/event_loop.hpp"
#include "os/fd.hpp"

namespace kestrel::link {

using WallClock = std::chrono::steady_clock;
using Message = std::span<const std::byte>;

// The peer sent what it must not, or the connection failed.
struct LinkError : std::runtime_error {
  using std::runtime_error::runtime_error;
};
// The peer closed the connection, as it does by dying.
struct Closed : LinkError {
  Closed() : LinkError("the connection was closed") {}
};
// The peer is on this machine, and has used up its time for one turn.
struct Stalled : LinkError {
  Stalled() : LinkError("it stalled in its turn") {}
};
// The run was interrupted while a debugger held the peer.
struct Abandoned : LinkError {
  Abandoned() : LinkError("it was still held when the run was interrupted") {}
};
// The network between the two failed, or the peer fell silent.
struct Unreachable : LinkError {
  using LinkError::LinkError;
};
// The two ends could not set TLS up.
struct BadHandshake : LinkError {
  using LinkError::LinkError;
};

template <class Kind>
bool is(const LinkError& error) {
  return dynamic_cast<const Kind*>(&error) != nullptr;
}

using os::checked;
using os::Fd;

enum class Side : std::uint8_t { bus, peer };
class Tls;

class Channel {
 public:
  static constexpr std::chrono::milliseconds kForever = os::kForever;

  Channel(Fd socket, std::size_t longest_message);
  Channel(Channel&& other) noexcept;
  Channel& operator=(Channel&& other) noexcept;
  ~Channel();

  // From now on everything goes through TLS. receive() carries the handshake on, and nothing can be sent or
  // received until that is done.
  void secure(Side side, const std::string& token);
  [[nodiscard]] bool secured() const { return tls_ != nullptr; }
  // False if the handshake is not done in time.
  bool await_handshake(std::chrono::milliseconds patience);

  // On a Unix socket, up to two file descriptors can be passed along.
  void send(Message message, std::span<const int> attached = {});
  void send(const std::string& text, std::span<const int> attached = {}) {
    send(std::as_bytes(std::span(text)), attached);
  }
  // Over TLS: it goes out with the next send(), since each record and each packet has a cost.
  void queue(Message message);
  // Empty if no whole message has come in time. It is aligned to eight bytes and valid until the next call.
  std::optional<Message> receive(std::chrono::milliseconds patience);
  std::vector<Fd> take_attached() { return std::move(attached_); }

  [[nodiscard]] bool hung_up() const;
  // Whether the network gave up on it, as against a close or a reset.
  [[nodiscard]] bool timed_out() const;
  void allow(std::size_t longest_message) { longest_ = longest_message; }
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  [[nodiscard]] std::size_t wanted() const;
  void write(Message head, Message body, std::span<const int> attached = {});
  bool read_some(std::chrono::milliseconds patience);
  void decrypt(std::size_t count);

  Fd socket_;
  std::unique_ptr<Tls> tls_;
  std::vector<Fd> attached_;
  std::size_t longest_;
  std::vector<std::byte> queued_;
  std::vector<std::byte> inbox_;
  std::size_t filled_ = 0;
  std::size_t handed_out_ = 0;
};

}  // namespace kestrel::link
