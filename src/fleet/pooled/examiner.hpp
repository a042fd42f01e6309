// The submitter's comparison of a fleet's vehicles with flights of its own. See pool/comparison.hpp. It flies
// the first of each sort that lands, and the first from each machine. No other of that sort, or from that
// machine, is counted until then. Once one differs, no further vehicle is.
#pragma once

#include "fleet/pooled/flight.hpp"
#include "fleet/pooled/papers.hpp"
#include "pool/client.hpp"

namespace kestrel::fleet::pooled {

// How the submitter flies a job, from its plan alone.
struct Desk {
  std::function<Member(const pool::Job&, std::uint64_t item)> member;
  std::function<pool::Trace(const pool::Job&)> rehearse;
};

class Examiner {
 public:
  Examiner(pool::Job job, const Charter& charter, pool::Client& client, const std::filesystem::path& folder,
           const Desk& desk);

  // Throws pool::Unavailable until it knows. The finding is `none` if another vehicle stands for this one.
  pool::Finding examine(std::uint64_t item, const Landing& landing);
  // Of a landing that an earlier command has examined.
  void recall(std::uint64_t item, const Landing& landing) { note(item, landing, landing.finding); }
  // Of a landing that no longer stands.
  void drop(std::uint64_t item) { open_.erase(item); }
  // Keeps its flights going.
  void attend();

  [[nodiscard]] const std::map<std::string, pool::Finding>& findings() const { return findings_; }
  // See fleet::report().
  [[nodiscard]] std::set<std::string> uncompared() const;

 private:
  struct Case {
    Landing landing;
    std::unique_ptr<TracingFlight> flight;
    std::filesystem::file_time_type began = std::filesystem::file_time_type::clock::now();
  };

  [[nodiscard]] std::unique_ptr<TracingFlight> fly(std::uint64_t item, const Landing& landing) const;
  void note_outputs();
  pool::Finding judge(std::uint64_t item, const Landing& landing, const pool::Trace& own);
  pool::Finding note(std::uint64_t item, const Landing& landing, const pool::Finding& finding);

  pool::Job job_;
  const Charter& charter_;
  pool::Client& client_;
  const std::filesystem::path folder_;
  const std::filesystem::path scratch_;
  const Desk& desk_;
  std::map<std::uint64_t, Case> open_;             // by item
  std::map<std::string, pool::Finding> findings_;  // by the vehicles' folders
  std::map<std::string, bool> sorts_;              // that have been examined: whether one was the same
  std::set<std::string> machines_;                 // likewise
  std::string difference_;                         // the first
};

// What a worker needs to fly a vehicle that has landed once more.
struct Retrace {
  std::string job;  // the fleet's
  std::uint64_t item = 0;
  Journal journal;
  std::string stamp;  // of the run that it resumes, if any
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Retrace, job, item, journal, stamp)

// On that worker.
pool::Trace retrace(pool::Connection& connection, pool::Workplace place, const Member& member,
                    const Retrace& wanted);

}  // namespace kestrel::fleet::pooled
