#include "fleet/pooled/resume.hpp"

#include <fstream>

#include "disk/agreed_log.hpp"
#include "fleet/earlier_fleet.hpp"
#include "link/launcher.hpp"
#include "record/reader.hpp"
#include "shard/copy_plan.hpp"
#include "sim/admission.hpp"
#include "sim/bus_process.hpp"
#include "store/disk_marks.hpp"
#include "store/earlier_runs.hpp"
#include "store/moving.hpp"
#include "store/run_folder.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet::pooled {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// In place of a machine's name.
std::string command_of(const std::string& job) { return "the command of job " + job; }

// Empty if there is no run.
std::string stamp_of(const fs::path& run) {
  try {
    const record::Reader reader(run);
    return fmt::format("{} {} {}", reader.extent().volume, reader.extent().bytes,
                       reader.info().lineage.empty() ? "" : reader.info().lineage.back());
  } catch (const vehicle::InputError&) {
    return "";
  }
}

bool carries_on(const fs::path& run, const fs::path& earlier_run) {
  const record::Outline earlier = record::Reader(earlier_run).outline();
  const record::Outline whole = record::Reader(run).outline();
  return whole.starts.size() > earlier.starts.size() &&
         std::ranges::mismatch(earlier.lineage, whole.lineage).in1 == earlier.lineage.end();
}

bool begin_alike(const fs::path& one, const fs::path& other, std::uintmax_t bytes) {
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  std::istreambuf_iterator<char> ours(first);
  std::istreambuf_iterator<char> theirs(second);
  for (const std::istreambuf_iterator<char> end; bytes > 0; --bytes, ++ours, ++theirs) {
    if (ours == end || theirs == end || *ours != *theirs) return false;
  }
  return true;
}

// Apart from what a retention limit has dropped.
bool has_all_of(disk::AgreedLog log, disk::AgreedLog earlier_log) {
  std::optional<disk::LoggedEntry> kept = log.next();
  while (const std::optional<disk::LoggedEntry> earlier = earlier_log.next()) {
    if (earlier->position < log.retained_from()) continue;
    while (kept && kept->position < earlier->position) kept = log.next();
    if (!kept || kept->position != earlier->position || kept->entry.stream != earlier->entry.stream ||
        !std::ranges::equal(kept->entry.bytes(), earlier->entry.bytes()))
      return false;
  }
  return true;
}

// A file of the earlier run that a resume only adds to, or leaves alone, and that has not come back so.
std::optional<fs::path> spoilt_on_the_way(const fs::path& run, const fs::path& earlier_run) {
  const record::Outline whole = record::Reader(run).outline();
  const record::Reader earlier(earlier_run);
  const auto was_dropped = [&](record::Volume volume) { return whole.kept_from(volume) != volume; };
  const auto now_in = [&](record::Volume volume) {
    return volume == whole.volume ? run / record::kRecordFile : record::volume_file(run, volume);
  };
  const record::Extent extent = earlier.extent();
  for (const record::Volume volume : record::volumes_in(earlier_run)) {
    const fs::path file = record::volume_file(earlier_run, volume);
    if (volume >= extent.volume) continue;
    if (!was_dropped(volume) && !begin_alike(file, now_in(volume), file_size(file))) return file;
  }
  const fs::path newest = earlier.ends_in_record_file() ? earlier_run / record::kRecordFile
                                                        : record::volume_file(earlier_run, extent.volume);
  if (!was_dropped(extent.volume) && !begin_alike(newest, now_in(extent.volume), extent.bytes)) return newest;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(earlier_run)) {
    const fs::path name = entry.path().lexically_relative(earlier_run);
    const bool only_grows = *name.begin() == "logs"
                                ? name != "logs/states.txt" && (name != sim::kPlantLog || whole.gaps.empty())
                                : !store::is_run_file(*name.begin()) && name != "pids.json";
    if (!entry.is_regular_file() || !only_grows) continue;
    if (!begin_alike(entry, run / name, entry.file_size())) return entry;
  }
  if (!has_all_of(disk::AgreedLog(store::own_disks(run, whole.lineage)),
                  disk::AgreedLog(store::own_disks(earlier_run, earlier.info().lineage))))
    return earlier_run / "disks";
  return std::nullopt;
}

std::set<fs::path> verdicts_in(const fs::path& folder) {
  std::set<fs::path> files = shard::ledgers_in(folder);
  for (const char* name : {"summary.json", "report.html"}) {
    if (exists(symlink_status(folder / name))) files.insert(folder / name);
  }
  return files;
}

void refuse_link(const fs::path& folder, const fs::path& path) {
  if (!is_symlink(path)) return;
  sim::refuse_resume(
      folder, fmt::format("{} is a symbolic link, which cannot travel; leave out --pool", path.string()));
}

}  // namespace

std::map<std::uint64_t, fs::path> runs_to_resume(const fs::path& folder) {
  std::map<std::uint64_t, fs::path> runs;
  if (is_unfinished(folder)) {
    const Charter charter = read_charter(folder);
    for (const auto& [item, stamp] : charter.resumed) {
      const fs::path in_place = folder / folder_name(item);
      runs[item] = stamp_of(in_place) == stamp ? in_place : folder / charter.earlier / folder_name(item);
    }
    return runs;
  }
  for (const std::uint64_t item : items_in(folder)) runs[item] = folder / folder_name(item);
  return runs;
}

void refuse_resume_while_on_pool(const fs::path& folder) {
  std::string cause = "some of its vehicles are on the pool; `kestrel pool fetch` brings them";
  const Charter charter = read_charter(folder);
  for (std::uint64_t item = 0; item < charter.vehicles; ++item) {
    if (const auto landing = read_logbook(folder, item).landing; landing && !landing->lost.empty())
      cause = folder_name(item) + " was lost on the pool";
  }
  if (!charter.earlier.empty())
    cause += fmt::format(", and {} has the fleet from before its last resume",
                         (folder / charter.earlier).string());
  sim::refuse_resume(folder, cause);
}

Stamps stamps_of_runs(const fs::path& folder) {
  Stamps stamps;
  for (const auto& [item, run] : runs_to_resume(folder)) {
    if (!store::holds_run(run)) continue;
    refuse_link(folder, run);
    for (const fs::path& path : fs::recursive_directory_iterator(run)) {
      // A note carries the links that programs have made there.
      if (!shard::lies_in(path.parent_path(), run / link::kWorkingFiles)) refuse_link(folder, path);
    }
    stamps[item] = stamp_of(run);
  }
  return stamps;
}

std::string set_verdicts_aside(const fs::path& folder, const Stamps& resumed) {
  for (const std::uint64_t item : items_in(folder)) {
    if (!resumed.contains(item)) store::set_aside(folder / folder_name(item), "run");
  }
  const fs::path shelf = store::make_shelf(folder, "shards");
  for (const fs::path& file : verdicts_in(folder)) store::move_with_links(file, shelf / file.filename());
  fmt::print(stderr, "kestrel: the runs so far are kept in {} until every vehicle is back\n", shelf.string());
  return shelf.parent_path().filename() / shelf.filename();
}

void set_runs_aside(const fs::path& folder, const Charter& charter) {
  if (charter.resumed.empty()) return;
  const fs::path shelf = folder / charter.earlier;
  for (const auto& [item, run] : runs_to_resume(folder)) {
    const fs::path aside = shelf / folder_name(item);
    if (run != aside) store::move_with_links(run, aside, store::Onto::its_copy);
    if (stamp_of(aside) == charter.resumed.at(item) || read_logbook(folder, item).landing) continue;
    throw vehicle::InputError(fmt::format(
        "{} has changed since the fleet was resumed from it; end the fleet with `kestrel pool cancel {}`",
        aside.string(), charter.job));
  }
  for (const fs::path& changed : {shelf, shelf.parent_path(), folder}) vehicle::sync_to_disk(changed);
}

std::string where_earlier_run_is(const fs::path& folder, const Charter& charter, std::uint64_t item) {
  if (!charter.resumed.contains(item)) return "";
  return ". Its run from before the resume is in " + (folder / charter.earlier / folder_name(item)).string();
}

void restore_permissions(const fs::path& earlier_run, const fs::path& run) {
  std::error_code gone;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(earlier_run, gone))
    fs::permissions(run / entry.path().lexically_relative(earlier_run), entry.status().permissions(), gone);
}

void delete_earlier_runs(const fs::path& folder, const Charter& charter) {
  const fs::path shelf = folder / charter.earlier;
  const auto is_spare = [&](const auto& one) {
    const std::string name = folder_name(one.first);
    if (stamp_of(shelf / name) != one.second || !carries_on(folder / name, shelf / name)) return false;
    const std::optional<fs::path> spoilt = spoilt_on_the_way(folder / name, shelf / name);
    if (spoilt) {
      fmt::print(stderr, "kestrel: {} has not come back from the pool as it went, so {} is kept\n",
                 spoilt->string(), shelf.string());
    }
    return !spoilt;
  };
  if (charter.resumed.empty() || !std::ranges::all_of(charter.resumed, is_spare)) return;
  for (const fs::path& file : verdicts_in(shelf)) fs::remove(file);
  for (const auto& [item, stamp] : charter.resumed) fs::remove_all(shelf / folder_name(item));
  store::drop_shelf(shelf, "shards");
}

std::jthread serve_earlier_runs(pool::Connection& connection, const fs::path& folder,
                                const Charter& charter) {
  if (charter.resumed.empty()) return {};
  std::set<std::string> names;
  for (const auto& [item, stamp] : charter.resumed) names.insert(folder_name(item));
  pool::ShelfKeeper keeper(connection, command_of(charter.job), folder / charter.earlier, std::move(names));
  return std::jthread([keeper = std::move(keeper)](const std::stop_token& stop) mutable {
    while (!stop.stop_requested()) keeper.answer_one(100ms);
  });
}

EarlierRun::EarlierRun(pool::Connection& connection, const pool::Workplace& place, std::uint64_t item,
                       std::string stamp)
    : folder(place.scratch / pool::unique_name()) {
  const auto fetch = [this, &connection,
                      from = pool::RemoteFolder{command_of(place.job), folder_name(item)}] {
    pool::Listing files = pool::list_files(connection, from);
    std::erase_if(files, [&](const auto& one) {
      std::error_code absent;
      return fs::file_size(folder / one.first, absent) == one.second.bytes;
    });
    pool::fetch_files(connection, from, files, folder, wanted_);
  };
  unchanged_ = std::async(std::launch::async, [this, fetch, stamp = std::move(stamp)] {
    while (wanted_ && !pool::attempt(fetch)) std::this_thread::sleep_for(200ms);
    // Or it would pass for that of a flight which died before it began.
    fs::remove(folder / "summary.json");
    return stamp_of(folder) == stamp;
  });
}

EarlierRun::~EarlierRun() {
  wanted_ = false;
  unchanged_.wait();
  std::error_code left;  // until the job's end
  fs::remove_all(folder, left);
}

bool EarlierRun::has_arrived() const { return unchanged_.wait_for(0s) == std::future_status::ready; }

}  // namespace kestrel::fleet::pooled
