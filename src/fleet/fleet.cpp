#include "fleet/fleet.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <numeric>
#include <thread>

#include "fleet/scheduler.hpp"
#include "junit/junit.hpp"
#include "link/launcher.hpp"
#include "sim/interrupt.hpp"
#include "sim/progress_line.hpp"
#include "sim/run_folder.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet {
namespace {

// Shared with every process that is forked from now on.
std::span<sim::Progress> shared_progress(std::size_t count) {
  void* memory = ::mmap(nullptr, (count + 1) * sizeof(sim::Progress), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) link::checked(-1, "mmap");
  return {static_cast<sim::Progress*>(memory), count};
}

class Fleet {
 public:
  explicit Fleet(const Spec& spec) : spec_(spec), items_(spec.vehicles) {
    merged_.job = {"fleet", items_.size(), spec.identity, spec.shard ? shard::this_program() : ""};
    std::iota(items_.begin(), items_.end(), 0);
    if (spec.shard) {
      ledger_.emplace(spec.folder, merged_.job, *spec.shard);
      items_ = ledger_->pending();
      merged_.results = ledger_->results();
    } else {
      clear_earlier_fleet();
    }
    if (!spec.junit.empty()) junit::prepare(spec.junit);
    pids_.resize(items_.size());
    progress_ = shared_progress(items_.size());
    const std::vector<int> cores = sim::allowed_cores();
    if (spec.pinned && std::min<std::size_t>(items_.size(), spec.at_once) > cores.size())
      scheduler_.emplace(cores, spec.paced);
  }
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;
  ~Fleet() {
    sim::catch_interrupts();
    ::munmap(progress_.data(), progress_.size_bytes());
  }

  int run() {
    sim::catch_interrupts(pids_);
    for (std::size_t next = 0; (next < items_.size() && !sim::interrupted()) || running_ > 0;) {
      if (next < items_.size() && running_ < spec_.at_once && !sim::interrupted()) {
        start(next++);
      } else if (!reap_one()) {
        if (scheduler_) scheduler_->turn();
        if (line_.due()) show_progress();
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
    }
    line_.clear();
    const bool whole = !spec_.shard || spec_.shard->count == 1;
    if (report(merged_, whole ? spec_.folder : "", spec_.junit, wall_s()) > 0) return 1;
    if (sim::interrupted()) return sim::kExitInterrupted;
    return merged_.missing.empty() ? 0 : 2;
  }

 private:
  // Otherwise a smaller fleet would seem to include the rest of a larger one.
  void clear_earlier_fleet() {
    shard::claim_folder(spec_.folder);
    lock_.emplace(spec_.folder);
    std::filesystem::remove(spec_.folder / "summary.json");
    for (std::size_t item = items_.size(); std::filesystem::exists(spec_.folder / folder_name(item));
         ++item) {
      sim::remove_run(spec_.folder / folder_name(item));
    }
  }

  void start(std::size_t index) {
    const int item = static_cast<int>(items_[index]);
    const int core = scheduler_ ? scheduler_->add(progress_[index]) : 0;
    pids_[index] = link::spawn(folder_name(item), [&] {
      sim::catch_interrupts();
      ::close_range(STDERR_FILENO + 1, ~0U, 0);
      Member member = spec_.member(item);
      member.options.folder = spec_.folder / folder_name(item);
      member.options.progress = &progress_[index];
      if (scheduler_) {
        sim::keep_to_core(core);
        member.options.pin = false;
        member.options.scheduled = true;
      }
      return sim::run(member.job, member.options);
    });
    ++running_;
  }

  bool reap_one() {
    int status = 0;
    const pid_t pid = ::waitpid(-1, &status, WNOHANG);
    const auto place = std::ranges::find(pids_, pid);
    if (pid <= 0 || place == pids_.end()) return false;
    *place = 0;
    if (scheduler_) scheduler_->remove(progress_[place - pids_.begin()]);
    --running_;
    ++finished_;
    const std::uint64_t item = items_[place - pids_.begin()];
    const int exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
    if (exit_status != 0 && exit_status != 1 && exit_status != sim::kExitInterrupted) {
      merged_.missing.push_back(folder_name(item));
      return true;
    }
    const auto summary =
        shard::Json::parse(vehicle::read_text(spec_.folder / folder_name(item) / "summary.json"));
    merged_.results[item] = summary;
    if (ledger_ && !summary.at("counters").contains("interrupted")) ledger_->record(item, summary);
    return true;
  }

  void show_progress() {
    Nanos slowest = kNever;
    Nanos total{};
    std::uint64_t accepted = 0;
    std::uint64_t violations = 0;
    for (std::size_t index = 0; index < items_.size(); ++index) {
      const Nanos elapsed{progress_[index].elapsed_ns};
      if (pids_[index] != 0) slowest = std::min(slowest, elapsed);
      total += elapsed;
      accepted += progress_[index].accepted;
      violations += progress_[index].violations;
    }
    line_.show(fmt::format(
        "{} running, {} done; slowest at {:.1f} s, {:.1f} vehicle-s/s; {} accepted, {} violations", running_,
        finished_, Seconds(slowest).count(), Seconds(total).count() / wall_s(), accepted, violations));
  }

  [[nodiscard]] double wall_s() const { return Seconds(link::WallClock::now() - spec_.began).count(); }

  const Spec& spec_;
  std::vector<std::uint64_t> items_;  // those to run
  std::vector<pid_t> pids_;           // by index in items_; 0 unless it is running
  std::span<sim::Progress> progress_;
  std::optional<shard::Ledger> ledger_;
  std::optional<link::Acceptor> lock_;
  std::optional<Scheduler> scheduler_;
  shard::Merged merged_{{.kind = {}, .plan = {}, .program = {}}, {}, {}, {}};
  sim::ProgressLine line_;
  int running_ = 0;
  int finished_ = 0;
};

}  // namespace

std::string folder_name(std::uint64_t item) { return fmt::format("vehicle-{:03}", item + 1); }

int run(const Spec& spec) { return Fleet(spec).run(); }

}  // namespace kestrel::fleet
