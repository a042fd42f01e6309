#include "campaign/isolation.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>
#include <system_error>

namespace kestrel::campaign {
namespace {

int checked(int result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

// Unlike a pipe it never fills, so the parent need only wait.
class MemoryFile {
 public:
  MemoryFile() = default;
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() { close(descriptor); }

  [[nodiscard]] std::string text() const {
    std::string text(lseek(descriptor, 0, SEEK_END), '\0');
    text.resize(checked(static_cast<int>(pread(descriptor, text.data(), text.size(), 0)), "pread"));
    return text;
  }

  const int descriptor = checked(memfd_create("kestrel-child", MFD_CLOEXEC), "memfd_create");
};

class Child {
 public:
  explicit Child(const std::function<Json()>& work) {
    std::fflush(nullptr);
    const pid_t parent = getpid();
    pid = checked(fork(), "fork");
    if (pid != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(1);
    dup2(errors_.descriptor, STDERR_FILENO);
    try {
      const std::string text = work().dump(-1, ' ', false, Json::error_handler_t::replace);
      _exit(write(result_.descriptor, text.data(), text.size()) == std::ssize(text) ? 0 : 1);
    } catch (const std::exception& error) {
      std::fputs(error.what(), stderr);
      _exit(1);
    }
  }

  [[nodiscard]] Isolated outcome(int status) const {
    if (status == 0) return {Json::parse(result_.text()), {}, {}};
    const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    const std::string cause = signal == 0 ? "exception" : signal == SIGXCPU ? "hang" : strsignal(signal);
    return {std::nullopt, cause, errors_.text().substr(0, 500)};
  }

  pid_t pid = 0;

 private:
  MemoryFile result_;
  MemoryFile errors_;
};

void set_limit(decltype(RLIMIT_CPU) resource, rlim_t value) {
  rlimit limit{};
  getrlimit(resource, &limit);
  limit.rlim_cur = std::min(value, limit.rlim_max);
  setrlimit(resource, &limit);
}

bool was_killed_from_outside(int status) {
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  return signal == SIGKILL || signal == SIGTERM || signal == SIGINT || signal == SIGHUP;
}

}  // namespace

Isolated isolate(const std::function<Json()>& work, std::chrono::seconds limit) {
  for (int tries = 1;; ++tries) {
    const Child child([&] {
      set_limit(RLIMIT_CPU, limit.count());
      set_limit(RLIMIT_CORE, 0);
#ifndef __SANITIZE_ADDRESS__  // which reserves terabytes
      set_limit(RLIMIT_DATA, rlim_t{3} << 30);
#endif
      return work();
    });
    int status = 0;
    checked(waitpid(child.pid, &status, 0), "waitpid");
    if (!was_killed_from_outside(status) || tries == kTriesIfDisturbed) return child.outcome(status);
  }
}

void for_each_in_parallel(std::span<const std::uint64_t> items, int jobs,
                          const std::function<Json(std::uint64_t)>& work,
                          const std::function<void(std::uint64_t, const Json&)>& done) {
  std::map<pid_t, std::pair<std::uint64_t, std::unique_ptr<Child>>> running;
  while (!items.empty() || !running.empty()) {
    for (; !items.empty() && std::ssize(running) < jobs; items = items.subspan(1)) {
      auto child = std::make_unique<Child>([&] { return work(items.front()); });
      const pid_t pid = child->pid;
      running[pid] = {items.front(), std::move(child)};
    }
    int status = 0;
    const auto finished = running.extract(checked(wait(&status), "wait"));
    if (finished.empty()) continue;
    const Isolated outcome = finished.mapped().second->outcome(status);
    if (!outcome.result) {
      throw std::runtime_error(fmt::format("a worker died ({} {}); run the same command again to resume",
                                           outcome.cause, outcome.words));
    }
    done(finished.mapped().first, *outcome.result);
  }
}

int core_count() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
}

}  // namespace kestrel::campaign
