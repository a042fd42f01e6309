#include "cli/command.hpp"
#include "link/plant_process.hpp"

namespace kestrel::cli {
namespace {

class FmuPlantCommand final : public Command {
 public:
  std::vector<Argument> arguments() override { return {{"WORKSPACE", &workspace_, "", kRequired}}; }
  int run() override { link::serve_fmu(workspace_); }

 private:
  std::string workspace_;
};

const bool kFmuPlantListed = list<FmuPlantCommand>(link::kFmuCommand, "", "");

}  // namespace
}  // namespace kestrel::cli
