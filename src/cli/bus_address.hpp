// How the commands that talk to a running bus name it.
#pragma once

#include "cli/command.hpp"
#include "link/token.hpp"

namespace kestrel::cli {

inline Argument bus_argument(std::string& address) {
  return {"BUS", &address, "The run's folder, or tcp://HOST:PORT with the token in KESTREL_TOKEN", kRequired};
}

// From the environment, because every user of a machine can read a command line.
inline std::string bus_token() { return link::given_token(); }

}  // namespace kestrel::cli
