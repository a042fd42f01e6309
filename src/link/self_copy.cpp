#include "link/self_copy.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <vector>

#include "link/process_state.hpp"
#include "os/child.hpp"

namespace kestrel::link {
namespace {

namespace fs = std::filesystem;

// /dev/null, /dev/zero, /dev/urandom and the like.
constexpr unsigned kMemoryDevices = 1;

struct OpenFile {
  fs::path path;
  std::vector<int> descriptors;  // that share one offset
};
using OpenFiles = std::vector<OpenFile>;

bool is_under(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

bool share_offset(int one, int other) {
  const off_t before = ::lseek(other, 0, SEEK_CUR);
  ::lseek(one, 1, SEEK_CUR);
  const bool has_moved = ::lseek(other, 0, SEEK_CUR) != before;
  ::lseek(one, -1, SEEK_CUR);
  return has_moved;
}

// It remembers the inode, and refuses to write to a copy.
bool is_sqlite(int descriptor) {
  constexpr std::string_view kMagic = "SQLite format 3";
  std::array<char, kMagic.size()> head{};
  return ::pread(descriptor, head.data(), head.size(), 0) > 0 && std::ranges::equal(head, kMagic);
}

bool holds_lock(int descriptor) {
  std::ifstream about("/proc/self/fdinfo/" + std::to_string(descriptor));
  for (std::string line; std::getline(about, line);) {
    if (line.starts_with("lock:")) return true;
  }
  return false;
}

// A fork has none of them.
bool has_timers() {
  for (const auto clock : {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF}) {
    itimerval timer{};
    if (::getitimer(clock, &timer) == 0 && timerisset(&timer.it_value)) return true;
  }
  return std::ifstream("/proc/self/timers").peek() != EOF;
}

// Nor these.
bool has_pending_signals() {
  sigset_t pending{};
  ::sigpending(&pending);
  ::sigdelset(&pending, SIGCHLD);  // which an earlier copy may have left
  return ::sigisemptyset(&pending) == 0;
}

// Returns the obstacle.
std::string list_files(std::span<const int> own, const fs::path& moved, OpenFiles& files) {
  const std::vector<fs::path> links(fs::directory_iterator("/proc/self/fd"), {});
  for (const fs::path& link : links) {
    const int descriptor = std::stoi(link.filename());
    struct stat status {};
    if (std::ranges::count(own, descriptor) != 0 || ::fstat(descriptor, &status) != 0) continue;
    if (S_ISCHR(status.st_mode) && major(status.st_rdev) == kMemoryDevices) continue;
    if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return "has a socket, a pipe or a device open";
    if (status.st_nlink == 0) return "has a file open that has no name";
    const fs::path path = read_symlink(link);
    if ((::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY) {
      if (!is_under(path, moved)) return "has a file open for writing that is not its run's own";
      if (is_sqlite(descriptor)) return "has an SQLite database open";
    }
    if (holds_lock(descriptor)) return "holds a lock on a file";
    const auto same = std::ranges::find_if(files, [&](const OpenFile& file) {
      return file.path == path && S_ISREG(status.st_mode) && share_offset(descriptor, file.descriptors[0]);
    });
    (same != files.end() ? *same : files.emplace_back(OpenFile{path, {}})).descriptors.push_back(descriptor);
  }
  return "";
}

// But for the board, which the bus puts back as it was.
bool shares_memory(const fs::path& moved) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const std::string_view rights = std::string_view(line).substr(line.find(' ') + 1, 4);
    const std::string_view file = std::string_view(line).substr(std::min(line.find('/'), line.size()));
    if (rights.ends_with('s') && !file.starts_with("/memfd:kestrel") &&
        (rights[1] == 'w' || is_under(file, moved)))
      return true;
  }
  return false;
}

// The copy's mapping would show the trunk's file, whatever the branch writes to its own. Libraries are
// spared, since nothing writes to one that is loaded.
bool maps_own_data(const fs::path& moved) {
  std::map<std::string, bool> has_code;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const std::string file = line.substr(std::min(line.find('/'), line.size()));
    if (is_under(file, moved)) has_code[file] |= line.at(line.find(' ') + 3) == 'x';
  }
  return !std::ranges::all_of(has_code, [](const auto& file) { return file.second; });
}

bool has_children() {
  siginfo_t any{};
  return ::waitid(P_ALL, 0, &any, WEXITED | WNOHANG | WNOWAIT) == 0;
}

// Or they would share their offset with the original's.
void reopen(std::span<const int> descriptors, const fs::path& file) {
  const os::Fd anew(os::checked(::open(file.c_str(), ::fcntl(descriptors[0], F_GETFL)), file.c_str()));
  ::lseek(anew.get(), ::lseek(descriptors[0], 0, SEEK_CUR), SEEK_SET);
  for (const int descriptor : descriptors) {
    const bool closes = (::fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0;
    os::checked(::dup3(anew.get(), descriptor, closes ? O_CLOEXEC : 0), "dup3");
  }
}

}  // namespace

SelfCopy copy_self(std::span<const int> own, const fs::path& moved, const fs::path& usual) {
  OpenFiles files;
  if (std::string obstacle = list_files(own, moved, files); !obstacle.empty())
    return {-1, std::move(obstacle)};
  if (has_children()) return {-1, "has started another process"};
  if (shares_memory(moved)) return {-1, "has shared memory"};
  if (maps_own_data(moved)) return {-1, "has one of its run's files mapped"};
  if (has_timers()) return {-1, "has a timer of the operating system's"};
  if (has_pending_signals()) return {-1, "has a signal waiting"};
  const pid_t parent = ::getpid();
  // Not Python's own fork, whose handlers would seed `random` anew.
  const pid_t pid = os::checked(::fork(), "fork");
  ::setpgid(pid, pid);
  // Only now, since some libraries end their pools of threads for a fork, and start them again at need.
  if (pid != 0) return {pid, threads_of(parent).size() > 1 ? "has threads" : ""};
  os::die_with_parent(parent);
  const auto counterpart = [&](const fs::path& path) {
    return is_under(path, moved) ? usual / path.lexically_relative(moved) : path;
  };
  for (const OpenFile& file : files) reopen(file.descriptors, counterpart(file.path));
  fs::current_path(counterpart(fs::current_path()));
  return {0, ""};
}

}  // namespace kestrel::link
