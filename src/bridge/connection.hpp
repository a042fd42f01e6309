// One client's socket. Nothing here blocks, so no client can hold up the vehicle.
#pragma once

#include <string>

#include "bridge/socketcand.hpp"
#include "link/channel.hpp"

namespace kestrel::bridge {

class Connection {
 public:
  explicit Connection(link::Fd socket);

  std::vector<Request> receive();
  // A handshake's reply, which the client demands to read alone.
  void reply(std::string_view text);
  // False if the client is so far behind that the message had to be dropped.
  bool post(std::string_view message);
  void flush();
  // Keeps what is posted next out of the read that gets the last reply.
  void fence();
  void close() { ended_ = true; }

  // The client has gone, and all that it sent has been received.
  [[nodiscard]] bool ended() const { return ended_; }
  // It reset the connection while still sending, so its kernel may have thrown its last requests away.
  [[nodiscard]] bool cut_short() const { return reset_ && sending_; }

 private:
  void write_some();
  void acknowledge_promptly();

  link::Fd socket_;
  RequestParser parser_;
  std::string outbox_;
  std::size_t written_ = 0;
  std::optional<link::WallClock::time_point> fence_until_;
  bool ended_ = false;
  bool reset_ = false;
  bool sending_ = false;  // no read has come back empty since its last bytes
};

}  // namespace kestrel::bridge
