// Which pool is meant: KESTREL_POOL and KESTREL_TOKEN.
#pragma once

#include <string>
#include <vector>
#include "link/token.hpp"

namespace kestrel::pool {

struct ServerAddress {
  std::string host;  // an IPv6 address has no brackets
  int port = 0;
  int route_port = 0;  // for the other servers

  [[nodiscard]] std::string at(int some_port) const;
  [[nodiscard]] std::string name() const { return at(port); }
};

// HOST:PORT, or HOST:PORT/ROUTE_PORT. Throws InputError, which names `source`.
ServerAddress parse_server(const std::string& text, std::string_view source);

struct Settings {
  std::vector<ServerAddress> servers;  // sorted by name
  std::string token;
};

// Throws InputError.
Settings settings_from_environment(const std::string& token = link::given_token());

std::string host_name();

}  // namespace kestrel::pool
