// All that can refuse a run is looked at before anything in its folder is touched.
#pragma once

#include "sim/live_run.hpp"

namespace kestrel::sim {

// A resumed run on disks that know nothing of its last part would give out the same positions again.
class DiskRoll {
 public:
  DiskRoll() = default;
  DiskRoll(NodeSet computers, record::Position needed) : unheard_(computers), needed_(needed) {}

  // Notes the highest position on that computer's disk. False once all are heard, and none has enough.
  [[nodiscard]] bool hear(NodeId computer, std::optional<record::Position> highest);

 private:
  NodeSet unheard_ = 0;
  std::optional<record::Position> needed_;  // until some disk has it
};

struct Admission {
  record::Lineage lineage;  // with this part
  NodeSet remote_disks = 0;
  DiskRoll roll{};  // still to be heard, if launchers are started by hand
};

// Changes nothing. Throws vehicle::InputError or disk::VersionError.
Admission admit(const Job& job, const RunOptions& options);

[[noreturn]] void refuse_resume(const std::filesystem::path& folder, std::string_view cause);

}  // namespace kestrel::sim
