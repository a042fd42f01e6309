#include "fleet/earlier_fleet.hpp"

#include <fmt/format.h>

#include <fstream>

#include "fleet/own_directory.hpp"
#include "fleet/pooled/resume.hpp"
#include "record/chunk_file.hpp"
#include "record/reader.hpp"
#include "sim/admission.hpp"
#include "store/earlier_runs.hpp"
#include "store/move_note.hpp"
#include "store/moving.hpp"
#include "store/run_folder.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet {
namespace {

namespace fs = std::filesystem;

// Each line has a vehicle, and the least and most parts that its fleet flew without it. The last one counts.
constexpr const char* kNewcomers = "newcomers.txt";
// A line for each resume that finds vehicles missing: how many vehicles the whole fleet then had, and which
// resume that was.
constexpr const char* kSizes = "sizes.txt";

std::uintmax_t size_of(const fs::path& record) { return exists(record) ? file_size(record) : 0; }

// `shelf` and its `note` are made when they are first needed.
void fill_shelf(const Spec& spec, std::span<const std::uint64_t> items, fs::path& shelf,
                std::optional<store::MoveNote>& note) {
  const auto on_shelf = [&](const fs::path& path) {
    if (shelf.empty()) shelf = store::make_shelf(spec.folder, "shards");
    if (!note) note.emplace(spec.folder, shelf);
    return shelf / path.filename();
  };
  for (const std::uint64_t item : items_in(spec.folder)) {
    const fs::path folder = spec.folder / folder_name(item);
    const bool surplus = spec.shard && spec.shard->has(item) && std::cmp_greater_equal(item, spec.vehicles);
    if (!store::is_folder_of(folder, "run") ||
        (spec.shard && !surplus && !std::ranges::binary_search(items, item)))
      continue;
    const os::FileLock lock = store::lock_folder(folder, "run");
    close_own_directory(folder);
    if (spec.resume && store::holds_run(folder)) {
      fs::remove(folder / "summary.json");
    } else if (store::worth_keeping(folder)) {
      store::claim_folder(on_shelf(folder), "run");
      store::move_run(folder, on_shelf(folder));
      store::remove_if_vacant(folder, "run");
    }
  }
  if (pooled::is_on_pool(spec.folder))
    store::move_with_links(pooled::papers_in(spec.folder), on_shelf(pooled::papers_in(spec.folder)));
  if (!spec.shard) {
    for (const fs::path& ledger : shard::ledgers_in(spec.folder))
      store::move_with_links(ledger, on_shelf(ledger));
  }
  for (const fs::path& verdict : {spec.folder / "summary.json", spec.folder / "report.html"}) {
    try {
      if (shelf.empty() && (spec.resume || spec.shard)) {
        fs::remove(verdict);  // all that it was made from stays
      } else if (exists(symlink_status(verdict))) {
        store::move_with_links(verdict, on_shelf(verdict));
      }
    } catch (const std::runtime_error&) {
      if (exists(verdict)) throw;  // or else another shard has taken it
    }
  }
}

void empty_shelf(const fs::path& folder, const fs::path& shelf) {
  for (const std::uint64_t item : items_in(shelf)) {
    const fs::path run = shelf / folder_name(item);
    store::claim_folder(folder / run.filename(), "run");
    store::move_rest_of_run(run, folder / run.filename());
    store::remove_if_vacant(run, "run");
    ::rmdir(run.c_str());  // a kill may have left it unmarked
  }
  std::set<fs::path> files = shard::ledgers_in(shelf);
  files.insert({shelf / "summary.json", shelf / "report.html", pooled::papers_in(shelf)});
  for (const fs::path& file : files) {
    store::remove_draft_of(file);
    if (exists(symlink_status(file)))
      store::move_with_links(file, folder / file.filename(), store::Onto::its_copy);
  }
  store::drop_shelf(shelf, "shards");
}

void take_off_shelf(const fs::path& folder, const fs::path& shelf) {
  store::MoveNote note(folder, shelf);
  empty_shelf(folder, shelf);
  note.close();
}

}  // namespace

void take_back_moves(const fs::path& path) {
  if (path.empty()) return;
  fs::path folder = absolute(path).lexically_normal();
  if (!folder.has_filename()) folder = folder.parent_path();
  store::require_whole_shelf(folder);
  const fs::path fleet = item_named(folder.filename().string()) ? folder.parent_path() : path;
  store::heed_move_notes(fleet, "shards", std::bind_front(empty_shelf, fleet));
  for (const char* kind : {"run", "node"}) store::take_back_moves(path, kind);
}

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
  take_back_moves(spec.folder);
  const std::set<std::uint64_t> found = items_in(spec.folder);
  bool any_run = false;
  for (const std::uint64_t item : found) {
    const fs::path folder = spec.folder / folder_name(item);
    store::take_back_moves(folder, "run");
    const bool ours = !spec.shard || std::ranges::binary_search(items, item);
    if (ours && exists(store::mark_of(folder, "run")) &&
        !store::try_lock(folder, "run", store::Sharing::alone))
      store::refuse_busy(folder);
    any_run |= exists(folder / record::kRecordFile);  // if only begun, as the fleet was killed
    if (!spec.resume || !store::holds_run(folder)) continue;
    any_run = true;
    if (std::cmp_less(item, spec.vehicles)) continue;
    sim::refuse_resume(spec.folder, fmt::format("it holds {}, and --vehicles is only {}",
                                                folder_name(*found.rbegin()), spec.vehicles));
  }
  if (!spec.resume) return;
  if (pooled::is_on_pool(spec.folder)) pooled::refuse_resume_while_on_pool(spec.folder);
  if (!any_run) sim::refuse_resume(spec.folder, "it holds no vehicle's run");
  for (const std::uint64_t item : items) {
    const Member member = spec.member(static_cast<int>(item));
    sim::admit(member.job, member.options);
  }
}

shard::Resumes next_resume(const Spec& spec, std::span<const std::uint64_t> items) {
  constexpr shard::Resumes kUnknown{0, 1'000'000};
  shard::Resumes known{kUnknown.most, 0};
  std::map<std::uint64_t, shard::Resumes> missed;
  std::ifstream newcomers(spec.folder / kNewcomers);
  for (std::uint64_t item = 0; newcomers >> item;) newcomers >> missed[item].least >> missed[item].most;
  const auto take = [&](std::uint64_t item) {
    const std::filesystem::path run = spec.folder / folder_name(item);
    if (!store::holds_run(run)) return;
    const std::vector<record::Part> parts = record::Reader(run).parts();
    const auto finished = static_cast<int>(std::ranges::count_if(parts, &record::Part::finished));
    known.least = std::min(known.least, missed[item].least + finished);
    known.most = std::max(known.most, missed[item].most + static_cast<int>(parts.size()));
  };
  std::ranges::for_each(items, take);
  if (known.least <= known.most) return known;
  // All these are new. They are due in the first resume that had room for them.
  std::ifstream sizes(spec.folder / kSizes);
  shard::Resumes due;
  for (std::uint64_t size = 0; !items.empty() && sizes >> size >> due.least >> due.most;) {
    if (items.front() < size) return due;
  }
  // This is it, and it may be for the other shards' vehicles a part that they have flown, or their next.
  std::ranges::for_each(items_in(spec.folder), take);
  return known.least <= known.most ? shard::Resumes{std::max(known.least - 1, 0), known.most} : kUnknown;
}

void note_newcomers(const Spec& spec, std::span<const std::uint64_t> items) {
  const fs::path file = spec.folder / kNewcomers;
  if (std::error_code absent; !spec.resume) remove(spec.folder / kSizes, absent);
  if (spec.resume && spec.shard && !items.empty() && std::ssize(items_in(spec.folder)) < spec.vehicles) {
    const shard::Resumes now = next_resume(spec, items);
    std::ofstream(spec.folder / kSizes, std::ios::app)
        << fmt::format("{} {} {}\n", spec.vehicles, now.least, now.most);
  }
  if (!spec.resume && !exists(file)) return;
  std::optional<shard::Resumes> missed;
  for (const std::uint64_t item : items) {
    if (spec.resume && store::holds_run(spec.folder / folder_name(item))) continue;
    if (!missed) missed = spec.resume ? next_resume(spec, items) : shard::Resumes{};
    std::ofstream(file, std::ios::app) << fmt::format("{} {} {}\n", item, missed->least, missed->most);
  }
}

fs::path set_aside(const Spec& spec, std::span<const std::uint64_t> items) {
  fs::path shelf;
  std::optional<store::MoveNote> note;
  try {
    fill_shelf(spec, items, shelf, note);
  } catch (const std::runtime_error&) {
    if (!shelf.empty()) empty_shelf(spec.folder, shelf);
    if (note) note->close();
    throw;
  }
  if (!note) return {};
  note->close();
  fmt::print(stderr, "kestrel: the earlier {} in {} are set aside in {}\n", spec.resume ? "ledgers" : "runs",
             spec.folder.string(), shelf.string());
  return shelf;
}

bool bring_back(const Spec& spec, const fs::path& shelf) {
  const auto has_begun = [&](std::uint64_t item) {
    return store::worth_keeping(spec.folder / folder_name(item));
  };
  if (shelf.empty() || std::ranges::any_of(items_in(spec.folder), has_begun)) return false;
  for (const std::uint64_t item : items_in(shelf)) store::set_aside(spec.folder / folder_name(item), "run");
  take_off_shelf(spec.folder, shelf);
  fmt::print(stderr, "kestrel: no vehicle was started, so the earlier runs are back in place\n");
  return true;
}

void EarlierVerdicts::Verdicts::keep(const fs::path& file) {
  if (std::ifstream text(file); text) files[file] = {std::istreambuf_iterator(text), {}};
}

void EarlierVerdicts::Verdicts::judge(const fs::path& run) {
  records[run / record::kRecordFile] = size_of(run / record::kRecordFile);
}

bool EarlierVerdicts::Verdicts::still_hold() const {
  return std::ranges::all_of(records, [](const auto& one) { return size_of(one.first) == one.second; });
}

void EarlierVerdicts::Verdicts::put_back() const {
  for (const auto& [file, text] : files) vehicle::write_text(file, text);
}

EarlierVerdicts::EarlierVerdicts(const Spec& spec, std::span<const std::uint64_t> items)
    : folder_(spec.folder) {
  for (const std::uint64_t item : items) {
    vehicles_.keep(spec.folder / folder_name(item) / "summary.json");
    vehicles_.judge(spec.folder / folder_name(item));
  }
  for (const fs::path& ledger : shard::ledgers_in(spec.folder)) {
    if (!spec.shard || ledger == shard::ledger_of(spec.folder, *spec.shard)) vehicles_.keep(ledger);
  }
  for (const char* name : {"summary.json", "report.html"}) fleet_.keep(spec.folder / name);
  for (const std::uint64_t item : items_in(spec.folder)) fleet_.judge(spec.folder / folder_name(item));
}

bool EarlierVerdicts::put_back(const fs::path& shelf) const {
  if (!vehicles_.still_hold()) return false;
  if (fleet_.still_hold()) {
    if (!shelf.empty()) take_off_shelf(folder_, shelf);
    fleet_.put_back();
  }
  vehicles_.put_back();
  fmt::print(stderr, "kestrel: no vehicle was resumed, so the earlier results are back in place\n");
  return true;
}

}  // namespace kestrel::fleet
