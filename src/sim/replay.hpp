// The shell command that runs a run again, with all that was done to it from outside.
#pragma once

#include "sim/live_run.hpp"

namespace kestrel::sim {

// Whether that command gives the very same history.
bool is_exact(std::string_view command);

class Replay {
 public:
  Replay(const Job& job, const RunOptions& options);

  // The run carries on from that record, with this vehicle.
  void follow(const record::Reader& earlier, const vehicle::Vehicle& vehicle);
  // Something has happened that no command can repeat.
  void roughen() { rough_ = true; }
  // The journal has injections that are not among the intrusions. True if that is news.
  bool rely_on_journal() { return !std::exchange(needs_journal_, true); }
  // While it is short, it needs only the input files, and after that only the folder.
  // It ends in a comment if no command can give the very same history.
  [[nodiscard]] std::string command(Nanos duration, std::span<const Intrusion> intrusions) const;

  // Whether such a command may inject a fault into the run's last part.
  static bool may_inject(std::string_view command);

 private:
  // Empty if it would be long.
  [[nodiscard]] std::string from_files(Nanos duration, std::span<const Intrusion> intrusions) const;

  const Job& job_;
  const RunOptions& options_;
  std::string earlier_;
  bool rough_;
  bool needs_journal_ = false;
};

}  // namespace kestrel::sim
