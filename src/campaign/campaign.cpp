#include "campaign/campaign.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "analysis/admission.hpp"

namespace kestrel::campaign {

using namespace std::chrono_literals;

Tally run_shard(const Suite& suite, shard::Shard shard, const std::filesystem::path& folder, int jobs) {
  const std::optional<Standing> standing = suite.common_standing();
  if (const auto overload = analysis::overload_text(standing.value_or(Standing{}).one_bus_demand))
    fmt::print(stderr, "kestrel: {}\n", *overload);
  // There is no telling whether a program, or anything that it loads, has changed since the last time.
  shard::Ledger ledger(folder, suite.shard_job(), shard,
                       suite.runs_programs() ? shard::Earlier::discard : shard::Earlier::resume);
  // A gate must not read an earlier campaign's verdict.
  if (shard.count == 1) std::filesystem::remove(folder / "summary.json");
  if (suite.runs_programs()) require_programs_to_start(suite.job(0, folder), folder);
  const auto began = std::chrono::steady_clock::now();
  const auto period = isatty(STDERR_FILENO) != 0 ? 2s : 15s;
  auto shown = began;
  std::size_t batches = 0;
  Tally sum;
  const auto on_batch = [&](std::uint64_t batch, const Json& result) {
    ledger.record(batch, result);
    sum += result;
    const auto now = std::chrono::steady_clock::now();
    if (++batches < ledger.pending().size() && now - shown < period) return;
    shown = now;
    fmt::print(stderr, "{:3}%  {} runs, {} failed, {:.2f} vehicle-hours in {:.1f} s\n",
               100 * batches / ledger.pending().size(), sum.runs, sum.failed_runs, sum.hours(),
               Seconds(now - began).count());
  };
  for_each_in_parallel(
      ledger.pending(), jobs,
      [&](std::uint64_t batch) { return Json(suite.run_batch(batch, standing, folder)); }, on_batch);
  return sum_of(ledger.results());
}

}  // namespace kestrel::campaign
