#include "pool/worker.hpp"

#include <fmt/format.h>

#include <cmath>
#include <condition_variable>
#include <deque>
#include <list>
#include <thread>

#include "pool/expiry.hpp"
#include "pool/fitness.hpp"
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
// A machine tries a job again that it could not run, and waits twice as long after each failure in a row.
constexpr std::chrono::seconds kShortestRefusal = 2s;
constexpr std::chrono::seconds kLongestRefusal = 64s;
constexpr auto kDiskLookPeriod = 100ms;
constexpr auto kLongestDiskWait = 120s;

// The worker lets go of a task, through no fault of the task's.
struct LetGo {};

struct Assignment {
  Assignment(Store store, const Posting& latest, const Workplace& place)
      : posting(latest), copy(store, place) {}

  Posting posting;
  JobCopy copy;
  bool withdrawn = false;
  std::string refusal;  // until its programs start here again. It ends no task that is under way.
  Clock::time_point refused_until{};
  std::chrono::seconds next_refusal = kShortestRefusal;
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
    heartbeat_.id = unique_name();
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
    std::list<std::jthread> threads;
    threads.emplace_back([this] { follow_postings(); });
    threads.emplace_back([this] { store_outcomes(); });
    threads.emplace_back([this] { probe_disk(); });
    threads.emplace_back([this] {
      ShelfKeeper keeper(connection_, heartbeat_.name, options_.folder, {kShelf, "jobs"}, options_.inspect);
      while (!stopping_) keeper.answer_one(200ms);
    });
    int lanes = 0;
    bool was_connected = true;
    for (Clock::time_point due; !stopping_; std::this_thread::sleep_for(kDiskLookPeriod)) {
      ++looks_since_probe_;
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
      if (!job->refusal.empty() && !job->copy.is_at_work()) now.refusals[job->posting.queue] = job->refusal;
    }
    return now;
  }

  // A run that cannot write would be reported as a failure of the vehicle, so none may come near to that.
  void check_disk() {
    const bool hung = looks_since_probe_ > kLongestDiskWait / kDiskLookPeriod;
    const bool full = !hung && is_nearly_full(options_.folder);
    const std::lock_guard lock(mutex_);
    disk_has_failed_ = hung || full;
    const std::string trouble = hung ? "its disk does not answer" : full ? kDiskIsFull : trouble_writing_;
    if (std::exchange(heartbeat_.trouble, trouble) != trouble)
      fmt::print(stderr, "{}: {}\n", options_.folder.string(),
                 trouble.empty() ? "its disk can be used again" : trouble);
  }

  // In a thread of its own, since it may never return.
  void probe_disk() {
    for (; !stopping_; std::this_thread::sleep_for(500ms)) {
      std::string trouble = trouble_writing(options_.folder);
      looks_since_probe_ = 0;
      const std::lock_guard lock(mutex_);
      trouble_writing_ = std::move(trouble);
    }
  }

  void follow_postings() {
    Expiry expiry(store_);
    Subscription changes = store_.new_postings();
    for (ShelfSweeper sweeper(store_, options_.folder); !stopping_;) {
      if (options_.replicas != 0) attempt([&] { store_.create_if_absent(options_.replicas); });
      std::vector<Posting> postings;
      const bool answered = attempt([&] { adopt(postings = with_forgotten(store_.postings())); });
      if (answered)
        attempt([&] {
          sweeper.offer_outcomes(postings);
          sweeper.sweep();
          if (options_.replicas != 0) expiry.sweep();
        });
      changes.next(answered ? 1000ms : 200ms);
    }
  }

  // A task may have run for weeks, so its job is posted again if the engine loses it. It can then be
  // cancelled too.
  std::vector<Posting> with_forgotten(std::vector<Posting> postings) {
    const Heartbeat own = heartbeat();
    for (const Posting& known : last_posted_) {
      if (std::ranges::count(postings, known.id, &Posting::id) != 0 || !own.tasks.contains(known.id) ||
          store_.was_removed(known))
        continue;
      store_.post_if_absent(known);
      postings.push_back(known);
    }
    return last_posted_ = postings;
  }

  void adopt(const std::vector<Posting>& postings) {
    std::map<std::string, std::shared_ptr<Assignment>> before;  // which ends after the lock does
    const std::lock_guard lock(mutex_);
    before.swap(jobs_);
    for (const Posting& posting : postings) {
      if (!posting.stopped.empty() || (!posting.machine.empty() && posting.machine != heartbeat_.name))
        continue;
      const auto known = before.extract(posting.id);
      auto& job = jobs_[posting.id];
      job = known ? known.mapped() : std::make_shared<Assignment>(store_, posting, place_for(posting));
      if (known && job->posting.queue == posting.queue) continue;
      job->posting = posting;
      job->refusal.clear();
      job->refused_until = {};
      if (!known) fmt::print(stderr, "job {}: {}\n", posting.id, posting.title);
      if (posting.build == heartbeat_.build) continue;
      refuse(*job, refusal_of(heartbeat_, posting));
      job->refused_until = Clock::time_point::max();
    }
    for (const auto& [id, job] : before) job->withdrawn = true;
    changed_.notify_one();
  }

  [[nodiscard]] Workplace place_for(const Posting& posting) const {
    const fs::path folder = options_.folder / "jobs" / unique_name();
    return {posting.id, heartbeat_.name, heartbeat_.id, options_.folder, folder / "files"};
  }

  static void refuse(Assignment& job, const std::string& why) {
    if (std::exchange(job.refusal, why).empty())
      fmt::print(stderr, "job {} cannot run on this machine: {}\n", job.posting.id, why);
    if (Clock::now() < job.refused_until) return;
    job.refused_until = Clock::now() + job.next_refusal;
    job.next_refusal = std::min(2 * job.next_refusal, kLongestRefusal);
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
    if (wanted && !attempt([&] { store_.offer_outcome(oldest.job, oldest.outcome); })) return false;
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
      const bool ready = Clock::now() >= std::max(job->next_fetch, job->refused_until);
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
      std::unique_lock lock(mutex_);
      if (stopping_ || job.withdrawn) throw LetGo();
      if (disk_has_failed_) throw Refused(heartbeat_.trouble);
      lock.unlock();
      if (Clock::now() - renewed < kHeartbeatPeriod) return;
      renewed = Clock::now();
      connection_.renew(message);
    };
    const auto persist = [&](const auto& call) {
      for (; !attempt(call); std::this_thread::sleep_for(100ms)) keep_lease();
    };
    bool noted = false;  // this try, among the task's
    std::optional<Try> failure;
    const auto note_end = [&] {
      if (noted) store_.note_try(id, task.item, heartbeat_.id, failure);
    };
    try {
      Outcome outcome{task.item, {}};
      std::optional<Turn> alone;
      // A first try is not noted, which saves nearly all tasks two round trips. Nor is one that would have to
      // wait for an election.
      std::optional<bool> finished;
      if (task.again) persist([&] { finished = is_finished(id, task.item); });
      if (finished.has_value()) {
        if (*finished) return connection_.acknowledge(message);
        persist([&] { outcome.tries = failed_tries(id, task.item); });
        if (outcome.tries.size() < kMostRetries) {
          // A task that kills its worker must not take the same others with it each time.
          if (!outcome.tries.empty() && posting.standing == 0) alone.emplace(suspects_, keep_lease);
          outcome.tries.clear();
          noted = true;
          persist([&] {
            store_.note_try(id, task.item, heartbeat_.id, try_under_way(heartbeat_.name, heartbeat_.id));
          });
        }
      }
      if (outcome.tries.empty()) {
        outcome.result = posting.standing != 0 ? perform(job, posting, task, keep_lease)
                                               : perform_on_a_core(job, posting, task, keep_lease);
        if (outcome.result.is_null()) return persist(note_end);
        ++finished_;
      }
      if (attempt([&] { task.again ? store_.offer_outcome(id, outcome) : store_.put_outcome(id, outcome); }))
        return connection_.acknowledge(message);
      const std::lock_guard lock(mutex_);
      heartbeat_.tasks[id].insert(task.item);
      return unstored_.push_back({id, std::move(outcome), message});
    } catch (const RunnerFailed& error) {
      failure = {fmt::format("{}: {}", heartbeat_.name, error.what())};
      fmt::print(stderr, "job {}, task {}: {}\n", id, task.item, error.what());
    } catch (const Refused& error) {
      job.copy.clear_if_unused();
      const std::lock_guard lock(mutex_);
      // A refusal is of one posting, and the next may ask for less.
      if (posting.queue == job.posting.queue) refuse(job, error.what());
    } catch (const Unavailable&) {
      std::this_thread::sleep_for(kEmptyQueuePause);
    } catch (const LetGo&) {
    }
    attempt(note_end);
    connection_.give_back(message);
  }

  // Before a task is given up, the tries of workers that are still heard are left out.
  Tries failed_tries(const std::string& job, std::uint64_t item) {
    Tries tries = store_.tries(job, item);
    if (tries.size() < kMostRetries) return tries;
    Roster roster(connection_);
    std::this_thread::sleep_for(2 * kHeartbeatPeriod);
    tries = store_.tries(job, item);
    for (const Heartbeat& machine : roster.machines())
      std::erase_if(tries, [&](const Try& one) { return one.worker == machine.id; });
    return tries;
  }

  Json perform(Assignment& job, const Posting& posting, const Task& task,
               const std::function<void()>& meanwhile) {
    const auto on_start = [&] {
      const std::lock_guard lock(mutex_);
      if (Clock::now() >= job.refused_until) job.refusal.clear();
    };
    Json result = job.copy.perform(posting, task, on_start, meanwhile);
    const std::lock_guard lock(mutex_);
    if (!result.is_null()) job.next_refusal = kShortestRefusal;
    return result;
  }

  Json perform_on_a_core(Assignment& job, const Posting& posting, const Task& task,
                         const std::function<void()>& keep_lease) {
    const Clock::time_point fetched = Clock::now();
    const Turn core(cores_, [&] {
      keep_lease();
      if (Clock::now() - fetched < kLongestWaitForCore) return;
      const std::lock_guard lock(mutex_);
      job.usual_length.reset();
      throw LetGo();
    });
    Json result = perform(job, posting, task, [&] {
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
  std::atomic<int> looks_since_probe_ = 0;
  std::vector<Posting> last_posted_;  // for one thread

  std::mutex mutex_;  // for the rest, and for each Assignment but its copy
  std::condition_variable changed_;
  Heartbeat heartbeat_;
  std::string trouble_writing_;
  bool disk_has_failed_ = false;  // so that the tasks under way are handed back
  std::map<std::string, std::shared_ptr<Assignment>> jobs_;
  std::deque<Unstored> unstored_;
  std::atomic<int> busy_lanes_ = 0;
  std::atomic<int> standing_lanes_ = 0;
};

}  // namespace

void work(Connection& connection, const WorkerOptions& options, const std::atomic<bool>& stopping) {
  Worker(connection, options, stopping).run();
}

}  // namespace kestrel::pool
