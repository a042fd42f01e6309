// What the programs of a batch have written goes from a pool's worker to the submitter through the servers.
#pragma once

#include "campaign/suite.hpp"
#include "pool/store.hpp"

namespace kestrel::campaign {

class OutputSender {
 public:
  explicit OutputSender(pool::Workplace place) : place_(std::move(place)) {}

  // Removes them from the worker. Gives what fetch_outputs() needs, and waits out any outage.
  // Throws shard::CopyError if they are too large.
  Json send(const Suite& suite, std::uint64_t batch);

 private:
  pool::Workplace place_;
  std::optional<pool::Connection> connection_;
};

// Puts them where one machine would have. False if the servers have lost them. Throws pool::Unavailable.
bool fetch_outputs(pool::Connection& connection, const std::string& job, const Json& sent, const Suite& suite,
                   std::uint64_t batch, const std::filesystem::path& campaign);

}  // namespace kestrel::campaign
