// Who does a campaign's work: this machine's cores, or a pool. The results are the same.
#pragma once

#include <memory>

#include "campaign/example.hpp"
#include "pool/client.hpp"
#include "pool/comparison.hpp"

namespace kestrel::campaign {

// Programs get a folder under `scratch` meanwhile.
struct Workforce {
  int jobs = core_count();
  std::shared_ptr<pool::Client> pool{};  // which does it all, if there is one
  std::vector<std::string> send{};       // to the pool, besides what the vehicle names
  Deadline deadline{};                   // for starting runs
  // What it has found out about the pool's flights of programs.
  mutable std::optional<pool::Rehearsal> rehearsal{};
  mutable std::map<std::string, pool::Finding> findings{};  // by the runs' names

  // `done` gets each batch's Tally once, in any order, of its runs that are not `finished`. At the deadline
  // some are cut short or left out.
  void run_batches(const Suite& suite, const std::optional<Standing>& common,
                   std::span<const std::uint64_t> batches, const RunSet& finished,
                   const std::filesystem::path& scratch,
                   const std::function<void(std::uint64_t, const Json&)>& done) const;
  [[nodiscard]] std::vector<Example> make_examples(const Suite& suite, std::span<const Failure> failures,
                                                   bool as_drawn, const std::filesystem::path& scratch) const;
  // Gives a function that has the pool begin an example that is likely to be wanted. Shrinking one can take a
  // minute, for which most of a pool would stand idle after the last batch.
  [[nodiscard]] std::function<void(const Failure&)> head_start(const Suite& suite, bool as_drawn,
                                                               const std::filesystem::path& scratch) const;
  // How many of the sample's runs are known to be as this machine flies them. Without a pool, all are.
  [[nodiscard]] std::size_t count_compared(const Suite& suite, const Sample& sample) const;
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
