#include <fmt/format.h>

#include "campaign/vehicle_generator.hpp"
#include "cli/command.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

class GenerateCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"--shape", &shape_, fmt::format("One of: {}", fmt::join(campaign::kShapeNames, ", "))},
            {"--seed", &seed_, "The same seed gives the same vehicle"},
            {"--load", &load_, "Application load, 0.05 to 0.95, in place of the shape's own"}};
  }

  int run() override {
    vehicle::Random random(seed_);
    campaign::Recipe recipe = campaign::recipe_of(shape_, random);
    recipe.load = load_.value_or(recipe.load);
    if (recipe.load < 0.05 || recipe.load > 0.95)
      throw vehicle::InputError("--load must be from 0.05 to 0.95");
    const vehicle::Vehicle made = campaign::generate_vehicle(recipe, shape_, random);
    fmt::print("# kestrel generate --shape {} --seed {}{}\n", shape_, seed_,
               load_ ? fmt::format(" --load {}", *load_) : "");
    fmt::print("# {} nodes, {} streams, {:.1f}% application load\n{}", made.nodes.size(), made.streams.size(),
               100 * made.application_load(), vehicle::to_toml(made));
    return kExitOk;
  }

 private:
  std::string shape_ = "random";
  std::uint64_t seed_ = 1;
  std::optional<double> load_;
};

const bool kGenerateListed =
    list<GenerateCommand>("generate", "Print a seeded vehicle file of a given shape",
                          "kestrel generate --shape hot-senders --seed 7 > hot.toml");

}  // namespace
}  // namespace kestrel::cli
