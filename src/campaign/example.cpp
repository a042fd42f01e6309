#include "campaign/example.hpp"

#include <fmt/format.h>

#include "campaign/shrink.hpp"
#include "vehicle/programs.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {

namespace fs = std::filesystem;

Example make_example(const Suite& suite, const Failure& failure, const fs::path& scratch, bool as_drawn) {
  static constexpr Allowance kShrinking{.runs = 200, .steps = 10'000'000};
  std::string what = failure.what;
  std::optional<bool> drawn_in_scope;  // the first try is of the job as drawn
  const auto still_fails = [&](const sim::Job& job) {
    const Tally trial = suite.trial(job, scratch);
    Rerun rerun{std::nullopt, static_cast<std::int64_t>(trial.steps)};
    if (!drawn_in_scope) drawn_in_scope = suite.in_scope(trial);
    if (*drawn_in_scope && !suite.in_scope(trial)) return rerun;
    for (const Failure& found : trial.failures) {
      if (found.check == "hang") rerun.steps = kShrinking.steps;
      if (found.group() != failure.group()) continue;
      what = found.what;
      rerun.failed_at = Nanos{found.at_ns};
    }
    return rerun;
  };
  // Every try at a hang would take the whole time limit.
  const sim::Job job = shrink(suite.job(failure.run, scratch), still_fails,
                              as_drawn || failure.check == "hang" ? Allowance{} : kShrinking);
  Example example{{}, what, job.scenario.faults.size(), job.vehicle.nodes.size(), job.vehicle.streams.size()};
  const auto add = [&](const sim::Job& part) {
    example.runs.push_back({to_toml(suite.with_programs_as_written(part.vehicle)),
                            fmt::format("# {} with protocol {}\n{}", failure.group(), part.protocol,
                                        to_toml(part.scenario, part.vehicle))});
  };
  if (const auto earlier = suite.earlier_part(job)) add(*earlier);
  add(job);
  return example;
}

Json save_example(const Suite& suite, const Failure& failure, const Example& example,
                  const fs::path& folder) {
  const fs::path place = fs::path("failures") /
                         fmt::format("{}-{}-{}", failure.promise, failure.check, suite.name_of(failure.run));
  fs::create_directories(folder / place);
  const std::string origin =
      suite.runs_programs() ? vehicle::origin_table(suite.spec().vehicle_dir, folder / place) : "";
  for (const Example::Run& run : example.runs) {
    const std::string prefix = &run == &example.runs.back() ? "" : "earlier-";
    vehicle::write_text(folder / place / (prefix + "vehicle.toml"), run.vehicle + origin);
    vehicle::write_text(folder / place / (prefix + "scenario.toml"), run.scenario);
  }
  Json entry{{"folder", place.string()}, {"resumed", example.runs.size() > 1},
             {"what", example.what},     {"faults", example.faults},
             {"nodes", example.nodes},   {"streams", example.streams}};
  for (const Variation& variation : suite.spec().variations)
    entry["varied"][variation.name] = variation.value_for(suite.number_of(failure.run));
  return entry;
}

}  // namespace kestrel::campaign
