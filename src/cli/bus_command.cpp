#include "cli/run_arguments.hpp"
#include "os/output.hpp"

namespace kestrel::cli {
namespace {

class BusCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    std::vector<Argument> all = given_.common();
    given_.add_single_vehicle_arguments(all);
    all.push_back(
        {"--wait", &wait_s_, "Seconds to wait for every node, before starting without the missing"});
    return all;
  }

  int run() override {
    os::outlive_output();
    const sim::Job job = given_.job();
    sim::RunOptions options = given_.options(job);
    options.nodes = sim::Nodes::by_hand;
    options.muster = std::chrono::seconds(wait_s_);
    return run_vehicle(job, options, given_);
  }

 private:
  RunArguments given_;
  int wait_s_ = 60;
};

const bool kBusListed =
    list<BusCommand>("bus", "Start only the bus process; `kestrel node` attaches the nodes",
                     "kestrel bus vehicles/kestrel-9.toml --out runs/bench --realtime");

}  // namespace
}  // namespace kestrel::cli
