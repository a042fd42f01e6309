#include "bridge/peer_user.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <sstream>

namespace kestrel::bridge {
namespace {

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
  for (const char* name : {"/proc/net/tcp", "/proc/net/tcp6"}) {
    std::ifstream table(name);
    for (std::string line; std::getline(table, line);) {
      if (line.find(client) == std::string::npos) continue;
      std::string local;
      std::string remote;
      std::string other;
      uid_t user = 0;
      ino_t inode = 0;
      std::istringstream(line) >> other >> local >> remote >> other >> other >> other >> other >> user >>
          other >> inode;
      if (inode != 0 && local.ends_with(client) && remote.ends_with(server)) return user;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::bridge
