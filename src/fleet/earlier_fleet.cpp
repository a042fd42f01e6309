#include "fleet/earlier_fleet.hpp"

#include <fmt/format.h>

#include "sim/admission.hpp"
#include "sim/earlier_runs.hpp"
#include "sim/run_folder.hpp"

namespace kestrel::fleet {
namespace {

namespace fs = std::filesystem;

bool is_run_folder(const fs::path& folder) { return exists(sim::mark_of(folder, "run")); }

}  // namespace

std::set<std::uint64_t> items_in(const fs::path& folder) {
  std::set<std::uint64_t> items;
  std::error_code missing;
  for (const fs::path& path : fs::directory_iterator(folder, missing)) {
    const std::optional<std::uint64_t> item = item_named(path.filename().string());
    if (item && path.filename() == folder_name(*item)) items.insert(*item);
  }
  return items;
}

void admit_all(const Spec& spec, std::span<const std::uint64_t> items) {
  const std::set<std::uint64_t> found = items_in(spec.folder);
  bool any_run = false;
  for (const std::uint64_t item : found) {
    const fs::path folder = spec.folder / folder_name(item);
    const bool ours = !spec.shard || std::ranges::binary_search(items, item);
    if (ours && is_run_folder(folder) && !sim::try_lock(folder, "run", sim::Sharing::alone))
      sim::refuse_busy(folder);
    if (!spec.resume || !sim::holds_run(folder)) continue;
    any_run = true;
    if (std::cmp_less(item, spec.vehicles)) continue;
    sim::refuse_resume(spec.folder, fmt::format("it holds {}, and --vehicles is only {}",
                                                folder_name(*found.rbegin()), spec.vehicles));
  }
  if (!spec.resume) return;
  if (!any_run) sim::refuse_resume(spec.folder, "it holds no vehicle's run");
  for (const std::uint64_t item : items) {
    const Member member = spec.member(static_cast<int>(item));
    sim::admit(member.job, member.options);
  }
}

void set_aside(const Spec& spec, std::span<const std::uint64_t> items) {
  fs::path shelf;
  const auto on_shelf = [&](const fs::path& path) {
    if (shelf.empty()) shelf = sim::make_shelf(spec.folder, "shards");
    return shelf / path.filename();
  };
  for (const std::uint64_t item : items_in(spec.folder)) {
    const fs::path folder = spec.folder / folder_name(item);
    const bool surplus = spec.shard && spec.shard->has(item) && std::cmp_greater_equal(item, spec.vehicles);
    if (!is_run_folder(folder) || (spec.shard && !surplus && !std::ranges::binary_search(items, item)))
      continue;
    const link::Fd lock = sim::lock_folder(folder, "run");
    if (spec.resume || !sim::holds_run(folder)) {
      fs::remove(folder / "summary.json");
      continue;
    }
    sim::claim_folder(on_shelf(folder), "run");
    sim::move_run(folder, on_shelf(folder));
    sim::remove_if_vacant(folder, "run");
  }
  if (!spec.shard) {
    for (const fs::path& ledger : shard::ledgers_in(spec.folder)) fs::rename(ledger, on_shelf(ledger));
  }
  for (const fs::path& verdict : {spec.folder / "summary.json", spec.folder / "report.html"}) {
    std::error_code taken_by_another_shard;
    if (!shelf.empty()) fs::rename(verdict, on_shelf(verdict), taken_by_another_shard);
    fs::remove(verdict);
  }
  if (shelf.empty()) return;
  fmt::print(stderr, "kestrel: the earlier {} in {} are set aside in {}\n", spec.resume ? "ledgers" : "runs",
             spec.folder.string(), shelf.string());
}

}  // namespace kestrel::fleet
