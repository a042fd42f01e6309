// `kestrel link`: a Relay for a run, or for each vehicle of a fleet.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace kestrel::ground {

struct LinkOptions {
  std::filesystem::path folder;
  std::string node;
  std::vector<std::string> streams;  // of the telemetry, or none for all
  std::string commands;              // see Endpoint
  std::string telemetry;
  std::vector<std::string> users;  // see Senders
};

// Returns when the run or the fleet has ended, or soon after `interrupted` says so. Throws
// vehicle::InputError.
void serve(const LinkOptions& options, const std::function<bool()>& interrupted);

}  // namespace kestrel::ground
