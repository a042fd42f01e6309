#include "campaign/isolation.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <list>

#include "os/child.hpp"
#include "os/event_loop.hpp"
#include "shard/copy_plan.hpp"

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
    if (WIFEXITED(status) && WEXITSTATUS(status) == kLacksFiles) throw shard::CopyError(result_.text());
    const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    const std::string cause = signal == 0 ? "exception" : signal == SIGXCPU ? "hang" : strsignal(signal);
    return {std::nullopt, cause, errors_.text().substr(0, 500)};
  }

 private:
  static constexpr int kLacksFiles = 74;

  [[nodiscard]] bool give(std::string_view text) const {
    return write(result_.descriptor, text.data(), text.size()) == std::ssize(text);
  }

  [[nodiscard]] int run(const std::function<Json()>& work) const {
    dup2(errors_.descriptor, STDERR_FILENO);
    try {
      return give(work().dump(-1, ' ', false, Json::error_handler_t::replace)) ? 0 : 1;
    } catch (const shard::CopyError& error) {
      return give(error.what()) ? kLacksFiles : 1;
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
  return WIFSIGNALED(status) && std::ranges::count(os::kSignalsFromOutside, WTERMSIG(status)) != 0;
}

}  // namespace

void limit_process(std::chrono::seconds limit) {
  set_limit(RLIMIT_CPU, limit.count());
  set_limit(RLIMIT_CORE, 0);
#ifndef __SANITIZE_ADDRESS__  // which reserves terabytes
  set_limit(RLIMIT_DATA, rlim_t{3} << 30);
#endif
}

void allow_programs_their_memory() { set_limit(RLIMIT_DATA, RLIM_INFINITY); }

Isolated isolate(const std::function<Json()>& work, std::chrono::seconds limit, int most_tries) {
  for (int tries = 1;; ++tries) {
    Worker child([&] {
      limit_process(limit);
      return work();
    });
    const int status = child.process().wait();
    if (!was_killed_from_outside(status) || tries == most_tries) return child.outcome(status);
  }
}

void for_each_in_parallel(std::span<const std::uint64_t> items, int jobs,
                          const std::function<Json(std::uint64_t)>& work,
                          const std::function<void(std::uint64_t, const Json&)>& done,
                          const std::function<bool()>& is_over) {
  os::EventLoop loop;
  std::list<std::pair<os::EventLoop::Watch, Worker>> running;
  const auto on_end = [&](auto ended, std::uint64_t item) {
    const Isolated outcome = ended->second.outcome(ended->second.process().wait());
    running.erase(ended);
    if (!outcome.result) {
      throw std::runtime_error(fmt::format("a worker died ({} {}); run the same command again to resume",
                                           outcome.cause, outcome.words));
    }
    done(item, *outcome.result);
  };
  for (const std::uint64_t item : items) {
    while (std::ssize(running) >= jobs) loop.run_once();
    if (item != items.front() && is_over && is_over()) break;
    const auto next = running.emplace(running.end(), nullptr, [&] { return work(item); });
    next->first = loop.on_readable(next->second.process().descriptor(), std::bind_front(on_end, next, item));
  }
  while (!running.empty()) loop.run_once();
}

int core_count() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
}

}  // namespace kestrel::campaign
