#include "fleet/pooled/chartering.hpp"

#include <numeric>

#include "fleet/earlier_fleet.hpp"
#include "fleet/own_directory.hpp"
#include "fleet/pooled/resume.hpp"
#include "pool/client.hpp"
#include "provenance/provenance.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::fleet::pooled {
namespace {

void complete_plan(pool::Job& job, const Charter& charter) {
  job.plan["nonce"] = charter.nonce;
  job.plan["folder"] = charter.folder;
  job.plan["resumed"] = charter.resumed;
}

std::string this_command() { return provenance::input("", "/proc/self/cmdline").sha256; }

// Without what follows from the contents of its programs.
std::string options_in(Json plan) {
  for (Json& kind : plan["kinds"]) {
    for (const char* key : {"provenance", "start"}) kind.erase(key);
  }
  return pool::text_of(plan);
}

std::set<std::string> changes_between(const pool::Job& one, const pool::Job& other) {
  std::set<std::string> changed;
  if (options_in(one.plan) != options_in(other.plan)) changed.insert("its vehicle or scenario");
  std::map<std::pair<std::string, std::string>, int> jobs_with;
  for (const pool::Job* job : {&one, &other}) {
    for (const pool::File& file : job->files) ++jobs_with[{file.path, file.sha256}];
  }
  for (const auto& [file, jobs] : jobs_with) {
    if (jobs == 1) changed.insert(file.first);
  }
  return changed;
}

bool has_blank_logbooks(const std::filesystem::path& folder, const Charter& charter) {
  for (std::uint64_t item = 0; item < charter.vehicles; ++item) {
    const Logbook logbook = read_logbook(folder, item);
    if (logbook.landing || logbook.stranded || !logbook.journal.empty() || !logbook.failure.empty())
      return false;
  }
  return true;
}

std::optional<pool::Posting> posting_of(const Charter& charter, pool::Connection& connection) {
  return pool::insist(pool::kLongestElection, [&] { return pool::Store(connection).posting(charter.job); });
}

}  // namespace

bool is_flying_for_this_command(const std::filesystem::path& folder, pool::Connection& connection) {
  const std::optional<Submitted> first = is_unfinished(folder) ? read_submitted(folder) : std::nullopt;
  if (!first || first->command != this_command()) return false;
  const Charter charter = read_charter(folder);
  return pool::id_of(first->job) == charter.job &&
         posting_of(charter, connection).value_or(pool::Posting{}).stopped.empty();
}

std::optional<Charter> charter_to_follow(const Spec& spec, pool::Job& job, pool::Connection& connection) {
  if (!is_unfinished(spec.folder)) return std::nullopt;
  Charter earlier = read_charter(spec.folder);
  complete_plan(job, earlier);
  if (pool::id_of(job) == earlier.job) {
    // A fleet that has taken off is held to the rehearsal and the decoys that it began with.
    if (has_blank_logbooks(spec.folder, earlier) && read_deeds(spec.folder).empty())
      write_submitted(spec.folder, {job, this_command()});
    job = read_submitted(spec.folder).value().job;
    return earlier;
  }
  const std::optional<pool::Posting> posting = posting_of(earlier, connection);
  const bool stopped = posting && !posting->stopped.empty();
  // After a cancellation, an edit is meant to be flown. A resume begins again only if nothing has come of it.
  if (stopped && spec.resume && !earlier.resumed.empty() && std::cmp_equal(spec.vehicles, earlier.vehicles) &&
      has_blank_logbooks(spec.folder, earlier)) {
    earlier.job = pool::id_of(job);
    earlier.standby = job.plan.at("shape").at(1);
    draft_papers(spec.folder, job);
    replace_papers(spec.folder, earlier, {job, this_command()});
    return earlier;
  }
  if (const std::optional<Submitted> first = read_submitted(spec.folder);
      first && (!stopped || spec.resume) && pool::id_of(first->job) == earlier.job &&
      (first->command == this_command() || options_in(first->job.plan) == options_in(job.plan))) {
    if (const std::set<std::string> changed = changes_between(first->job, job); !changed.empty()) {
      fmt::print(stderr,
                 "kestrel: following the fleet as it was submitted, WITHOUT the changes to {}. To fly those, "
                 "choose another --out{}\n",
                 fmt::join(changed, ", "),
                 stopped ? "" : fmt::format(", or first end it with `kestrel pool cancel {}`", earlier.job));
    }
    job = first->job;
    return earlier;
  }
  if (spec.resume) refuse_resume_while_on_pool(spec.folder);
  if (!posting || stopped) return std::nullopt;
  throw vehicle::InputError(fmt::format(
      "{} has another fleet on the pool; choose another --out, or end it with `kestrel pool cancel {}`",
      spec.folder.string(), earlier.job));
}

Charter new_charter(const Spec& spec, pool::Job& job, bool standby) {
  Charter charter{"", pool::unique_name(), spec.folder, static_cast<std::uint64_t>(spec.vehicles), standby};
  if (spec.resume) {
    for (const auto& [item, run] : runs_to_resume(spec.folder)) close_own_directory(run);
    charter.resumed = stamps_of_runs(spec.folder);
  }
  draft_papers(spec.folder, job);
  if (spec.resume) {
    charter.earlier = set_verdicts_aside(spec.folder, charter.resumed);
  } else {
    set_aside(spec, {});
  }
  std::vector<std::uint64_t> items(charter.vehicles);
  std::iota(items.begin(), items.end(), 0);
  note_newcomers(spec, items);
  complete_plan(job, charter);
  charter.job = pool::id_of(job);
  write_papers(spec.folder, charter, {job, this_command()});
  return charter;
}

}  // namespace kestrel::fleet::pooled
