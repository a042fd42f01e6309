#include "pool/worker.hpp"

#include <fmt/format.h>

#include <cmath>
#include <condition_variable>
#include <deque>
#include <thread>

#include "pool/job_copy.hpp"
#include "pool/roster.hpp"
#include "pool/shelf.hpp"
#include "pool/turn.hpp"
#include "provenance/provenance.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// A task is given up after its first try and this many more.
constexpr std::size_t kMostRetries = 4;
// A task is fetched ahead for each core that is likely to come free within this time. More would only be kept
// from idle machines.
constexpr auto kLead = 400ms;
constexpr auto kLongestWaitForCore = 3s;
constexpr auto kEmptyQueuePause = 200ms;
// For each core. Taking standing tasks at this pace spreads them over the machines by their cores.
constexpr auto kStandingPause = 600ms;
constexpr auto kLongestForgotten = 1h;
constexpr std::uintmax_t kLeastFreeBytes = 256 << 20;

// The worker lets go of a task, through no fault of the task's.
struct LetGo {};

struct Assignment {
  Assignment(Store store, const Posting& latest, const Workplace& place)
      : posting(latest), copy(store, latest, place) {}

  Posting posting;
  JobCopy copy;
  bool withdrawn = false;
  std::string refusal;
  int lanes = 0;
  std::optional<std::chrono::duration<double>> usual_length;  // of its latest tasks
  bool was_empty = true;
  Clock::time_point next_fetch{};
};

// An outcome that the engine has yet to store. The submitter may have heard it already.
struct Unstored {
  std::string job;
  Outcome outcome;
  Message task;
};

// A lane is a thread that takes one task at a time from its queue to its outcome. There are two for each
// core, so that a core need not wait for the network, and one more for each standing task.
class Worker {
 public:
  Worker(Connection& connection, const WorkerOptions& options, const std::atomic<bool>& stopping)
      : connection_(connection),
        store_(connection),
        options_(options),
        stopping_(stopping),
        cores_{options.cores} {
    heartbeat_.name = fmt::format("{}:{}", host_name(), options.folder.string());
    heartbeat_.version = provenance::version();
    heartbeat_.build = shard::this_program();
    heartbeat_.cores = options.cores;
    fs::remove_all(options.folder / "jobs");
    // They will hold copies of files that may be private.
    for (const char* name : {"jobs", kShelf}) {
      fs::create_directory(options.folder / name);
      fs::permissions(options.folder / name, fs::perms::owner_all);
    }
  }

  void run() {
    std::vector<std::jthread> threads;
    threads.emplace_back([this] { follow_postings(); });
    threads.emplace_back([this] { store_outcomes(); });
    threads.emplace_back([this] {
      ShelfKeeper keeper(connection_, heartbeat_.name, options_.folder, {kShelf, "jobs"}, options_.inspect);
      while (!stopping_) keeper.answer_one(200ms);
    });
    int lanes = 0;
    bool was_connected = true;
    for (Clock::time_point due; !stopping_; std::this_thread::sleep_for(100ms)) {
      check_disk();
      for (; lanes < 2 * options_.cores + standing_lanes_; ++lanes)
        threads.emplace_back([this] { run_lane(); });
      if (Clock::now() < due) continue;
      due = Clock::now() + kHeartbeatPeriod;
      const bool connected = attempt([&] { send_heartbeat(connection_, heartbeat()); });
      if (std::exchange(was_connected, connected) != connected)
        fmt::print(stderr, "{}\n",
                   connected ? "back in the pool" : "no server of the pool answers; still trying");
    }
  }

 private:
  Heartbeat heartbeat() {
    const std::scoped_lock lock(mutex_, cores_.mutex);
    Heartbeat now = heartbeat_;
    now.running = cores_.taken;
    now.finished = finished_;
    now.busy_s = cores_.spent.count();
    for (const auto& [id, job] : jobs_) {
      if (job->posting.standing != 0 && now.tasks.contains(id))
        now.standing += static_cast<int>(now.tasks[id].size());
      if (!job->refusal.empty()) now.refusals[job->posting.queue] = job->refusal;
    }
    return now;
  }

  // A run that cannot write would be reported as a failure of the vehicle, so none may come near to that.
  void check_disk() {
    const std::string trouble =
        is_nearly_full(options_.folder)
            ? fmt::format("its disk is full: under {} MiB is free", kLeastFreeBytes >> 20)
            : "";
    const std::lock_guard lock(mutex_);
    if (std::exchange(heartbeat_.trouble, trouble) != trouble)
      fmt::print(stderr, "{}: {}\n", options_.folder.string(),
                 trouble.empty() ? "its disk has room again" : trouble);
  }

  void follow_postings() {
    Subscription changes = store_.new_postings();
    for (ShelfSweeper sweeper(store_, options_.folder); !stopping_;) {
      if (options_.replicas != 0) attempt([&] { store_.create_if_absent(options_.replicas); });
      const bool answered = attempt([&] { adopt(with_forgotten(store_.postings())); });
      if (answered) attempt([&] { sweeper.sweep(); });
      changes.next(answered ? 1000ms : 200ms);
    }
  }

  // A task may have run for days, and its submitter will post the job again.
  std::vector<Posting> with_forgotten(std::vector<Posting> postings) {
    const Clock::time_point now = Clock::now();
    for (const Posting& posting : postings) last_posted_[posting.id] = {posting, now};
    const Heartbeat own = heartbeat();
    std::erase_if(last_posted_, [&](const auto& one) {
      const auto& [posting, seen] = one.second;
      return seen != now && (!own.tasks.contains(posting.id) || now - seen > kLongestForgotten ||
                             store_.was_removed(posting));
    });
    postings.clear();
    for (const auto& [id, one] : last_posted_) postings.push_back(one.first);
    return postings;
  }

  void adopt(const std::vector<Posting>& postings) {
    std::map<std::string, std::shared_ptr<Assignment>> before;  // which ends after the lock does
    const std::lock_guard lock(mutex_);
    before.swap(jobs_);
    for (const Posting& posting : postings) {
      if (!posting.stopped.empty()) continue;
      const auto known = before.extract(posting.id);
      auto& job = jobs_[posting.id];
      job = known ? known.mapped() : std::make_shared<Assignment>(store_, posting, place_for(posting));
      if (known && job->posting.queue == posting.queue) continue;
      job->posting = posting;
      job->refusal.clear();
      if (!known) fmt::print(stderr, "job {}: {}\n", posting.id, posting.title);
      if (posting.build != heartbeat_.build) refuse(*job, refusal_of(heartbeat_, posting));
    }
    for (const auto& [id, job] : before) job->withdrawn = true;
    changed_.notify_one();
  }

  [[nodiscard]] Workplace place_for(const Posting& posting) const {
    const fs::path folder = options_.folder / "jobs" / unique_name();
    return {posting.id, heartbeat_.name, options_.folder, folder / "files", folder / "scratch"};
  }

  static void refuse(Assignment& job, const std::string& why) {
    if (std::exchange(job.refusal, why).empty())
      fmt::print(stderr, "job {} cannot run on this machine: {}\n", job.posting.id, why);
  }

  void run_lane() {
    std::map<std::string, Puller> queues;
    for (std::unique_lock lock(mutex_); !stopping_;) {
      std::erase_if(queues, [&](const auto& queue) {
        return std::ranges::none_of(
            jobs_, [&](const auto& job) { return job.second->posting.queue == queue.first; });
      });
      const std::shared_ptr<Assignment> job = choose();
      if (!job) {
        changed_.wait_for(lock, kEmptyQueuePause);
        continue;
      }
      const Posting posting = job->posting;
      ++job->lanes;
      std::atomic<int>& lanes_of_its_kind = posting.standing != 0 ? standing_lanes_ : busy_lanes_;
      ++lanes_of_its_kind;
      // One lane is enough to ask a queue that was empty.
      if (job->was_empty || posting.standing != 0) job->next_fetch = Clock::now() + kEmptyQueuePause;
      lock.unlock();
      std::optional<Message> message;
      attempt([&] {
        if (!queues.contains(posting.queue)) queues.emplace(posting.queue, store_.tasks_of(posting));
        message = queues.at(posting.queue).fetch();
      });
      std::optional<Task> task = message ? parse_as<Task>(message->text()) : std::nullopt;
      lock.lock();
      job->was_empty = !task;
      job->next_fetch = Clock::now() + (task ? 0ms : kEmptyQueuePause);
      if (task && posting.standing != 0) job->next_fetch += kStandingPause / options_.cores;
      if (task && heartbeat_.tasks[posting.id].contains(task->item)) {
        // Either it is a standby, which is for another machine, or only its lease has lapsed.
        if (posting.standing != 0) connection_.give_back(*message);
      } else if (task) {
        task->again |= message->redelivered();
        heartbeat_.tasks[posting.id].insert(task->item);
        changed_.notify_one();
        lock.unlock();
        handle(*job, posting, *task, *message);
        lock.lock();
        let_go_of(posting.id, task->item);
      }
      --job->lanes;
      --lanes_of_its_kind;
    }
  }

  void let_go_of(const std::string& job, std::uint64_t item) {
    std::multiset<std::uint64_t>& items = heartbeat_.tasks[job];
    items.extract(item);
    if (items.empty()) heartbeat_.tasks.erase(job);
  }

  // The stream of outcomes is the busiest, and so can take longest to elect a leader. No core waits for that.
  void store_outcomes() {
    while (!stopping_) {
      std::unique_lock lock(mutex_);
      const std::deque<Unstored> all = unstored_;
      lock.unlock();
      for (const Unstored& one : all) connection_.renew(one.task);
      const Clock::time_point next_renewal = Clock::now() + kHeartbeatPeriod;
      for (const Unstored& one : all) {
        if (Clock::now() >= next_renewal || !store_outcome(one)) break;
      }
      std::this_thread::sleep_for(kEmptyQueuePause);
    }
  }

  bool store_outcome(const Unstored& oldest) {
    std::unique_lock lock(mutex_);
    const bool wanted = jobs_.contains(oldest.job);
    lock.unlock();
    if (wanted && !attempt([&] { store_.put_outcome(oldest.job, oldest.outcome); })) return false;
    connection_.acknowledge(oldest.task);
    lock.lock();
    unstored_.pop_front();
    let_go_of(oldest.job, oldest.outcome.item);
    return true;
  }

  // Empty if the engine answers, but not for the stream of outcomes.
  std::optional<bool> is_finished(const std::string& job, std::uint64_t item) {
    bool finished = false;
    const auto ask = [&] { finished = store_.has_outcome(job, item); };
    if (attempt(ask)) return finished;
    store_.posting(job);
    if (attempt(ask)) return finished;
    store_.posting(job);
    return std::nullopt;
  }

  // Jobs share the cores equally.
  [[nodiscard]] std::shared_ptr<Assignment> choose() const {
    std::shared_ptr<Assignment> best;
    if (!heartbeat_.trouble.empty()) return best;
    double soon_free = 0;
    for (const auto& [id, job] : jobs_) {
      if (job->usual_length) soon_free += std::min(job->lanes, options_.cores) * (kLead / *job->usual_length);
      const bool ready = job->refusal.empty() && Clock::now() >= job->next_fetch;
      if (ready && job->lanes < job->posting.standing) return job;
      if (ready && job->posting.standing == 0 &&
          (!best || std::tie(job->lanes, job->next_fetch) < std::tie(best->lanes, best->next_fetch)))
        best = job;
    }
    return busy_lanes_ < options_.cores + std::round(soon_free) ? best : nullptr;
  }

  void handle(Assignment& job, const Posting& posting, const Task& task, const Message& message) {
    const std::string& id = posting.id;
    Clock::time_point renewed = Clock::now();
    const std::function<void()> keep_lease = [&] {
      if (const std::lock_guard lock(mutex_);
          stopping_ || job.withdrawn || !job.refusal.empty() || !heartbeat_.trouble.empty())
        throw LetGo();
      if (Clock::now() - renewed < kHeartbeatPeriod) return;
      renewed = Clock::now();
      connection_.renew(message);
    };
    const auto persist = [&](const auto& call) {
      for (; !attempt(call); std::this_thread::sleep_for(100ms)) keep_lease();
    };
    std::optional<Tries> earlier;  // once this try has been noted after them
    const auto note_try = [&](const std::string& cause) {
      Tries tries = earlier.value();
      if (!cause.empty()) tries.push_back(fmt::format("{}: {}", heartbeat_.name, cause));
      store_.put_tries(id, task.item, tries);
    };
    std::string failure;
    try {
      Outcome outcome{task.item, {}};
      std::optional<Turn> alone;
      // A first try is not noted, which saves nearly all tasks two round trips. Nor is one that would have to
      // wait for an election.
      std::optional<bool> finished;
      if (task.again) persist([&] { finished = is_finished(id, task.item); });
      if (finished.has_value()) {
        if (*finished) return connection_.acknowledge(message);
        persist([&] { outcome.tries = store_.tries(id, task.item); });
        if (outcome.tries.size() < kMostRetries) {
          // A task that kills its worker must not take the same others with it each time.
          if (!outcome.tries.empty() && posting.standing == 0) alone.emplace(suspects_, keep_lease);
          earlier = std::exchange(outcome.tries, {});
          persist([&] { note_try("the worker died or was cut off"); });
        }
      }
      if (outcome.tries.empty()) {
        outcome.result = posting.standing != 0 ? job.copy.perform(task, keep_lease)
                                               : perform_on_a_core(job, task, keep_lease);
        if (outcome.result.is_null()) return earlier ? persist([&] { note_try(""); }) : void();
        ++finished_;
      }
      if (attempt([&] { store_.put_outcome(id, outcome); })) return connection_.acknowledge(message);
      const std::lock_guard lock(mutex_);
      heartbeat_.tasks[id].insert(task.item);
      return unstored_.push_back({id, std::move(outcome), message});
    } catch (const RunnerFailed& error) {
      failure = error.what();
      fmt::print(stderr, "job {}, task {}: {}\n", id, task.item, failure);
    } catch (const Refused& error) {
      const std::lock_guard lock(mutex_);
      refuse(job, error.what());
    } catch (const Unavailable&) {
      std::this_thread::sleep_for(kEmptyQueuePause);
    } catch (const LetGo&) {
    }
    if (earlier) attempt([&] { note_try(failure); });
    connection_.give_back(message);
  }

  Json perform_on_a_core(Assignment& job, const Task& task, const std::function<void()>& keep_lease) {
    const Clock::time_point fetched = Clock::now();
    const Turn core(cores_, [&] {
      keep_lease();
      if (Clock::now() - fetched < kLongestWaitForCore) return;
      const std::lock_guard lock(mutex_);
      job.usual_length.reset();
      throw LetGo();
    });
    Json result = job.copy.perform(task, [&] {
      check_disk();
      keep_lease();
    });
    const std::lock_guard lock(mutex_);
    job.usual_length = 0.8 * job.usual_length.value_or(core.length()) + 0.2 * core.length();
    return result;
  }

  Connection& connection_;
  Store store_;
  const WorkerOptions& options_;
  const std::atomic<bool>& stopping_;
  Turn::Limit cores_;
  Turn::Limit suspects_;
  std::atomic<std::uint64_t> finished_ = 0;
  std::map<std::string, std::pair<Posting, Clock::time_point>> last_posted_;  // by job, for one thread

  std::mutex mutex_;  // for the rest, and for each Assignment but its copy
  std::condition_variable changed_;
  Heartbeat heartbeat_;
  std::map<std::string, std::shared_ptr<Assignment>> jobs_;
  std::deque<Unstored> unstored_;
  std::atomic<int> busy_lanes_ = 0;
  std::atomic<int> standing_lanes_ = 0;
};

}  // namespace

bool is_nearly_full(const fs::path& folder) {
  std::error_code gone;
  const fs::space_info space = fs::space(folder, gone);
  return gone || space.available < kLeastFreeBytes;
}

void work(Connection& connection, const WorkerOptions& options, const std::atomic<bool>& stopping) {
  Worker(connection, options, stopping).run();
}

}  // namespace kestrel::pool
