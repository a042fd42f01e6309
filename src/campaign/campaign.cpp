#include "campaign/campaign.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>

#include "analysis/admission.hpp"
#include "campaign/program_trial.hpp"
#include "os/held_folder.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::campaign {

using namespace std::chrono_literals;

namespace {

// It forgets all before its first estimate, which may count results that a pool already had.
class Pace {
 public:
  explicit Pace(std::size_t left) : left_(left) {}

  std::string time_left(std::size_t left) {
    if (left == 0) return "";
    const auto now = std::chrono::steady_clock::now();
    const double seconds = std::ceil(Seconds(now - since_).count() * static_cast<double>(left) /
                                     static_cast<double>(left_ - left));
    if (!std::exchange(estimated_, true)) std::tie(since_, left_) = std::tie(now, left);
    if (seconds < 120) return fmt::format("; about {:.0f} s left", seconds);
    return seconds < 7200 ? fmt::format("; about {:.0f} min left", seconds / 60)
                          : fmt::format("; about {:.1f} h left", seconds / 3600);
  }

 private:
  std::size_t left_;
  std::chrono::steady_clock::time_point since_ = std::chrono::steady_clock::now();
  bool estimated_ = false;
};

// Has a pool begin each example as soon as the batches so far call for it. It takes them in their order, so
// an example is wasted only if a later failure outranks it.
class HeadStart {
 public:
  // A shorter campaign is over before its examples would have got far.
  static constexpr std::size_t kLeastBatches = 200;

  HeadStart(const Suite& suite, const ReportOptions& options, const std::filesystem::path& scratch)
      : suite_(suite),
        options_(options),
        begin_(options.workforce.head_start(suite, options.as_drawn, scratch)) {}

  void follow(const std::map<std::uint64_t, Json>& results) {
    for (; results.contains(next_); ++next_) {
      for (const Failure failure : results.at(next_).at("failures")) {
        std::vector<ReportOptions::Rank>& begun = begun_[failure.group()];
        const ReportOptions::Rank rank = options_.rank_of(suite_, failure);
        if (std::ranges::count_if(begun, [&](const auto& other) { return other <= rank; }) >=
            options_.examples)
          continue;
        begun.push_back(rank);
        begin_(failure);
      }
    }
  }

 private:
  const Suite& suite_;
  const ReportOptions& options_;
  std::function<void(const Failure&)> begin_;
  std::uint64_t next_ = 0;                                         // batch
  std::map<std::string, std::vector<ReportOptions::Rank>> begun_;  // by check
};

// As if the batch had been flown at one go.
Tally joined(Tally begun, const Tally& rest) {
  begun += rest;
  std::ranges::stable_sort(begun.failures, {}, &Failure::run);
  return begun;
}

}  // namespace

Tally run_shard(Suite& suite, shard::Shard shard, const std::filesystem::path& folder,
                const ReportOptions& options) {
  const std::optional<Standing> standing = suite.common_standing();
  if (const auto overload = analysis::overload_text(standing.value_or(Standing{}).one_bus_demand))
    fmt::print(stderr, "kestrel: {}\n", *overload);
  // There is no telling whether a program, or anything that it loads, has changed since the last time.
  shard::Ledger ledger(folder, suite.shard_job(), shard,
                       suite.runs_programs() ? shard::Earlier::discard : shard::Earlier::resume);
  // A gate must not read an earlier campaign's verdict.
  if (shard.count == 1 || !ledger.pending().empty()) {
    std::error_code absent;  // or another shard has come first
    std::filesystem::rename(folder / "summary.json", folder / kEarlierSummary, absent);
    std::filesystem::remove(folder / "report.html");
  }
  const os::HeldFolder held(folder);
  if (shard.count == 1) remove_abandoned_runs(folder);
  suite.start_programs_first(folder);
  refuse_if_changed(suite.changed_program());
  const auto began = std::chrono::steady_clock::now();
  const auto period = isatty(STDERR_FILENO) != 0 ? 2s : 15s;
  auto shown = began;
  std::size_t batches = 0;
  Tally sum;
  const auto is_whole = [&](std::uint64_t batch, const Json& result) {
    const auto [first, end] = suite.runs_of(batch);
    return result.at("runs") == end - first;
  };
  std::vector<std::uint64_t> pending;
  RunSet finished;  // of those batches
  for (const auto& [batch, result] : ledger.results()) {
    if (is_whole(batch, result)) continue;
    pending.push_back(batch);
    finished += result.at("finished").get<RunSet>();
  }
  pending.insert(pending.end(), ledger.pending().begin(), ledger.pending().end());
  std::size_t whole = 0;
  const Deadline deadline = options.workforce.deadline;
  if (deadline && !pending.empty() && !ledger.damaged().empty()) {
    throw vehicle::InputError(fmt::format(
        "{} is damaged, and may have held a failure that --minutes would leave no time to find again; leave "
        "that option out, or choose another --out",
        ledger.damaged().front()));
  }
  Pace pace(pending.size());
  std::optional<HeadStart> head_start;
  if (options.workforce.pool && pending.size() >= HeadStart::kLeastBatches)
    head_start.emplace(suite, options, folder);
  const auto on_batch = [&](std::uint64_t batch, const Json& flown) {
    held.require_in_place();
    refuse_if_changed(flown.at("changed_program"));
    const auto begun = ledger.results().find(batch);
    const Json result = begun == ledger.results().end() ? flown : Json(joined(begun->second, flown));
    is_whole(batch, result) ? ledger.record(batch, result) : ledger.record_cut_short(batch, result);
    whole += is_whole(batch, result) ? 1 : 0;
    if (head_start) head_start->follow(ledger.results());
    sum += flown;
    const auto now = std::chrono::steady_clock::now();
    if (++batches < pending.size() && now - shown < period) return;
    shown = now;
    const double by_time = deadline ? std::min(Seconds(now - began) / Seconds(*deadline - began), 1.0) : 0;
    const auto percent =
        std::max(100 * batches / pending.size(), static_cast<std::size_t>(std::max(100 * by_time, 0.0)));
    fmt::print(stderr, "{:3}%  {} runs, {} failed, {:.2f} vehicle-hours in {:.1f} s{}\n", percent, sum.runs,
               sum.failed_runs, sum.hours(), Seconds(now - began).count(),
               deadline ? "" : pace.time_left(pending.size() - batches));
  };
  options.workforce.run_batches(suite, standing, pending, finished, folder, on_batch);
  if (whole < pending.size()) ledger.record_time_up();
  return sum_of(ledger.results());
}

}  // namespace kestrel::campaign
