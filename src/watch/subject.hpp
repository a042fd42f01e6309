// What is being watched: one run, a fleet on this machine, or a fleet on a pool. Each may be going or have
// ended, and the folder may pass from one to another meanwhile.
#pragma once

#include <future>
#include <mutex>

#include "fleet/pooled/control.hpp"

namespace kestrel::watch {

class Subject {
 public:
  explicit Subject(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // For one thread. It may take seconds. Throws vehicle::InputError if the folder is none of those.
  std::vector<fleet::Line> call_roll();

  // These are for any thread.
  [[nodiscard]] bool is_fleet() const { return fleet::is_fleet(folder_); }
  // See inspection.hpp.
  std::string inspect(std::uint64_t item, const std::string& question);

 private:
  fleet::Line line_of_run();
  std::vector<fleet::Line> call_pool();

  std::filesystem::path folder_;

  // Of one run. A bus that is stopped leaves the one request open, and is sent no more.
  std::future<std::string> request_;
  shard::Json status_;
  link::WallClock::time_point heard_at_;

  std::mutex mutex_;  // for the two below, which only call_roll() changes
  std::shared_ptr<fleet::pooled::Control> pool_;
  std::map<std::uint64_t, pool::RemoteFolder> remote_folders_;  // by item
};

}  // namespace kestrel::watch
