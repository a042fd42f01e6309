// Runs the pool's tasks on this machine's cores.
#pragma once

#include <atomic>
#include <filesystem>

#include "pool/shelf.hpp"

namespace kestrel::pool {

struct WorkerOptions {
  std::filesystem::path folder;  // absolute
  int cores = 1;
  Inspect inspect{};
  int replicas = 0;  // if it is this machine that creates the streams: the number of servers
};

// Until `stopping` is set. It then gives its tasks back.
void work(Connection& connection, const WorkerOptions& options, const std::atomic<bool>& stopping);

}  // namespace kestrel::pool
