#include "campaign/isolation.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <list>

#include "os/child.hpp"

namespace kestrel::campaign {
namespace {

using os::checked;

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

class Worker {
 public:
  explicit Worker(const std::function<Json()>& work) : process_("kestrel", [&] { return run(work); }) {}

  [[nodiscard]] os::Child& process() { return process_; }

  [[nodiscard]] Isolated outcome(int status) const {
    if (status == 0) return {Json::parse(result_.text()), {}, {}};
    const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    const std::string cause = signal == 0 ? "exception" : signal == SIGXCPU ? "hang" : strsignal(signal);
    return {std::nullopt, cause, errors_.text().substr(0, 500)};
  }

 private:
  [[nodiscard]] int run(const std::function<Json()>& work) const {
    dup2(errors_.descriptor, STDERR_FILENO);
    try {
      const std::string text = work().dump(-1, ' ', false, Json::error_handler_t::replace);
      return write(result_.descriptor, text.data(), text.size()) == std::ssize(text) ? 0 : 1;
    } catch (const std::exception& error) {
      std::fputs(error.what(), stderr);
      return 1;
    }
  }

  MemoryFile result_;
  MemoryFile errors_;
  os::Child process_;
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
    Worker child([&] {
      set_limit(RLIMIT_CPU, limit.count());
      set_limit(RLIMIT_CORE, 0);
#ifndef __SANITIZE_ADDRESS__  // which reserves terabytes
      set_limit(RLIMIT_DATA, rlim_t{3} << 30);
#endif
      return work();
    });
    const int status = child.process().wait();
    if (!was_killed_from_outside(status) || tries == kTriesIfDisturbed) return child.outcome(status);
  }
}

void for_each_in_parallel(std::span<const std::uint64_t> items, int jobs,
                          const std::function<Json(std::uint64_t)>& work,
                          const std::function<void(std::uint64_t, const Json&)>& done) {
  std::list<std::pair<std::uint64_t, Worker>> running;
  while (!items.empty() || !running.empty()) {
    for (; !items.empty() && std::ssize(running) < jobs; items = items.subspan(1))
      running.emplace_back(items.front(), [&] { return work(items.front()); });
    std::vector<pollfd> ends;
    for (auto& [item, worker] : running) ends.push_back({worker.process().descriptor(), POLLIN, 0});
    if (poll(ends.data(), ends.size(), -1) <= 0) continue;
    const auto ended =
        std::next(running.begin(), std::ranges::find_if(ends, &pollfd::revents) - ends.begin());
    const std::uint64_t item = ended->first;
    const Isolated outcome = ended->second.outcome(ended->second.process().wait());
    running.erase(ended);
    if (!outcome.result) {
      throw std::runtime_error(fmt::format("a worker died ({} {}); run the same command again to resume",
                                           outcome.cause, outcome.words));
    }
    done(item, *outcome.result);
  }
}

int core_count() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
}

}  // namespace kestrel::campaign
