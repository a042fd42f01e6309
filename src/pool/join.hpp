// `kestrel pool join`: keeps a worker running on this machine, and a server if it is to be one.
#pragma once

#include <filesystem>
#include <optional>

#include "pool/shelf.hpp"

namespace kestrel::pool {

struct JoinOptions {
  std::filesystem::path folder;
  int cores = 1;
  std::optional<ServerAddress> serve;
  Inspect inspect{};
};

// Until SIGINT, SIGTERM or SIGHUP. Returns the exit status.
int join(const Settings& settings, const JoinOptions& options);

}  // namespace kestrel::pool
