// Who owns a socket of this machine. A peer whose protocol has no password is known by that.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>

namespace kestrel::os {

// For a TCP connection over IPv4 from this machine. Nothing if the client has closed its socket already.
std::optional<uid_t> user_of_peer(int socket);
// Of all UDP sockets that are open now, by their ports.
std::multimap<std::uint16_t, uid_t> users_of_udp_ports();

}  // namespace kestrel::os
