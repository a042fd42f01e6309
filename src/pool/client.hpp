// A command's use of a pool.
#pragma once

#include "pool/store.hpp"

namespace kestrel::pool {

// Which of a job's items are wanted, and by whom.
struct Order {
  std::string title;
  std::uint64_t items = 0;  // in the whole job
  std::span<const std::uint64_t> wanted;
  std::function<std::string(std::uint64_t item)> name_of;  // for messages
  // If it returns false, the item is run again. If it throws Unavailable, it is asked again later.
  std::function<bool(std::uint64_t item, const Json& result)> accept;
  int copies = 1;
  int standing = 0;                             // see Posting
  std::function<void(Store&)> restore_notes{};  // every few seconds, and before anything is queued
  std::function<void()> meanwhile{};
  std::function<Json(std::uint64_t item)> input_of{};  // for a job that may have had a head start
  // Whether tasks may be under way that it would cost too much to end. The pool then never stops the job.
  std::function<bool()> has_begun{};
  bool again = false;                   // an earlier command may have queued them
  std::filesystem::path file_copies{};  // see contents_of()
  Fly rehearse_again{};                 // see reconsider()
  std::string machine{};                // the only one to run it, for as long as that can
};

inline constexpr const char* kAgain = "again";

std::string id_of(Job job);

class Client {
 public:
  // `patience` is how long the pool may be unable to work. Throws InputError if no server accepts it.
  Client(const Settings& settings, std::chrono::duration<double> patience);

  // Posts the job, unless the pool has it already, and has one result accepted for each item that is
  // wanted. Throws InputError if the job is cancelled or cannot be finished. The pool then keeps its results.
  void run(Job job, const Order& order);
  // Starts one task of a job that is to be run() later, without waiting for it. If the pool does not answer,
  // run() makes up for it.
  void give_head_start(Job job, const std::string& title, const Task& task);
  // Has one run of a job flown once more, by that machine if it still can. That is a job of its own, whose
  // plan has `run` at [kAgain]["run"], and whose result is a Trace.
  Trace fly_again(Job job, const Json& run, const std::string& name, const std::string& machine);
  // Until this, the same command finds their results on the pool. After it, that runs them afresh.
  void remove_finished();
  // Removes the job at once, with any results.
  void withdraw(const Job& job);

  [[nodiscard]] Connection& connection() { return *connection_; }

 private:
  void count_as_finished(const Job& job);

  std::chrono::duration<double> patience_;
  std::optional<Connection> connection_;
  std::vector<Posting> finished_;
};

}  // namespace kestrel::pool
