// Writes the runs of a campaign as files, so that any build of the program can play the very same ones.
#include <CLI/CLI.hpp>

#include "campaign/suite.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel {
namespace {

void write(const sim::Job& job, const std::filesystem::path& folder, const std::string& prefix) {
  create_directories(folder);
  vehicle::write_text(folder / (prefix + "vehicle.toml"), vehicle::to_toml(job.vehicle));
  vehicle::write_text(folder / (prefix + "scenario.toml"), vehicle::to_toml(job.scenario, job.vehicle));
}

void draw(const campaign::Suite& suite, const std::filesystem::path& out) {
  for (std::uint64_t run = 0; run < suite.size(); ++run) {
    const sim::Job job = suite.job(run);
    write(job, out / suite.name_of(run), "");
    if (const auto earlier = suite.earlier_part(job)) write(*earlier, out / suite.name_of(run), "earlier-");
  }
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) try {
  kestrel::campaign::Spec spec;
  std::filesystem::path out;
  CLI::App app("Write each seed's vehicle and scenario. The options are those of `kestrel campaign`.");
  app.add_option("--seed", spec.first_seed);
  app.add_option("--seeds", spec.seeds);
  app.add_flag("--relentless", spec.relentless);
  app.add_flag("--stock", spec.stock);
  app.add_flag("--fd", spec.fd);
  app.add_flag("--cross-link", spec.cross_link);
  app.add_option_function<std::string>("--provoke", [&](const std::string& name) {
    spec.provoke = kestrel::campaign::provocation_named(name);
  });
  app.add_option_function<std::string>(
      "--vehicle", [&](const std::string& file) { spec.vehicle = kestrel::vehicle::read_text(file); });
  app.add_option("--out", out)->required();
  CLI11_PARSE(app, argc, argv);
  kestrel::draw(kestrel::campaign::Suite(spec), out);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
