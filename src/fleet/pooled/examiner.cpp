#include "fleet/pooled/examiner.hpp"

#include <thread>

#include "fleet/pooled/resume.hpp"
#include "pool/files.hpp"
#include "sim/affinity.hpp"

namespace kestrel::fleet::pooled {

namespace fs = std::filesystem;
using Kind = pool::Finding::Kind;

Examiner::Examiner(pool::Job job, const Charter& charter, pool::Client& client, const fs::path& folder,
                   const Desk& desk)
    : job_(std::move(job)),
      charter_(charter),
      client_(client),
      folder_(folder),
      scratch_(papers_in(folder) / "compared"),
      desk_(desk) {
  std::error_code left;  // by a command that was killed, whose programs may still be ending
  fs::remove_all(scratch_, left);
}

pool::Finding Examiner::examine(std::uint64_t item, const Landing& landing) {
  const std::string sort = sort_of(landing.summary);
  const std::string& machine = landing.folder.machine;
  if (sort.empty()) return {};
  const auto open = open_.find(item);
  if (open != open_.end() && open->second.landing.folder.path == landing.folder.path) {
    const std::optional<pool::Trace> own = open->second.flight->poll();
    if (!own) throw pool::Unavailable("it is being compared");
    note_outputs();
    open_.erase(open);
    return note(item, landing, judge(item, landing, *own));
  }
  open_.erase(item);
  if (!difference_.empty()) return {Kind::differs, difference_};
  const auto is_covered = [&](const auto& is_like) {
    return std::ranges::any_of(open_, [&](const auto& one) { return is_like(one.second.landing); });
  };
  const bool sort_is_open = is_covered([&](const Landing& other) { return sort_of(other.summary) == sort; });
  const bool machine_is_open =
      is_covered([&](const Landing& other) { return other.folder.machine == machine; });
  const bool is_first =
      !(sort_is_open || sorts_.contains(sort)) || !(machine_is_open || machines_.contains(machine));
  if (!is_first && !sort_is_open && !machine_is_open) return {};
  if (is_first && open_.size() < sim::allowed_cores().size()) {
    note_outputs();
    if (std::string change = pool::change_since_submission(job_); !change.empty())
      return note(item, landing, {Kind::unknown, change});
    open_[item] = {landing, fly(item, landing)};
  }
  throw pool::Unavailable("it waits for a comparison");
}

void Examiner::note_outputs() {
  for (const auto& [item, one] : open_) pool::note_outputs(job_, one.began);
}

void Examiner::attend() {
  for (auto& [item, one] : open_) one.flight->poll();
}

std::set<std::string> Examiner::uncompared() const {
  std::set<std::string> sorts;
  for (const auto& [sort, is_same] : sorts_) {
    if (!is_same) sorts.insert(sort);
  }
  return sorts;
}

std::unique_ptr<TracingFlight> Examiner::fly(std::uint64_t item, const Landing& landing) const {
  const fs::path earlier =
      charter_.resumed.contains(item) ? folder_ / charter_.earlier / folder_name(item) : "";
  fs::create_directories(scratch_);
  return std::make_unique<TracingFlight>(desk_.member(job_, item), earlier, landing.journal, scratch_);
}

pool::Finding Examiner::judge(std::uint64_t item, const Landing& landing, const pool::Trace& own) {
  const std::string& machine = landing.folder.machine;
  const Retrace wanted{charter_.job, item, landing.journal,
                       charter_.resumed.contains(item) ? charter_.resumed.at(item) : ""};
  return pool::compare(
      job_, {.pooled = landing.trace,
             .machine = machine,
             .own = own,
             .pooled_again = [&] { return client_.fly_again(job_, wanted, folder_name(item), machine); },
             .own_again = [&] { return fly(item, landing)->wait(); },
             .rehearse_again = [&] { return desk_.rehearse(job_); }});
}

pool::Finding Examiner::note(std::uint64_t item, const Landing& landing, const pool::Finding& finding) {
  if (finding.kind == Kind::none) return finding;
  findings_[folder_name(item)] = finding;
  sorts_[sort_of(landing.summary)] |= finding.kind == Kind::same;
  machines_.insert(landing.folder.machine);
  if (finding.kind == Kind::differs && difference_.empty())
    difference_ =
        fmt::format("like {}, it may have had other inputs than this machine gives it", folder_name(item));
  return finding;
}

pool::Trace retrace(pool::Connection& connection, pool::Workplace place, const Member& member,
                    const Retrace& wanted) {
  place.job = wanted.job;  // whose command hands the earlier runs out
  std::optional<EarlierRun> earlier;
  if (!wanted.stamp.empty()) earlier.emplace(connection, place, wanted.item, wanted.stamp);
  while (earlier && !earlier->has_arrived()) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  return TracingFlight(member, earlier ? earlier->folder : "", wanted.journal, place.scratch).wait();
}

}  // namespace kestrel::fleet::pooled
