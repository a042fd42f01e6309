// A branch::Tree in a process of its own, so that a crash or a hang costs no more than a run.
#pragma once

#include "campaign/program_trial.hpp"
#include "campaign/trial.hpp"
#include "link/channel.hpp"
#include "os/child.hpp"

namespace kestrel::campaign {

class Trunk {
 public:
  struct Result {
    std::optional<Tally> tally;  // empty if only an ordinary run can tell
    bool is_spent = false;       // it has died, or could not branch and has flown the run itself
  };

  // Programs get a folder under `scratch`.
  Trunk(const sim::Job& base, const deploy::Deployment& deployment, const Around& around,
        const std::filesystem::path& scratch);
  Trunk(const Trunk&) = delete;
  Trunk& operator=(const Trunk&) = delete;
  ~Trunk();

  // As branch::Tree::finish(). No parting may be earlier than the last. `outputs` is as in a Scratch.
  Result fly(const vehicle::Scenario& scenario, Nanos parting, const std::filesystem::path& outputs);

 private:
  const sim::Job& base_;
  std::filesystem::path folder_;
  std::optional<link::Channel> channel_;
  os::Child process_;
};

}  // namespace kestrel::campaign
