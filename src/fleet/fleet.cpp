#include "fleet/fleet.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <charconv>
#include <numeric>

#include "fleet/earlier_fleet.hpp"
#include "fleet/marshal.hpp"
#include "fleet/own_directory.hpp"
#include "fleet/roll.hpp"
#include "fleet/scheduler.hpp"
#include "junit/junit.hpp"
#include "link/launcher.hpp"
#include "os/held_folder.hpp"
#include "record/reader.hpp"
#include "sim/interrupt.hpp"
#include "sim/progress_line.hpp"
#include "store/run_folder.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet {
namespace {

// Zeros, which the processes that this one forks will share.
template <class Item>
std::span<Item> shared_array(std::size_t count) {
  void* memory = ::mmap(nullptr, std::max<std::size_t>(count, 1) * sizeof(Item), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) link::checked(-1, "mmap");
  return {static_cast<Item*>(memory), count};
}

shard::Json summary_in(const std::filesystem::path& run) {
  return shard::Json::parse(vehicle::read_text(run / "summary.json"));
}

std::multiset<std::string> programs_in(const record::Provenance& provenance) {
  std::multiset<std::string> hashes;
  for (const record::Input& input : provenance.inputs) {
    if (input.role == "program") hashes.insert(input.sha256);
  }
  return hashes;
}

// Whether any part of that run was this very flight. The ledger does not tell, since a resume replaces it,
// and a fleet that never took off brings the earlier one's runs back.
bool has_flown(const std::filesystem::path& run, const Member& member) try {
  const record::RunInfo wanted = member.job.info();
  return std::ranges::any_of(record::Reader(run).outline().infos(), [&](const record::RunInfo& part) {
    return part.vehicle == wanted.vehicle && part.scenario == wanted.scenario &&
           part.protocol == wanted.protocol && part.provenance.version == member.options.provenance.version &&
           programs_in(part.provenance) == programs_in(member.options.provenance);
  });
} catch (const vehicle::InputError&) {
  return false;
}

class Fleet {
 public:
  explicit Fleet(const Spec& spec) : spec_(spec), items_(spec.vehicles) {
    merged_.job = {"fleet", items_.size(), spec.identity, spec.shard ? shard::this_program() : ""};
    std::iota(items_.begin(), items_.end(), 0);
    if (spec.shard) std::erase_if(items_, [&](std::uint64_t item) { return !spec.shard->has(item); });
    const store::Sharing sharing = spec.shard ? store::Sharing::shared : store::Sharing::alone;
    if (exists(store::mark_of(spec.folder, "shards")))
      lock_ = store::lock_folder(spec.folder, "shards", sharing);
    admit_all(spec, items_);
    shard::claim_folder(spec.folder);
    if (!lock_) lock_ = store::lock_folder(spec.folder, "shards", sharing);
    held_.emplace(spec.folder);
    if (!spec.junit.empty()) junit::prepare(spec.junit);
    if (spec.resume && !items_.empty()) earlier_.emplace(spec, items_);
    if (spec.shard) {
      const shard::Earlier again = spec.has_programs ? shard::Earlier::discard : shard::Earlier::resume;
      ledger_.emplace(spec.folder, merged_.job, *spec.shard, spec.resume ? shard::Earlier::supersede : again,
                      spec.resume ? next_resume(spec, items_) : shard::Resumes{});
      items_ = ledger_->pending();
      if ((ledger_->ran_before() || spec.has_programs) && !spec.resume) keep_unlisted_failures();
      merged_.results = ledger_->results();
      for (const auto& [item, summary] : merged_.results) {
        if (finished_line(item, summary).state != State::finished)
          merged_.missing.push_back(folder_name(item));
      }
      if (!merged_.results.empty() && !spec.has_programs)
        fmt::print(stderr, "kestrel: {} vehicles finished before, and are not run again\n",
                   merged_.results.size());
    }
    // Shards may share a folder, so each is reached through its own ledger.
    desk_.emplace(ledger_ ? ledger_->path() : spec.folder);
    shelf_ = set_aside(spec, items_);
    note_newcomers(spec, items_);
    pids_.resize(items_.size());
    progress_ = shared_progress(items_.size());
    const std::vector<int> cores = sim::allowed_cores();
    const auto at_once = spec.pinned ? std::min<std::size_t>(items_.size(), spec.at_once) : 0;
    // With a core each, they still trade the slow ones.
    if (at_once >= std::max<std::size_t>(cores.size(), 2) && !spec.paced && !spec.lockstep)
      scheduler_.emplace(cores);
    shares_cores_ = scheduler_ || at_once > cores.size();
    core_queue_ = shared_array<sim::CoreWish>(items_.size());
    if (spec.lockstep) {
      marshal_.emplace(sim::Lockstep(*spec.lockstep, shared_array<sim::Lockstep::Shared>(1)[0],
                                     shared_array<sim::Lockstep::Seat>(items_.size())),
                       items_.size(),
                       [this](std::size_t index, const std::string& what) { say(items_[index], what); });
    }
    shared_cores_ = shared_array<sim::SharedCore>(cores.size());
    for (std::size_t i = 0; i < cores.size(); ++i) shared_cores_[i].number = cores[i];
  }
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;
  ~Fleet() {
    sim::catch_interrupts();
    ::munmap(progress_.data(), progress_.size_bytes());
    ::munmap(core_queue_.data(), core_queue_.size_bytes());
    ::munmap(shared_cores_.data(), shared_cores_.size_bytes());
  }

  int run() {
    sim::catch_interrupts(pids_);
    while (more_to_start() || !running_.empty()) {
      held_->require_in_place();
      std::chrono::milliseconds rest{};
      if (more_to_start() && std::ssize(running_) < spec_.at_once) {
        start(started_++);
      } else if (!reap_one()) {
        if (scheduler_) scheduler_->turn();
        if (marshal_) marshal();
        if (shares_cores_ && spec_.paced) start_clocks();
        notice_failures();
        if (spec_.paced && !lag_told_) notice_lag();
        if (line_.due()) show_progress();
        rest = std::chrono::milliseconds(10);
      }
      answer_requests(rest);
    }
    line_.clear();
    for (std::size_t index = started_; index < items_.size(); ++index) {
      const std::uint64_t item = items_[index];
      merged_.missing.push_back(folder_name(item));
      // In an earlier part.
      if (const Line last = line_from_folder(item, folder_of(item)); spec_.resume && last.failed())
        failed_without_result_[folder_name(item)] = last.verdict();
    }
    held_->require_in_place();
    const bool whole = !spec_.shard || spec_.shard->count == 1;
    const bool refused = earlier_ ? earlier_->put_back(shelf_) : !items_.empty() && bring_back(spec_, shelf_);
    if (report(merged_, whole && !refused ? spec_.folder : "", spec_.junit, spec_.gate, wall_s(),
               failed_without_result_, {}, marshal_ ? marshal_->summary() : shard::Json()) > 0)
      return 1;
    if (sim::interrupted()) return sim::kExitInterrupted;
    return merged_.missing.empty() ? 0 : 2;
  }

 private:
  [[nodiscard]] bool more_to_start() const { return started_ < items_.size() && !sim::interrupted(); }
  [[nodiscard]] std::filesystem::path folder_of(std::uint64_t item) const {
    return spec_.folder / folder_name(item);
  }

  // A fresh flight would hide them. A kill keeps one out of the ledger, and with programs that begins empty.
  void keep_unlisted_failures() {
    std::erase_if(items_, [&](std::uint64_t item) {
      const std::filesystem::path run = folder_of(item);
      const auto listed = ledger_.value().discarded().find(item);
      const bool is_listed = listed != ledger_.value().discarded().end();
      if (!is_listed && spec_.has_programs && !has_flown(run, spec_.member(static_cast<int>(item))))
        return false;
      const Line last = is_listed ? finished_line(item, listed->second) : judged_line(item, run);
      if (!last.failed()) return false;
      fmt::print(
          stderr,
          "kestrel: {} failed before, and is not flown again. To fly it afresh, choose another --out\n",
          run.string());
      if (last.state == State::no_result) {
        merged_.missing.push_back(folder_name(item));
        failed_without_result_[folder_name(item)] = last.verdict();
      } else if (last.state == State::finished) {
        ledger_.value().record(item, is_listed ? listed->second : summary_in(run));
      } else {
        ledger_.value().record_cut_short(item, is_listed ? listed->second : summary_in(run));
      }
      return true;
    });
  }

  void start(std::size_t index) {
    const int item = static_cast<int>(items_[index]);
    const int core =
        scheduler_ ? scheduler_->add(progress_[index]) : shared_cores_[index % shared_cores_.size()].number;
    os::Child vehicle(folder_name(item), [&] {
      sim::catch_interrupts();
      ::close_range(STDERR_FILENO + 1, ~0U, 0);
      Member member = spec_.member(item);
      member.options.progress = &progress_[index];
      if (marshal_) member.options.lockstep = &marshal_->lockstep();
      member.options.fleet_place = index;
      if (shares_cores_) {
        sim::keep_to_core(core);
        member.options.pin = false;
        member.options.shared_cores = shared_cores_;
        member.options.core_queue = core_queue_;
      }
      return run_in_own_directory(member.job, member.options);
    });
    pids_[index] = vehicle.pid();
    running_.emplace(index, std::move(vehicle));
  }

  bool reap_one() {
    const auto ended = std::ranges::find_if(running_, [](const auto& one) { return one.second.has_ended(); });
    if (ended == running_.end()) return false;
    const std::size_t index = ended->first;
    pids_[index] = 0;
    const int status = running_.extract(ended).mapped().wait();
    if (scheduler_) scheduler_->remove(progress_[index]);
    if (marshal_) marshal_->lockstep().leave(index);
    ++finished_;
    const std::uint64_t item = items_[index];
    const int exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
    if ((exit_status != 0 && exit_status != 1 && exit_status != sim::kExitInterrupted) ||
        !exists(folder_of(item) / "summary.json")) {
      merged_.missing.push_back(folder_name(item));
      if (const Line last = line_of(index); last.failed())
        failed_without_result_[folder_name(item)] = last.verdict();
      announce(item, "ended with no result");
      if (marshal_ && !running_.empty()) say(item, "is gone, and the lockstep goes on without it");
      return true;
    }
    const shard::Json summary = summary_in(folder_of(item));
    merged_.results[item] = summary;
    const Line line = finished_line(item, summary);
    if (line.failed()) announce(item, line.verdict());
    if (line.state == State::finished) {
      if (ledger_) ledger_->record(item, summary);
      return true;
    }
    if (ledger_ && line.failed()) ledger_->record_cut_short(item, summary);
    merged_.missing.push_back(folder_name(item));
    if (!sim::interrupted()) announce(item, "was cut short");
    return true;
  }

  // A paced vehicle that shares cores asks to wait once it is under way, until the first batch all are.
  void start_clocks() {
    constexpr double kMostLaunchS = 10;
    const auto is_ready = [this](const auto& one) { return !progress_[one.first].core.granted(); };
    clocks_started_ |=
        std::ranges::all_of(running_, is_ready) || wall_s() > kMostLaunchS || sim::interrupted();
    if (!clocks_started_) return;
    for (const auto& [index, process] : running_) progress_[index].core.grant(shared_cores_.front().number);
  }

  void marshal() {
    // After an interrupt, some are never started.
    for (std::size_t index = started_; index < items_.size() && !more_to_start(); ++index)
      marshal_->lockstep().leave(index);
    marshal_->turn();
  }

  // From shared memory, since a vehicle may be waiting for a core, or for a program that hangs.
  [[nodiscard]] Line line_of(std::size_t index) const {
    Line line =
        running_line(items_[index], spec_.member(static_cast<int>(items_[index])).job, progress_[index]);
    if (marshal_ && marshal_->is_out_of_step(index)) line.troubles.emplace_back("out of step");
    return line;
  }

  void answer_requests(std::chrono::milliseconds patience) {
    desk_->attend(patience);
    while (auto client = desk_->next(link::Role::status, link::Role::status)) {
      Roll roll;
      for (const auto& [index, process] : running_) roll.running.push_back(line_of(index));
      if (more_to_start()) roll.waiting.assign(items_.begin() + std::ptrdiff_t(started_), items_.end());
      client->answer({.text = shard::Json(roll).dump()});
    }
    const link::Welcome refusal{.error =
                                    "this is a fleet; each vehicle has a folder in it, such as vehicle-001"};
    while (auto client = desk_->next(link::Role::node, link::Role::launcher)) client->answer(refusal);
    while (auto client = desk_->next(link::Role::inject, link::Role::step)) {
      if (client->hello.text != kAskForMoment) {
        client->answer(refusal);
      } else {
        marshal_ ? marshal_->grant_moment(std::move(*client)) : client->answer({});
      }
    }
    while (auto client = desk_->next(link::Role::ground, link::Role::ground)) {
      std::string folders;
      for (const std::uint64_t item : items_) folders += folder_name(item) + '\n';
      client->answer({.text = folders});
      std::erase_if(links_, [](const link::Channel& one) { return one.hung_up(); });
      links_.push_back(std::move(client->channel));
    }
  }

  void notice_failures() {
    for (const auto& [index, process] : running_) {
      const bool failed = progress_[index].broken != 0 || progress_[index].program_failed;
      if (!failed || failed_.contains(items_[index])) continue;
      const Line line = line_of(index);
      announce(line.item, fmt::format("{}, by {:.3f} s", line.verdict(), line.time_s));
    }
  }

  void notice_lag() {
    for (const auto& [index, process] : running_) {
      if (progress_[index].gauges.load().worst_lag <= kMostLag || std::exchange(lag_told_, true)) continue;
      line_.clear();
      fmt::print(stderr, "kestrel: the fleet cannot keep up with real time: a vehicle is over {} ms behind\n",
                 kMostLag.count());
    }
  }

  // Once for each vehicle, on a line that stays.
  void announce(std::uint64_t item, const std::string& what) {
    if (failed_.insert(item).second) say(item, what);
  }

  void say(std::uint64_t item, const std::string& what) {
    line_.clear();
    fmt::print(stderr, "kestrel: {}: {}\n", folder_of(item).string(), what);
  }

  // Short, so that a terminal can rewrite the progress line.
  [[nodiscard]] std::string failed_vehicles() const {
    if (failed_.empty()) return "";
    return fmt::format("; FAILED {}{}", folder_name(*failed_.begin()),
                       failed_.size() > 1 ? fmt::format(" and {} more", failed_.size() - 1) : "");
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
        "{} running, {} done; slowest at {:.1f} s, {:.1f} vehicle-s/s; {} accepted, {} violations{}",
        running_.size(), finished_, Seconds(slowest).count(), Seconds(total).count() / wall_s(), accepted,
        violations, failed_vehicles()));
  }

  [[nodiscard]] double wall_s() const { return Seconds(link::WallClock::now() - spec_.began).count(); }

  const Spec& spec_;
  std::vector<std::uint64_t> items_;  // those to run
  std::vector<pid_t> pids_;           // by index in items_; 0 unless it is running
  std::span<sim::Progress> progress_;
  std::optional<shard::Ledger> ledger_;
  std::optional<EarlierVerdicts> earlier_;
  std::filesystem::path shelf_;
  std::optional<os::HeldFolder> held_;
  os::FileLock lock_;
  std::optional<link::Acceptor> desk_;
  std::vector<link::Channel> links_;  // each `kestrel link` ends when its own closes
  std::optional<Scheduler> scheduler_;
  std::optional<Marshal> marshal_;
  bool shares_cores_ = false;
  std::span<sim::SharedCore> shared_cores_;
  std::span<sim::CoreWish> core_queue_;
  shard::Merged merged_{{.kind = {}, .plan = {}, .program = {}}, {}, {}, {}};
  sim::ProgressLine line_;
  bool lag_told_ = false;
  bool clocks_started_ = false;
  std::size_t started_ = 0;
  std::map<std::size_t, os::Child> running_;  // by index in items_
  std::set<std::uint64_t> failed_;            // items
  Verdicts failed_without_result_;
  int finished_ = 0;
};

}  // namespace

std::span<sim::Progress> shared_progress(std::size_t count) { return shared_array<sim::Progress>(count); }

std::string folder_name(std::uint64_t item) { return fmt::format("vehicle-{:03}", item + 1); }

std::optional<std::uint64_t> item_named(std::string_view name) {
  constexpr std::string_view kPrefix = "vehicle-";
  if (name.starts_with(kPrefix)) name.remove_prefix(kPrefix.size());
  std::uint64_t number = 0;
  const char* end = name.data() + name.size();
  if (std::from_chars(name.data(), end, number).ptr != end || number == 0) return std::nullopt;
  return number - 1;
}

int run(const Spec& spec) { return Fleet(spec).run(); }

}  // namespace kestrel::fleet
