// All that can refuse a run is looked at before anything in its folder is touched.
#pragma once

#include "sim/live_run.hpp"
#include "store/unmarked_disk.hpp"

namespace kestrel::sim {

// Throws vehicle::InputError if that node has a program which cannot be run.
void require_program(std::string_view name, const std::vector<std::string>& program);

// A resumed run on disks that know nothing of its last part would give out the same positions again.
class DiskRoll {
 public:
  DiskRoll() = default;
  DiskRoll(NodeSet computers, record::Position needed) : computers_(computers), needed_(needed) {}

  // Notes the highest position on that computer's disk. False, with nothing noted, if it would let a group
  // form in which no disk has enough. Until the roll is closed, that is left to the last computer.
  [[nodiscard]] bool hear(NodeId computer, bool written, std::optional<record::Position> highest);
  // The run starts without the rest. False if those heard could form such a group.
  [[nodiscard]] bool close();

 private:
  [[nodiscard]] bool could_go_astray() const;

  NodeSet computers_ = 0;
  NodeSet heard_ = 0;
  NodeSet written_ = 0;  // heard, and not blank
  bool closed_ = false;
  std::optional<record::Position> needed_;  // until some disk has it
};

struct Admission {
  record::Lineage lineage;  // with this part
  NodeSet remote_disks = 0;
  DiskRoll roll{};                    // still to be heard, if launchers are started by hand
  store::KnownEras eras{};            // to hold their disks against
  vehicle::Vehicle earlier{};         // likewise
  std::chrono::seconds disks_date{};  // the latest in the run's folder
  record::Position log_from = 0;      // where a retention limit has cut the log there
  record::Position old_limit = 0;     // see node::OldLimit
};

// They differ at most in their programs.
bool is_judged_alike(vehicle::Vehicle earlier, vehicle::Vehicle next);

// Changes nothing. Throws vehicle::InputError or disk::VersionError.
Admission admit(const Job& job, const RunOptions& options);

[[noreturn]] void refuse_resume(const std::filesystem::path& folder, std::string_view cause);

}  // namespace kestrel::sim
