// Keeps another run's disk out of a flatsat. The disk's mark names its run, and a RunRoll compares that.
#pragma once

#include "flatsat/run_roll.hpp"
#include "link/pinned_disk.hpp"
#include "socketcan/socket.hpp"

namespace kestrel::flatsat {

// Its calls throw vehicle::InputError once the disk is known to be another run's, or to have segments of one,
// and if the group is of a release that cannot say.
class OwnDisk {
 public:
  // A node that is no computer has none. It only learns the run's name, and keeps the roll's frames from its
  // stack.
  OwnDisk(const protocol::core::Plan& plan, NodeId self, const std::filesystem::path& root);
  OwnDisk(const OwnDisk&) = delete;
  OwnDisk& operator=(const OwnDisk&) = delete;

  // Null unless it is a computer's.
  [[nodiscard]] std::shared_ptr<disk::Medium> medium() const { return medium_; }
  [[nodiscard]] bool is_refused() const { return refused_; }
  [[nodiscard]] RunName overheard() const { return overheard_; }
  // That which its stack may take part in now, or kNoRun.
  [[nodiscard]] RunName run() const {
    return roll_ && roll_->has_settled() && roll_->lets_stack_on() ? roll_->run() : kNoRun;
  }
  // Whether files have come or gone since the last call.
  bool has_changed();
  // Before the node starts, so that a refusal changes nothing. It waits only briefly for an answer.
  void ask_around(socketcan::Socket& socket);

  // Whether the stack is to see that.
  [[nodiscard]] bool passes(const can::Event& event, socketcan::Socket& socket);
  // Whether the stack may send. It is to be called every few milliseconds.
  bool serve(socketcan::Socket& socket);

 private:
  bool hear(const can::Event& event, Nanos now);
  bool call_roll(socketcan::Socket& socket);
  void mark();

  const protocol::core::Plan& plan_;
  std::filesystem::path folder_;
  std::shared_ptr<link::PinnedDisk> medium_;
  std::optional<LogComparison> logs_;
  std::optional<RunRoll> roll_;
  std::filesystem::file_time_type changed_at_;
  Nanos heard_at_ = kNever;  // any other node
  RunName overheard_ = kNoRun;
  Nanos asked_at_ = kLongAgo;  // for that
  Nanos marked_at_ = kLongAgo;
  Nanos undisputed_at_ = kNever;
  int unanswered_ = 0;       // calls in a row after which a group went on beating
  bool has_called_ = false;  // since the last beat
  bool refused_ = false;
  bool told_of_dispute_ = false;
};

// Those in a flatsat's folder. Any of another run than most are left out, and named on standard error.
std::vector<std::shared_ptr<disk::Medium>> own_disks(const std::filesystem::path& root);
// Each disk there is blank, or has the mark of some flatsat's run.
bool has_only_a_flatsats_disks(const std::filesystem::path& root);

}  // namespace kestrel::flatsat
