// A fleet that is resumed on the pool. Its runs so far are set aside whole, in DIR/earlier/NNN, where nothing
// changes them. Every copy of a vehicle begins with its run from there, which the fleet's command hands out.
// They are deleted only once every vehicle is home with a longer run.
#pragma once

#include <future>

#include "fleet/pooled/papers.hpp"

namespace kestrel::fleet::pooled {

// Where `--resume` of the folder looks for each item's run, even if it has been begun on the pool.
std::map<std::uint64_t, std::filesystem::path> runs_to_resume(const std::filesystem::path& folder);
[[noreturn]] void refuse_resume_while_on_pool(const std::filesystem::path& folder);
// Throws InputError if one cannot travel.
Stamps stamps_of_runs(const std::filesystem::path& folder);

// The charter is written between these two, so the same command completes what a kill has cut short. The
// first gives Charter::earlier. The second throws InputError if a run is not as the charter has it.
std::string set_verdicts_aside(const std::filesystem::path& folder, const Stamps& resumed);
void set_runs_aside(const std::filesystem::path& folder, const Charter& charter);

// For messages. Empty if the vehicle was not resumed.
std::string where_earlier_run_is(const std::filesystem::path& folder, const Charter& charter,
                                 std::uint64_t item);
// Each machine's umask may take permissions from the files that travel.
void restore_permissions(const std::filesystem::path& earlier_run, const std::filesystem::path& run);
// Only if each is the beginning of the run that has taken its place.
void delete_earlier_runs(const std::filesystem::path& folder, const Charter& charter);

// Hands the runs out for as long as the thread lives.
std::jthread serve_earlier_runs(pool::Connection& connection, const std::filesystem::path& folder,
                                const Charter& charter);

// One of them, on its way to a worker. It waits while the fleet's command is not running.
class EarlierRun {
 public:
  EarlierRun(pool::Connection& connection, const pool::Workplace& place, std::uint64_t item,
             std::string stamp);
  EarlierRun(const EarlierRun&) = delete;
  EarlierRun& operator=(const EarlierRun&) = delete;
  ~EarlierRun();

  [[nodiscard]] bool has_arrived() const;
  // Once it has: whether it is the run that the job began with. Throws if it could not be written.
  [[nodiscard]] bool is_unchanged() const { return unchanged_.get(); }

  const std::filesystem::path folder;

 private:
  std::atomic<bool> wanted_ = true;
  std::shared_future<bool> unchanged_;
};

}  // namespace kestrel::fleet::pooled
