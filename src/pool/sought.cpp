#include "pool/sought.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>

#include "pool/decoys.hpp"
#include "provenance/provenance.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFirstSought = 100;
// A task's further ones are noted by their folders, so that its result stays small.
constexpr std::size_t kMostSoughtByName = 2000;

// What the system, the C library and interpreters look for. Machines may differ in these.
constexpr auto kSystemPaths = std::to_array<std::string_view>({"/bin/",
                                                               "/dev/",
                                                               "/etc/fonts",
                                                               "/etc/gai.conf",
                                                               "/etc/gcrypt",
                                                               "/etc/gnutls",
                                                               "/etc/host",
                                                               "/etc/ld.so",
                                                               "/etc/local",
                                                               "/etc/nsswitch",
                                                               "/etc/pki",
                                                               "/etc/python",
                                                               "/etc/resolv.conf",
                                                               "/etc/selinux",
                                                               "/etc/ssl",
                                                               "/etc/timezone",
                                                               "/lib/",
                                                               "/lib64/",
                                                               "/proc/",
                                                               "/run/",
                                                               "/sbin/",
                                                               "/sys/",
                                                               "/usr/",
                                                               "/var/cache/",
                                                               "/var/lib/sss"});
constexpr auto kInstalledParts = std::to_array<std::string_view>({"/lib/python3", "/__pycache__/", "/.git/"});

bool is_under(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(path, folder).in2 == folder.end();
}

bool is_searched_for_programs(const fs::path& folder) {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path == nullptr ? "" : path);
  std::error_code unreadable;
  for (std::string one; std::getline(folders, one, ':');) {
    if (fs::weakly_canonical(one, unreadable) / "" == folder / "") return true;
  }
  return false;
}

// One that came later may not have been here when it was looked for.
bool was_here(const fs::path& path, std::int64_t time_ns) {
  const auto is_unchanged = [&](const fs::path& one) {
    struct stat state {};
    return ::stat(one.c_str(), &state) == 0 &&
           state.st_ctim.tv_sec * 1'000'000'000 + state.st_ctim.tv_nsec < time_ns;
  };
  return is_unchanged(path) || is_unchanged(path.parent_path());
}

// Those of this machine that it stands for. A file that is saved looks new, so one that a program has named
// among the job's files counts whatever its age.
std::vector<fs::path> paths_for(const fs::path& wanted, const Sought& sought) {
  std::error_code unreadable;
  std::vector<fs::path> paths{wanted};
  if (wanted.filename() == "*") paths.assign(fs::directory_iterator(wanted.parent_path(), unreadable), {});
  std::erase_if(paths, [&](const fs::path& path) {
    return !may_be_missed(path) || (!sought.copies.contains(path) && !was_here(path, sought.submitted_ns));
  });
  return paths;
}

// Whether a worker has it, or a decoy of it.
bool is_among_copies(const Job& job, const fs::path& path) {
  const auto leads_through = [&, folder = (path / "").string()](const std::string& copy) {
    return copy == path.native() || copy.starts_with(folder);
  };
  return std::ranges::any_of(job.files, leads_through, &File::path) ||
         std::ranges::any_of(job.folders, leads_through) || std::ranges::any_of(job.unsent, leads_through);
}

}  // namespace

void SoughtNotes::begin(const Job& job) {
  const std::lock_guard lock(mutex_);
  home_ = fs::weakly_canonical(place_.home);
  root_ = fs::weakly_canonical(place_.root);
  on_path_ = job.on_path;
  submitted_ns_ = job.submitted_ns;
  // Python lists each folder from which it may import. These have decoys.
  listed_freely_.clear();
  const auto add_with_those_above = [&](fs::path folder) {
    while (is_under(folder, root_) && listed_freely_.insert(folder).second) folder = folder.parent_path();
  };
  for (const fs::path& folder : own_folders(job))
    add_with_those_above(folder == "/" ? root_ : root_ / folder.relative_path());
}

void SoughtNotes::note(pid_t runner, const Lookup& lookup) {
  const std::lock_guard lock(mutex_);
  Paths& latest = latest_[runner];
  fs::path path = lookup.path;
  if (lookup.kind == Lookup::Kind::makes) {
    if (first_.contains(path) || latest.erase(path) != 0) made_.insert(path);
    return;
  }
  if (lookup.kind == Lookup::Kind::lists) {
    if (!is_under(path, root_) || listed_freely_.contains(path)) return;
    path /= "*";
  } else if (is_workers_own(path)) {
    return;
  }
  if (latest.size() >= kMostSoughtByName && !latest.contains(path)) {
    std::error_code unreadable;
    while (!fs::exists(path.parent_path(), unreadable) && !unreadable) path = path.parent_path();
    path.replace_filename("*");
  }
  (first_.size() < kFirstSought ? first_ : latest).insert(path);
}

bool SoughtNotes::is_workers_own(const fs::path& path) {
  const std::string text = path / "";
  const auto has = [&](std::string_view part) { return text.find(part) != std::string::npos; };
  if (std::ranges::any_of(kInstalledParts, has) || library_folders_.contains(path)) return true;
  if (is_library(path)) {
    library_folders_.insert(path.parent_path());  // which the loader looks for next
    return true;
  }
  if (is_under(path, root_)) return false;
  const std::string name = path.filename();
  return is_under(path, home_) ||
         std::ranges::any_of(kSystemPaths, [&](std::string_view start) { return text.starts_with(start); }) ||
         (is_searched_for_programs(path.parent_path()) &&
          (on_path_.contains(name) || provenance::can_run(name)));
}

Sought SoughtNotes::of(pid_t runner) const {
  const std::lock_guard lock(mutex_);
  Paths paths = first_;
  if (const auto latest = latest_.find(runner); latest != latest_.end()) paths.merge(Paths(latest->second));
  Sought sought{{}, {}, submitted_ns_};
  for (const fs::path& path : paths) {
    // The programs have made it themselves, so the submitter's is likely to be an earlier output.
    if (std::error_code unreadable; made_.contains(path) || fs::exists(path, unreadable)) continue;
    if (is_under(path, root_)) {
      sought.copies.insert("/" / path.lexically_relative(root_));
    } else {
      sought.elsewhere.insert(path);
    }
  }
  return sought;
}

void SoughtNotes::forget(pid_t runner) {
  const std::lock_guard lock(mutex_);
  latest_.erase(runner);
}

std::string file_sought_in_vain(const Job& job, const Sought& sought) {
  for (const std::string& copy : sought.copies) {
    for (const fs::path& path : paths_for(copy, sought)) {
      if (is_among_copies(job, path)) continue;
      return fmt::format("a program looks for {}, which has not travelled; give it to --send", path.string());
    }
  }
  for (const std::string& own : sought.elsewhere) {
    for (const fs::path& path : paths_for(own, sought)) {
      return fmt::format(
          "a program looks for {}, which this machine has and a worker lacks; put it there, or give it to "
          "--send and name it by a relative path",
          path.string());
    }
  }
  return {};
}

}  // namespace kestrel::pool
