#include "os/socket_users.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <sstream>
#include <vector>

namespace kestrel::os {
namespace {

struct OpenSocket {
  std::string local;  // ADDRESS:PORT, in hex
  std::string remote;
  uid_t user = 0;
};

std::vector<OpenSocket> open_sockets(std::string_view protocol) {
  std::vector<OpenSocket> sockets;
  for (const char* family : {"", "6"}) {
    std::ifstream table(fmt::format("/proc/net/{}{}", protocol, family));
    for (std::string line; std::getline(table, line);) {
      OpenSocket one;
      std::string other;
      ino_t inode = 0;
      std::istringstream(line) >> other >> one.local >> one.remote >> other >> other >> other >> other >>
          one.user >> other >> inode;
      if (inode != 0) sockets.push_back(std::move(one));
    }
  }
  return sockets;
}

// As /proc has it. For a client with an IPv6 socket, that is how its address ends.
std::string address_by(auto get_name, int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  get_name(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return fmt::format("{:08X}:{:04X}", address.sin_addr.s_addr, ntohs(address.sin_port));
}

}  // namespace

std::optional<uid_t> user_of_peer(int socket) {
  const std::string client = address_by(::getpeername, socket);
  const std::string server = address_by(::getsockname, socket);
  for (const OpenSocket& one : open_sockets("tcp")) {
    if (one.local.ends_with(client) && one.remote.ends_with(server)) return one.user;
  }
  return std::nullopt;
}

std::multimap<std::uint16_t, uid_t> users_of_udp_ports() {
  std::multimap<std::uint16_t, uid_t> users;
  for (const OpenSocket& one : open_sockets("udp"))
    users.emplace(std::stoul(one.local.substr(one.local.find(':') + 1), nullptr, 16), one.user);
  return users;
}

}  // namespace kestrel::os
