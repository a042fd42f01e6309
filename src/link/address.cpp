#include "link/address.hpp"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <memory>
#include <ranges>

#include "vehicle/input_error.hpp"

namespace kestrel::link {
namespace {

constexpr int kBacklog = 512;

struct AbstractAddress {
  sockaddr_un address{AF_UNIX, {}};
  socklen_t size;

  explicit AbstractAddress(const std::string& name)
      : size(offsetof(sockaddr_un, sun_path) + 1 +
             name.copy(address.sun_path + 1, sizeof address.sun_path - 1)) {}
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }
};

// The same name by whichever path the folder is reached, however long that is.
std::string name_of_folder(const std::filesystem::path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) throw Unreachable(std::strerror(errno));
  return fmt::format("kestrel/{}/{}", status.st_dev, status.st_ino);
}

// A failed lookup throws Unreachable, since a cut may take the name service too.
auto resolve(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  std::string host = address.substr(0, colon);
  const std::string port = colon == std::string::npos ? "" : address.substr(colon + 1);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (host.empty() || port.empty() || port.size() > 5 ||
      port.find_first_not_of("0123456789") != std::string::npos || std::stoi(port) > UINT16_MAX) {
    throw vehicle::InputError(fmt::format("'{}' is not an address of the form HOST:PORT", address));
  }
  require_unpadded(host);
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), port.c_str(), &hints, &found); error != 0)
    throw Unreachable(::gai_strerror(error));
  return std::unique_ptr<addrinfo, void (*)(addrinfo*)>(found, ::freeaddrinfo);
}

template <class Value>
void set_option(const Fd& socket, int level, int name, Value value) {
  checked(::setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt");
}

void limit_sending(const Fd& socket) {
  set_option(socket, SOL_SOCKET, SO_SNDTIMEO, timeval{kNetworkPatience.count(), 0});
}

Fd new_socket(int family, int flags = 0) {
  return Fd(checked(::socket(family, SOCK_STREAM | SOCK_CLOEXEC | flags, 0), "socket"));
}

}  // namespace

sockaddr_storage address_of(const std::string& address) {
  const auto found = resolve(address);
  sockaddr_storage first{};
  std::memcpy(&first, found->ai_addr, found->ai_addrlen);
  return first;
}

std::string text_of(const sockaddr_storage& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(reinterpret_cast<const sockaddr*>(&address), sizeof address, host.data(), host.size(),
                port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return fmt::format("{}:{}", host.data(), port.data());
}

Fd claim_abstract_name(const std::string& name) {
  Fd socket = new_socket(AF_UNIX, SOCK_NONBLOCK);
  const AbstractAddress address(name);
  if (::bind(socket.get(), address.get(), address.size) == 0) return socket;
  if (errno != EADDRINUSE) checked(-1, "bind");
  return Fd();
}

Fd listen_for_folder(const std::filesystem::path& folder) {
  Fd socket = claim_abstract_name(name_of_folder(folder));
  if (socket) checked(::listen(socket.get(), kBacklog), "listen");
  return socket;
}

void require_unpadded(const std::string& host) {
  if (host.find_first_not_of("0123456789.") != std::string::npos) return;
  for (const auto number : std::views::split(host, '.')) {
    if (number.size() > 1 && number.front() == '0')
      throw vehicle::InputError(fmt::format("write the address {} without leading zeros", host));
  }
}

Fd listen_tcp(const std::string& address) try {
  const auto found = resolve(address);
  Fd socket = new_socket(found->ai_family, SOCK_NONBLOCK);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(socket.get(), found->ai_addr, found->ai_addrlen) != 0 || ::listen(socket.get(), kBacklog) != 0) {
    throw vehicle::InputError(fmt::format("cannot listen on {}: {}", address, std::strerror(errno)));
  }
  return socket;
} catch (const Unreachable& error) {
  throw vehicle::InputError(fmt::format("{}: {}", address, error.what()));
}

std::string bound_address(const Fd& listener) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  checked(::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return text_of(address);
}

Fd connect_to(const std::string& address) {
  if (!address.starts_with(kTcpScheme)) {
    Fd socket = new_socket(AF_UNIX);
    const AbstractAddress local(name_of_folder(address));
    if (::connect(socket.get(), local.get(), local.size) != 0)
      throw Unreachable("no run is using that folder");
    if (!meet(socket).same_user) throw LinkError("that run belongs to another user");
    return socket;
  }
  const auto found = resolve(address.substr(kTcpScheme.size()));
  for (const addrinfo* choice = found.get(); choice != nullptr; choice = choice->ai_next) {
    Fd socket = new_socket(choice->ai_family);
    limit_sending(socket);  // which limits connecting too
    if (::connect(socket.get(), choice->ai_addr, choice->ai_addrlen) != 0) continue;
    meet(socket);
    return socket;
  }
  throw Unreachable(std::strerror(errno == EINPROGRESS ? ETIMEDOUT : errno));
}

std::string without_name(const std::string& address, int socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  const bool known = ::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0;
  return known && peer.ss_family != AF_UNIX ? std::string(kTcpScheme) + text_of(peer) : address;
}

void send_patiently(int socket) {
  const timeval forever{};
  checked(::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &forever, sizeof forever), "setsockopt");
  const int unset = 0;
  ::setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &unset, sizeof unset);  // a Unix socket has none
}

ucred credentials_of_peer(int socket) {
  ucred who{};
  socklen_t size = sizeof who;
  checked(::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &who, &size), "getsockopt");
  return who;
}

Peer meet(const Fd& socket) {
  limit_sending(socket);
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  if (::getpeername(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) throw Closed();
  if (address.ss_family == AF_UNIX) {
    const ucred who = credentials_of_peer(socket.get());
    return {fmt::format("process {}", who.pid), who.pid, who.uid == ::geteuid()};
  }
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Without these, a peer whose machine lost power or whose cable was cut would never be missed.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
             static_cast<int>(std::chrono::milliseconds(kNetworkPatience).count()));
  return {text_of(address)};
}

}  // namespace kestrel::link
