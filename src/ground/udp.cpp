#include "ground/udp.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include <cstring>

#include "link/address.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::ground {

using vehicle::InputError;

Endpoint::Endpoint(const std::string& text) try
    : address_(link::address_of(text.find(':') == std::string::npos ? "127.0.0.1:" + text : text)) {
} catch (const link::Unreachable& error) {
  throw InputError(fmt::format("{}: {}", text, error.what()));
}

Endpoint::Endpoint(const os::Fd& socket) {
  socklen_t size = sizeof address_;
  os::checked(::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address_), &size), "getsockname");
}

// Both families have their port in one place.
static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));

std::uint16_t Endpoint::port() const {
  return ntohs(reinterpret_cast<const sockaddr_in&>(address_).sin_port);
}

Endpoint Endpoint::plus(std::uint64_t ports) const {
  if (port() + ports > UINT16_MAX)
    throw InputError(fmt::format("{} leaves no port for vehicle {}", text(), ports + 1));
  Endpoint further = *this;
  reinterpret_cast<sockaddr_in&>(further.address_).sin_port = htons(port() + ports);
  return further;
}

std::string Endpoint::text() const { return link::text_of(address_); }

bool Endpoint::hears(const Endpoint& there) const {
  const auto is_any = [](const Endpoint& one) {
    return one.text().starts_with("0.0.0.0:") || one.text() == fmt::format(":::{}", one.port());
  };
  if (port() != there.port()) return false;
  if (!is_any(*this)) return is_any(there) || text() == there.text();
  return there.is_this_machine();
}

// Only an address of this machine can be bound.
bool Endpoint::is_this_machine() const {
  Endpoint host = *this;
  reinterpret_cast<sockaddr_in&>(host.address_).sin_port = 0;
  const os::Fd probe(::socket(host.address_.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return ::bind(probe.get(), reinterpret_cast<const sockaddr*>(&host.address_), sizeof address_) == 0 ||
         errno != EADDRNOTAVAIL;
}

os::Fd Endpoint::open(int (*tie)(int, const sockaddr*, socklen_t), std::string_view purpose) const {
  constexpr int kRoom = 4 << 20;  // the system may grant less
  os::Fd socket(::socket(address_.ss_family, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!socket || tie(socket.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_) != 0)
    throw InputError(fmt::format("cannot {} {}: {}", purpose, text(), std::strerror(errno)));
  for (const int buffer : {SO_RCVBUF, SO_SNDBUF})
    ::setsockopt(socket.get(), SOL_SOCKET, buffer, &kRoom, sizeof kRoom);
  return socket;
}

os::Fd Endpoint::listen() const { return open(::bind, "listen on"); }
os::Fd Endpoint::connect() const { return open(::connect, "send to"); }

std::size_t Downlink::flush() {
  const std::size_t count = starts_.size();
  starts_.push_back(bytes_.size());
  parts_.resize(count);
  datagrams_.resize(count);
  for (std::size_t index = 0; index < count; ++index) {
    parts_[index] = {&bytes_[starts_[index]], starts_[index + 1] - starts_[index]};
    datagrams_[index].msg_hdr.msg_iov = &parts_[index];
    datagrams_[index].msg_hdr.msg_iovlen = 1;
  }
  std::size_t done = 0;
  while (done < count) {
    const int sent = ::sendmmsg(socket_.get(), &datagrams_[done], count - done, 0);
    // A refusal is of an earlier datagram, which found nobody listening. This one has yet to be tried.
    if (sent < 0 && errno != ECONNREFUSED && errno != EINTR) break;
    done += std::max(sent, 0);
  }
  bytes_.clear();
  starts_.clear();
  return count - done;
}

}  // namespace kestrel::ground
