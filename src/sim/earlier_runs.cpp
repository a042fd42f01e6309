#include "sim/earlier_runs.hpp"

#include <fmt/format.h>

#include <charconv>
#include <map>

#include "link/disk_lock.hpp"
#include "record/chunk_file.hpp"
#include "sim/disk_marks.hpp"
#include "sim/run_folder.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::sim {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kShelves = "earlier";
// The verdict goes first, so that a move that is cut short leaves none beside half a run.
constexpr std::array kRunFiles{"summary.json", "report.html", "record.kr", "disks",         kSpareDisks,
                               "logs",         "id",          "token",     link::kLivesFile};

std::map<std::uint64_t, fs::path, std::greater<>> numbered_shelves(const fs::path& folder) {
  std::map<std::uint64_t, fs::path, std::greater<>> shelves;
  std::error_code none;
  for (const fs::path& path : fs::directory_iterator(folder / kShelves, none)) {
    const std::string name = path.filename();
    std::uint64_t number = 0;
    if (*std::from_chars(name.data(), name.data() + name.size(), number).ptr == '\0') shelves[number] = path;
  }
  return shelves;
}

// The relative links at or under `path` that lead out of it, each with where to.
std::map<fs::path, fs::path> links_out_of(const fs::path& path) {
  std::map<fs::path, fs::path> links;
  const auto note = [&](const fs::path& link) {
    if (!is_symlink(link) || read_symlink(link).is_absolute()) return;
    const fs::path target = (link.parent_path() / read_symlink(link)).lexically_normal();
    if (link == path || *target.lexically_relative(path).begin() == "..") links[link] = target;
  };
  note(path);
  if (is_directory(symlink_status(path))) {
    for (const fs::path& inside :
         fs::recursive_directory_iterator(path, fs::directory_options::skip_permission_denied))
      note(inside);
  }
  return links;
}

// A run's logs alone are those of one that was refused. A launcher's may be all that it has.
bool worth_keeping(const fs::path& folder, std::string_view kind) {
  return holds_run(folder) || exists(folder / kSpareDisks) || (kind == "node" && exists(folder / "logs"));
}

}  // namespace

bool holds_run(const fs::path& folder) {
  const fs::path record = folder / record::kRecordFile;
  return (exists(record) && !fs::is_empty(record)) || !std::ranges::all_of(disks_in(folder), is_blank);
}

fs::path make_shelf(const fs::path& folder, std::string_view kind) {
  fs::create_directories(folder / kShelves);
  const auto shelves = numbered_shelves(folder);
  // A fleet's shards may be at it together.
  for (std::uint64_t number = shelves.empty() ? 1 : shelves.begin()->first + 1;; ++number) {
    fs::path shelf = folder / kShelves / fmt::format("{:03}", number);
    if (!fs::create_directory(shelf)) continue;
    claim_folder(shelf, kind);
    return shelf;
  }
}

std::vector<fs::path> shelves_of(const fs::path& folder) {
  std::vector<fs::path> shelves;
  for (const auto& [number, shelf] : numbered_shelves(folder)) shelves.push_back(shelf);
  return shelves;
}

void move_with_links(const fs::path& from, const fs::path& to) {
  fs::create_directories(to.parent_path());
  const fs::path source = canonical(from.parent_path()) / from.filename();
  const fs::path destination = canonical(to.parent_path()) / to.filename();
  const std::map<fs::path, fs::path> links = links_out_of(source);
  fs::rename(source, destination);
  for (const auto& [was, target] : links) {
    const fs::path link = was == source ? destination : destination / was.lexically_relative(source);
    const fs::path fresh = link.string() + ".new";
    fs::create_symlink(target.lexically_relative(link.parent_path()), fresh);
    fs::rename(fresh, link);
  }
}

void move_run(const fs::path& from, const fs::path& to) {
  for (const char* name : kRunFiles) {
    if (exists(symlink_status(from / name))) move_with_links(from / name, to / name);
  }
  remove_pids(from);
  vehicle::sync_to_disk(to);
  vehicle::sync_to_disk(from);
}

fs::path set_aside(const fs::path& folder, std::string_view kind) {
  if (!worth_keeping(folder, kind)) {
    for (const char* name : kRunFiles) fs::remove_all(folder / name);
    remove_pids(folder);
    return {};
  }
  fs::path shelf = make_shelf(folder, kind);
  move_run(folder, shelf);
  fmt::print(stderr, "kestrel: the earlier run in {} is set aside in {}\n", folder.string(), shelf.string());
  return shelf;
}

void bring_back(const fs::path& folder, std::string_view kind, const fs::path& shelf) {
  set_aside(folder, kind);
  move_run(shelf, folder);
  remove_if_vacant(shelf, kind);
  std::error_code holds_others;
  fs::remove(shelf.parent_path(), holds_others);
  fmt::print(stderr, "kestrel: the run in {} is back in {}\n", shelf.string(), folder.string());
}

}  // namespace kestrel::sim
