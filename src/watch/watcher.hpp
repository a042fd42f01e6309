// `kestrel watch`: the live page, its data and the metrics. It keeps only the latest roll.
#pragma once

#include "watch/http_server.hpp"
#include "watch/metrics.hpp"
#include "watch/subject.hpp"

namespace kestrel::watch {

class Watcher {
 public:
  // Throws vehicle::InputError unless the folder is that of a run or a fleet.
  explicit Watcher(const std::filesystem::path& folder);

  // Calls the roll about once a second, until the process is interrupted. No request waits for that.
  void keep_calling();
  // For any thread.
  Response respond(const Request& request);

 private:
  struct Snapshot {
    std::vector<NamedLine> roll;
    link::WallClock::time_point taken;
    std::string error;  // why there is no later one
  };

  void call_roll();
  Response route(const Request& request);
  [[nodiscard]] Snapshot snapshot();
  [[nodiscard]] std::string roll_json(const Snapshot& snapshot) const;

  std::string name_;  // of the folder
  Subject subject_;
  std::mutex mutex_;
  Snapshot latest_;
};

}  // namespace kestrel::watch
