// socketcand's protocol has no password, so a client is known by who owns its socket.
#pragma once

#include <sys/types.h>

#include <optional>

namespace kestrel::bridge {

// For a TCP connection over IPv4 from this machine. Nothing if the client has closed its socket already.
std::optional<uid_t> user_of_peer(int socket);

}  // namespace kestrel::bridge
