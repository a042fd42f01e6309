#include "shard/copy_plan.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <set>

#include "shard/ledger.hpp"
#include "store/run_folder.hpp"

namespace kestrel::shard {
namespace {

namespace fs = std::filesystem;
using As = Planned::As;

struct Allowance {
  std::int64_t entries;
  std::int64_t bytes;
};
// Each run pays for this, whether or not it uses any of it.
constexpr Allowance kForNear{2000, 32 << 20};
constexpr std::int64_t kMostAround = 500;  // entries
constexpr Allowance kForWhole{100'000, 1 << 30};

// Sorted, so that every run is given the same. It stops once it has over `most`.
std::vector<fs::path> entries_of(const fs::path& folder, std::int64_t most = INT64_MAX) {
  std::vector<fs::path> entries;
  std::error_code unreadable;
  for (fs::directory_iterator next(folder, unreadable); next != end(next) && std::ssize(entries) <= most;
       next.increment(unreadable))
    entries.push_back(*next);
  std::ranges::sort(entries, {}, &fs::path::native);
  return entries;
}

bool holds_results(const fs::path& folder) {
  std::error_code unreadable;
  return folder.filename() == kCopiedTree || is_claimed(folder) ||
         exists(store::mark_of(folder, "run"), unreadable) ||
         exists(store::mark_of(folder, "fleet"), unreadable) ||
         exists(store::mark_of(folder, "pool"), unreadable);
}

// A repository's objects would crowd out all else.
bool is_repository(const fs::path& folder) { return folder.filename() == ".git"; }

// It stops once it has over `most`.
std::int64_t count_entries(const fs::path& folder, const fs::path& but, std::int64_t most) {
  const std::vector<fs::path> entries = entries_of(folder, most);
  auto count = std::ssize(entries);
  for (const fs::path& entry : entries) {
    std::error_code gone;
    if (count <= most && entry != but && is_directory(symlink_status(entry, gone)) && !is_repository(entry) &&
        !holds_results(entry))
      count += count_entries(entry, but, most - count);
  }
  return count;
}

class Planner {
 public:
  explicit Planner(fs::path root) : root_(std::move(root)) { open("/"); }

  void add_whole(const fs::path& wish) {
    const fs::path top = reach(wish);
    for (std::deque<fs::path> paths{top}; !paths.empty(); paths.pop_front()) {
      const fs::path& path = paths.front();
      const struct stat status = look_at(path);
      if (S_ISDIR(status.st_mode) && path != top && !may_enter(path)) continue;
      if (!seen_.insert(path).second) continue;
      if (S_ISLNK(status.st_mode)) {
        paths.push_back(reach(path));
      } else if (S_ISREG(status.st_mode)) {
        whole_.bytes -= status.st_size;
        plan_[path] = {As::copy, status};
      } else if (S_ISDIR(status.st_mode)) {
        open(path);
        std::ranges::copy(entries_of(path), std::back_inserter(paths));
      }
      if (--whole_.entries >= 0 && whole_.bytes >= 0) continue;
      throw CopyError(fmt::format(
          "{} is too large to copy for each run: --send and the programs' arguments may name {} files and "
          "1 GiB in all. Have your programs name it by an absolute path",
          wish.string(), kForWhole.entries));
    }
  }

  // The nearest folders come first, then what links lead to, and among the files of them all the smallest.
  void add_near(const std::vector<fs::path>& tops) {
    for (const fs::path& top : tops) {
      if (const fs::path folder = reach(top); !folder.empty()) enter(folder, INT64_MAX);
    }
    while (!folders_.empty() || !links_.empty()) {
      const bool is_link = folders_.empty();
      std::deque<fs::path>& queue = is_link ? links_ : folders_;
      const fs::path path = std::move(queue.front());
      queue.pop_front();
      if (near_.entries <= 0) continue;
      if (is_link) {
        follow(path);
      } else if (!is_repository(path) && may_enter(path)) {
        enter(path, near_.entries);
      }
    }
    std::ranges::stable_sort(files_, {}, [](const auto& file) { return file.second.st_size; });
    files_.resize(std::min<std::size_t>(files_.size(), 2 * kForNear.entries));
    for (const auto& [path, status] : std::exchange(files_, {})) {
      if (plan_[path].as == As::copy || status.st_size > near_.bytes) continue;
      near_.bytes -= status.st_size;

      plan_[path] = {As::copy, status};
    }
  }

  // Most often the folder above is a project, and otherwise one such as /tmp, of which no part is worth
  // having.
  void add_around(const fs::path& top) {
    if (count_entries(top.parent_path(), top, kMostAround) > kMostAround) return;
    near_.entries = kMostAround;
    add_near({top.parent_path()});
  }

  CopyPlan take() { return std::move(plan_); }

 private:
  // It plans all but files and folders, since the rest cost no more than their stand-ins.
  struct stat look_at(const fs::path& path) {
    struct stat status {};
    if (::lstat(path.c_str(), &status) != 0) return {};
    if (S_ISLNK(status.st_mode)) {
      plan_[path] = {As::copy, status};
    } else if (path == "/proc" || path == "/sys" || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) {
      plan_[path].as = As::itself;
      return {};
    }
    return status;
  }

  void open(const fs::path& folder) {
    Planned& planned = plan_[folder];
    struct stat status {};
    if (planned.as == As::copy || ::lstat(folder.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return;
    planned = {As::copy, status};
    for (const fs::path& entry : entries_of(folder)) plan_.try_emplace(entry);
  }

  // Plans the folders and links on the way, and gives the canonical path. Empty if there is none.
  fs::path reach(const fs::path& path) {
    constexpr int kMostLinks = 40;  // as in the kernel
    int links_left = kMostLinks;
    return reach(path, links_left);
  }

  fs::path reach(const fs::path& path, int& links_left) {
    fs::path at;
    for (const fs::path& step : absolute(path)) {
      if (step.empty() || step == ".") continue;
      if (!at.empty()) open(at);
      at = step == ".." ? at.parent_path() : at / step;
      const mode_t mode = look_at(at).st_mode;
      if (mode == 0 || (S_ISLNK(mode) && --links_left < 0)) return {};
      std::error_code gone;
      if (S_ISLNK(mode)) at = reach(at.parent_path() / read_symlink(at, gone), links_left);
      if (at.empty() || gone) return {};
    }
    return at;
  }

  bool may_enter(const fs::path& folder) {
    if (::access(folder.c_str(), R_OK | X_OK) != 0) return false;
    if (!holds_results(folder)) return true;
    if (Planned& planned = plan_[folder]; planned.as != As::copy && lies_in(root_, folder))
      planned.as = As::nothing;
    return false;
  }

  void enter(const fs::path& folder, std::int64_t most) {
    if (!seen_.insert(folder).second) return;
    const std::vector<fs::path> entries = entries_of(folder, most);
    if (std::ssize(entries) > most) return;
    if (most != INT64_MAX) near_.entries -= std::ssize(entries);
    open(folder);
    for (const fs::path& entry : entries) consider(entry);
  }

  void consider(const fs::path& path) {
    const struct stat status = look_at(path);
    if (S_ISDIR(status.st_mode)) folders_.push_back(path);
    if (S_ISLNK(status.st_mode)) links_.push_back(path);
    if (S_ISREG(status.st_mode)) files_.emplace_back(path, status);
  }

  void follow(const fs::path& link) {
    const auto before = std::ssize(plan_);
    const fs::path target = reach(link);
    near_.entries -= std::ssize(plan_) - before;
    if (!target.empty()) consider(target);
  }

  fs::path root_;
  CopyPlan plan_;
  Allowance whole_ = kForWhole;
  Allowance near_ = kForNear;
  std::set<std::string> seen_;
  std::deque<fs::path> folders_;
  std::deque<fs::path> links_;
  std::vector<std::pair<std::string, struct stat>> files_;
};

}  // namespace

CopyPlan plan_copy(const Wishes& wishes, const fs::path& root) {
  Planner planner(root);
  for (const fs::path& wish : wishes.whole) planner.add_whole(wish);
  planner.add_near(wishes.near);
  planner.add_around(wishes.near.at(0));
  return planner.take();
}

bool lies_in(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

}  // namespace kestrel::shard
