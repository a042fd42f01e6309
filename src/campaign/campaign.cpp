#include "campaign/campaign.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>

#include "analysis/admission.hpp"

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

}  // namespace

Tally run_shard(const Suite& suite, shard::Shard shard, const std::filesystem::path& folder,
                const Workforce& workforce) {
  const std::optional<Standing> standing = suite.common_standing();
  if (const auto overload = analysis::overload_text(standing.value_or(Standing{}).one_bus_demand))
    fmt::print(stderr, "kestrel: {}\n", *overload);
  // There is no telling whether a program, or anything that it loads, has changed since the last time.
  shard::Ledger ledger(folder, suite.shard_job(), shard,
                       suite.runs_programs() ? shard::Earlier::discard : shard::Earlier::resume);
  // A gate must not read an earlier campaign's verdict.
  if (shard.count == 1) std::filesystem::remove(folder / "summary.json");
  std::ignore = suite.start_programs(folder);  // the runs will report any that starts, and fails
  const auto began = std::chrono::steady_clock::now();
  const auto period = isatty(STDERR_FILENO) != 0 ? 2s : 15s;
  auto shown = began;
  std::size_t batches = 0;
  Tally sum;
  Pace pace(ledger.pending().size());
  const auto on_batch = [&](std::uint64_t batch, const Json& result) {
    ledger.record(batch, result);
    sum += result;
    const auto now = std::chrono::steady_clock::now();
    if (++batches < ledger.pending().size() && now - shown < period) return;
    shown = now;
    fmt::print(stderr, "{:3}%  {} runs, {} failed, {:.2f} vehicle-hours in {:.1f} s{}\n",
               100 * batches / ledger.pending().size(), sum.runs, sum.failed_runs, sum.hours(),
               Seconds(now - began).count(), pace.time_left(ledger.pending().size() - batches));
  };
  workforce.run(suite, {standing}, ledger.pending(), folder, on_batch);
  return sum_of(ledger.results());
}

}  // namespace kestrel::campaign
