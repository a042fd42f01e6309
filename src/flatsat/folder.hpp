// The folder of nodes that run on real interfaces. Each node writes only its own files, so the folders of
// several machines can be copied into one.
//
//   clocks/BOOT                   the wall clock less the steady one, for one boot of one machine
//   disks/node-NN/                a computer's log, as in a run's folder
//   token                         the cross-link's secret, unless the user has given one
//   nodes/NAME/vehicle.toml       the vehicle that the node runs
//   nodes/NAME/state              a NodeState
//   nodes/NAME/life-N.jsonl       the history of one life, in microseconds of the wall clock
//   nodes/NAME/life-N.times       a LifeTimes
//   nodes/NAME/life-N.failure     if its program failed: the cause on one line, and then the error
#pragma once

#include <filesystem>
#include <set>

#include "os/file_lock.hpp"
#include "protocol/stack.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::flatsat {

// Of a machine. All zeros if it is not known.
using BootId = std::array<char, 40>;
BootId this_boot();

// By the wall clock. A node keeps these up to date in a mapped file, since it cannot say when it is killed.
struct LifeTimes {
  Nanos started{};
  Nanos alive{};
  Nanos vehicle_zero{};             // up to 0.6.0, what is now in NodeState
  std::uint64_t history_bytes = 0;  // the history is cut short if it has fewer
  std::uint64_t ended = 0;          // in good order, and then synced
  BootId boot{};
  std::uint64_t refused = 0;  // it ended because its disk is another run's, or it was running elsewhere
};

// What a node must know at its next start, whichever histories have been deleted, and how it stands now.
struct NodeState {
  static constexpr Nanos kPublishEvery = std::chrono::milliseconds(20);

  std::uint64_t life = 0;
  BootId boot{};
  // These stand in for a battery clock. Vehicle time is the wall clock less the first, unless that is 0.
  Nanos vehicle_zero{};
  Nanos vehicle_time{};  // the last that it knew
  Nanos steady_zero{};   // as vehicle_zero, for the steady clock of this boot:
  BootId clock_boot{};
  Nanos published_at{};  // by the steady clock
  NodeSet view = 0;      // empty unless it is a member
  protocol::Shortfall shortfall{};
  std::uint64_t run = 0;  // whose time that is, if a node without a disk has heard its name
};

// Whether any node has run with that folder.
bool is_folder(const std::filesystem::path& folder);
// The vehicle that they run. Throws vehicle::InputError if they differ in that.
vehicle::Vehicle vehicle_of(const std::filesystem::path& folder);

// Too many of its computers have left nothing there, so they ran elsewhere. Up to f may be gone for good.
bool lacks_disks(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle);

class NodeFolder {
 public:
  NodeFolder(const std::filesystem::path& folder, const std::string& name)
      : root_(folder), name_(name), own_(folder / "nodes" / name) {}

  // Makes it, and saves the vehicle. Throws vehicle::InputError if it holds a run or another vehicle.
  void prepare(const vehicle::Vehicle& vehicle) const;
  // Throws vehicle::InputError if the node is running.
  [[nodiscard]] os::FileLock lock() const;
  // The process that runs the node, or 0 if that is in another container.
  [[nodiscard]] std::optional<pid_t> process() const;
  // The first that any node has proposed since this machine booted. So their histories keep one time, even if
  // the wall clock is set.
  [[nodiscard]] Nanos agree_on_wall_offset(Nanos proposed) const;
  // KESTREL_TOKEN, or else the folder's own.
  [[nodiscard]] std::string token() const;
  // Keeps only the first of a life.
  void note_failure(std::uint32_t life, std::string_view cause, std::string_view error) const;

  // The number of the last. The files of any may be missing.
  [[nodiscard]] std::uint32_t lives() const;
  // Those that have files, and the first of each stretch that has none, however long that is said to be.
  [[nodiscard]] std::set<std::uint32_t> lives_to_read() const;
  [[nodiscard]] NodeState state() const;
  [[nodiscard]] std::filesystem::path state_file() const { return own_ / "state"; }
  [[nodiscard]] std::filesystem::path lock_file() const { return own_ / "lock"; }
  [[nodiscard]] LifeTimes times(std::uint32_t life) const;
  [[nodiscard]] std::filesystem::path vehicle_file() const { return own_ / "vehicle.toml"; }
  [[nodiscard]] std::filesystem::path history_file(std::uint32_t life) const { return file(life, "jsonl"); }
  [[nodiscard]] std::filesystem::path times_file(std::uint32_t life) const { return file(life, "times"); }
  [[nodiscard]] std::filesystem::path failure_file(std::uint32_t life) const { return file(life, "failure"); }

 private:
  [[nodiscard]] std::optional<os::FileLock> lock_among_nodes() const;
  [[nodiscard]] std::set<std::uint32_t> lives_with_files() const;
  [[nodiscard]] std::filesystem::path file(std::uint32_t life, std::string_view kind) const;

  std::filesystem::path root_;
  std::string name_;
  std::filesystem::path own_;
};

}  // namespace kestrel::flatsat
