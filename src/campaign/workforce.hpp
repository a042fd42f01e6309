// Who does a campaign's work: this machine's cores, or a pool. The results are the same.
#pragma once

#include <memory>

#include "campaign/suite.hpp"
#include "pool/client.hpp"

namespace kestrel::campaign {

// A campaign has two stages. The items of the first are its batches, and those of the second are the failures
// that are to be saved.
struct Stage {
  std::optional<Standing> common_standing{};
  std::vector<Failure> failures{};
  bool as_drawn = false;
};

struct Workforce {
  int jobs = core_count();
  std::shared_ptr<pool::Client> pool{};  // which does it all, if there is one
  std::vector<std::string> send{};       // to the pool, besides what the vehicle names

  // `done` gets each item's Tally or Example once, in any order. Programs get a folder under `scratch`.
  void run(const Suite& suite, const Stage& stage, std::span<const std::uint64_t> items,
           const std::filesystem::path& scratch,
           const std::function<void(std::uint64_t, const Json&)>& done) const;
};

// A program that lacks a library on one of the pool's machines would be blamed for failing there. So each
// compares what start_programs() gives with the nodes that failed for the submitter, and how.
std::vector<std::string> nodes_in(const std::map<std::string, std::string>& failures);
void require_submitters_start(const std::map<std::string, std::string>& failures,
                              const std::vector<std::string>& expected);

// The other end, on each of the pool's machines.
inline constexpr const char* kPoolKind = "campaign";
pool::Perform prepare_on_pool(const pool::Job& job, const pool::Workplace& place);

}  // namespace kestrel::campaign
