// A run that can branch: the trunk stands still while a copy of every process flies on with more faults.
// A branch has the history of its scenario flown afresh. See journal/branching-a-run.md.
//
// It keeps no record, and its disks are in memory. Its calls throw link::LinkError if a program dies, stalls
// or exits with a failure, since only an ordinary run can tell how.
#pragma once

#include "branch/crew.hpp"
#include "branch/mirror.hpp"
#include "branch/plant.hpp"
#include "sim/simulation.hpp"
#include "verify/checker.hpp"

namespace kestrel::branch {

class Tree {
 public:
  struct Options {
    std::vector<record::Observer*> observers;
    sim::OnMark on_mark;
    // If there are programs: a canonical folder that has all that they may write, and the run's own in that.
    std::filesystem::path programs_root;
    std::filesystem::path run_folder;
  };

  // Boots the vehicle.
  Tree(sim::Job job, const deploy::Deployment& deployment, const Options& options);

  // The trunk goes on to just before that time of the scenario.
  void grow_until(Nanos parting);
  // Copies the programs and their files. If it cannot, it says why, and the trunk is as it was.
  [[nodiscard]] std::string sprout();
  // In a fork of this process, which then is the branch.
  void enter_branch();
  // In the trunk, once that has ended.
  void prune();
  // Flies to the end, in a branch or in the trunk itself. The scenario must be the job's but for further
  // faults and its duration, none of which may come before the parting.
  verify::Verdict finish(const vehicle::Scenario& scenario);
  // Of the file that a branch's is an unchanged copy of. Any other stamp comes back as it is.
  [[nodiscard]] os::FileStamp trunks_stamp(const os::FileStamp& stamp) const {
    return mirror_ ? mirror_->original_of(stamp) : stamp;
  }

 private:
  // By their names.
  [[nodiscard]] std::vector<std::pair<std::string_view, Program*>> programs();
  // All branches would share them.
  [[nodiscard]] bool has_orphans();

  sim::Job job_;
  node::Setup setup_;
  verify::Checker checker_;
  record::Sequencer sink_;
  link::Media media_;
  std::optional<Mirror> mirror_;
  Crew crew_;
  std::unique_ptr<Plant> plant_;
  sim::Simulation simulation_;
};

}  // namespace kestrel::branch
