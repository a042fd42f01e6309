#include "cli/run_arguments.hpp"
#include "os/output.hpp"

namespace kestrel::cli {
namespace {

class RunCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    std::vector<Argument> all = given_.common();
    given_.add_node_arguments(all);
    all.push_back(given_.cores_argument());
    given_.add_single_vehicle_arguments(all);
    all.push_back({"--stop-at", &stop_at_s_,
                   "Hold it at this vehicle time, in seconds, until `kestrel step` or `continue`"});
    return all;
  }

  int run() override {
    os::outlive_output();
    const sim::Job job = given_.job();
    sim::RunOptions options = given_.options(job);
    if (stop_at_s_) options.stop_at = time_argument(*stop_at_s_, "--stop-at");
    return run_vehicle(job, options, given_);
  }

 private:
  RunArguments given_;
  std::optional<double> stop_at_s_;
};

const bool kRunListed =
    list<RunCommand>("run", "Run a vehicle through a scenario and check the promises",
                     "kestrel run vehicles/kestrel-9.toml scenarios/mission.toml --out runs/mission");

}  // namespace
}  // namespace kestrel::cli
