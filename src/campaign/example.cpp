#include "campaign/example.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "campaign/family_flier.hpp"
#include "campaign/shrink.hpp"
#include "campaign/shrink_progress.hpp"
#include "vehicle/programs.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {

namespace fs = std::filesystem;

namespace {

constexpr Allowance kShrinking{.runs = 200, .steps = 10'000'000};

// Without its times, counts and bytes, which change as a run shrinks, or its paths, which differ on a pool.
std::vector<std::string> gist_of(const std::string& what) {
  std::vector<std::string> gist;
  std::istringstream words(what);
  for (std::string word; words >> word;) {
    if (word.find('/') != std::string::npos) continue;
    std::ranges::replace_if(
        word, [](unsigned char letter) { return std::ispunct(letter) != 0; }, ' ');
    std::istringstream parts(word);
    for (std::string part; parts >> part;) {
      const bool is_hex =
          std::ranges::all_of(part, [](unsigned char one) { return std::isxdigit(one) != 0; });
      if (!is_hex && std::isdigit(static_cast<unsigned char>(part.front())) == 0) gist.push_back(part);
    }
  }
  return gist;
}

// All the checks of all programs are one group, so their words must tell them apart.
bool is_same_failure(const Failure& one, const Failure& other) {
  return one.group() == other.group() &&
         (one.promise != kProgram || gist_of(one.what) == gist_of(other.what));
}

// Gives the smallest job, and how that fails.
std::pair<sim::Job, std::string> shrunk(const Suite& suite, const Failure& failure, const sim::Job& drawn,
                                        const std::function<Tally(const sim::Job&)>& fly) {
  std::string what = failure.what;
  std::optional<bool> drawn_in_scope;  // the first try is of the job as drawn
  ShrinkProgress progress(fmt::format("{}, {}", failure.group(), suite.name_of(failure.run)));
  const auto still_fails = [&](const sim::Job& job) {
    const Tally trial = fly(job);
    Rerun rerun{std::nullopt, static_cast<std::int64_t>(trial.steps)};
    if (!drawn_in_scope) drawn_in_scope = suite.in_scope(trial);
    for (const Failure& found : trial.failures) {
      if (*drawn_in_scope && !suite.in_scope(trial)) break;
      if (found.check == "hang") rerun.steps = kShrinking.steps;
      if (!is_same_failure(found, failure)) continue;
      what = found.what;
      rerun.failed_at = Nanos{found.at_ns};
    }
    progress.count(job, rerun.failed_at.has_value());
    return rerun;
  };
  sim::Job job = shrink(drawn, still_fails, kShrinking);
  return {std::move(job), what};
}

// Most tries are branches. What comes of them must fail in an ordinary run too.
std::optional<std::pair<sim::Job, std::string>> shrunk_by_branches(const Suite& suite, const Failure& failure,
                                                                   const sim::Job& drawn,
                                                                   const fs::path& scratch) {
  const sim::Job base = suite.rehearsal_of(failure.run);
  Nanos parting = base.scenario.duration;
  for (const vehicle::Fault& fault : std::span(drawn.scenario.faults).subspan(base.scenario.faults.size()))
    parting = std::min(parting, fault.at);
  FamilyFlier flier(suite, base, scratch, false);
  flier.trust_branches();
  const auto fly = [&](const sim::Job& job) {
    if (!flier.can_fly(job, parting)) return suite.trial(job, scratch);
    Tally trial = flier.fly(job, parting, {});
    const double own_share = 1 - Seconds(parting) / Seconds(job.scenario.duration);
    if (trial.replayed.empty()) trial.steps = std::llround(own_share * static_cast<double>(trial.steps));
    return trial;
  };
  const sim::Job job = shrunk(suite, failure, drawn, fly).first;
  for (const Failure& found : suite.trial(job, scratch).failures) {
    if (is_same_failure(found, failure)) return std::pair(job, found.what);
  }
  return std::nullopt;
}

std::pair<sim::Job, std::string> job_to_save(const Suite& suite, const Failure& failure,
                                             const fs::path& scratch, bool as_drawn) {
  sim::Job drawn = suite.is_aimed() ? suite.rehearsal_of(failure.run) : suite.job(failure.run, scratch);
  if (suite.is_aimed()) drawn.scenario = parse_scenario(failure.scenario, drawn.vehicle);
  // Every try at a hang would take the whole time limit.
  if (as_drawn || failure.check == "hang") return {drawn, failure.what};
  if (suite.is_aimed() && !suite.spec().no_branch) {
    if (auto found = shrunk_by_branches(suite, failure, drawn, scratch)) return *found;
  }
  return shrunk(suite, failure, drawn, [&](const sim::Job& job) { return suite.trial(job, scratch); });
}

}  // namespace

Example make_example(const Suite& suite, const Failure& failure, const fs::path& scratch, bool as_drawn) {
  const auto [job, what] = job_to_save(suite, failure, scratch, as_drawn);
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
    entry["varied"][variation.name] = variation.value_for(suite.varied_by(failure.run));
  return entry;
}

}  // namespace kestrel::campaign
