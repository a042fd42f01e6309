// One vehicle's two UDP sockets. Neither ever waits.
#pragma once

#include <sys/socket.h>

#include "ground/packets.hpp"
#include "os/fd.hpp"

namespace kestrel::ground {

// Its functions throw vehicle::InputError.
class Endpoint {
 public:
  // HOST:PORT, or a port of 127.0.0.1.
  explicit Endpoint(const std::string& text);
  // Where that socket is bound.
  explicit Endpoint(const os::Fd& socket);
  explicit Endpoint(const sockaddr_storage& address) : address_(address) {}

  // So many ports further on.
  [[nodiscard]] Endpoint plus(std::uint64_t ports) const;
  [[nodiscard]] std::uint16_t port() const;
  [[nodiscard]] std::string text() const;
  // Whether a socket that is bound here would get what is sent there.
  [[nodiscard]] bool hears(const Endpoint& there) const;
  [[nodiscard]] bool is_this_machine() const;
  [[nodiscard]] os::Fd listen() const;
  [[nodiscard]] os::Fd connect() const;

 private:
  [[nodiscard]] os::Fd open(int (*tie)(int, const sockaddr*, socklen_t), std::string_view purpose) const;

  sockaddr_storage address_{};
};

// Sends packets in batches, one a datagram.
class Downlink {
 public:
  explicit Downlink(const Endpoint& ground) : socket_(ground.connect()) {}

  // Append one packet to the result.
  Packet& next() {
    starts_.push_back(bytes_.size());
    return bytes_;
  }
  // Returns how many the network had no room or route for. They are dropped.
  std::size_t flush();

 private:
  os::Fd socket_;
  Packet bytes_;
  std::vector<std::size_t> starts_;
  std::vector<iovec> parts_;
  std::vector<mmsghdr> datagrams_;
};

}  // namespace kestrel::ground
