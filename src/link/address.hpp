// Where a bus process listens: a Unix socket that belongs to its run folder, and optionally a TCP port.
#pragma once

#include <sys/socket.h>

#include <filesystem>

#include "link/channel.hpp"

namespace kestrel::link {

// How long a silent TCP peer, or one that does not read, is waited for.
inline constexpr std::chrono::seconds kNetworkPatience{5};

// Of "HOST:PORT". Throws Unreachable if the host is not known, and otherwise vehicle::InputError.
sockaddr_storage address_of(const std::string& address);
std::string text_of(const sockaddr_storage& address);

// An abstract socket has no file, so nothing is left behind however its owner dies. Empty if it is taken.
Fd claim_abstract_name(const std::string& name);
// Empty if another run is using the folder.
Fd listen_for_folder(const std::filesystem::path& folder);
// "HOST:PORT". Throws vehicle::InputError.
// Throws vehicle::InputError for one such as 10.0.0.010, whose last number a resolver would read as 8.
void require_unpadded(const std::string& host);
Fd listen_tcp(const std::string& address);
std::string bound_address(const Fd& listener);

// `address` is a run folder, or "tcp://HOST:PORT". Throws Unreachable.
Fd connect_to(const std::string& address);
inline constexpr std::string_view kTcpScheme = "tcp://";
// The address that `socket` was connected to, in a form that needs no name service.
std::string without_name(const std::string& address, int socket);

// For a node, whose reply may have to wait while the bus attends to another.
void send_patiently(int socket);

// Over TCP its pid is 0.
ucred credentials_of_peer(int socket);

struct Peer {
  std::string name;  // for messages
  pid_t pid = 0;     // 0 over TCP
  bool same_user = false;
};
// Readies an accepted or connected socket, and says who is at the other end.
Peer meet(const Fd& socket);

}  // namespace kestrel::link
