#include "pool/status.hpp"

#include <fmt/format.h>

#include <thread>

#include "pool/health.hpp"
#include "pool/roster.hpp"
#include "pool/store.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::pool {
namespace {

Json describe_job(Store& store, const Posting& posting, const std::vector<Heartbeat>& machines) {
  const Backlog backlog = store.backlog(posting).value_or(Backlog{});
  const std::uint64_t left = backlog.waiting + backlog.handed_out;
  Json job{{"id", posting.id},       {"title", posting.title}, {"submitter", posting.submitter},
           {"tasks", posting.items}, {"tasks_left", left},     {"refusals", Json::object()}};
  job["state"] = left == 0 ? "uncollected" : "waiting";
  for (const Heartbeat& machine : machines) {
    if (machine.tasks.contains(posting.id)) job["state"] = "running";
    if (const std::string why = refusal_of(machine, posting); !why.empty())
      job["refusals"][machine.name] = why;
  }
  if (!posting.stopped.empty()) job["state"] = posting.stopped;
  return job;
}

}  // namespace

Json survey(const Settings& settings) {
  const Credentials credentials = make_credentials(settings);
  const Answers answers = insist(kFirstContact, [&] { return greet_servers(settings, credentials); });
  Connection connection(settings, credentials);
  Roster roster(connection);
  std::this_thread::sleep_for(1.5 * kHeartbeatPeriod);
  const std::vector<Heartbeat> machines = roster.machines();
  Json found{
      {"servers", Json::array()}, {"machines", machines}, {"jobs", Json::array()}, {"trouble", nullptr}};
  try {
    // A leader that has just lost the others still answers for some seconds.
    require_quorum(answers);
    found["jobs"] = insist(kLongestElection, [&] {
      Store store(connection);
      Json jobs = Json::array();
      for (const Posting& posting : store.postings()) jobs.push_back(describe_job(store, posting, machines));
      return jobs;
    });
  } catch (const Unavailable& error) {
    found["trouble"] = error.what();
  }
  std::set<std::string> answering;
  for (const auto& [server, answer] : answers) {
    if (answer == Answer::accepts) answering.insert(server);
  }
  const std::set<std::string> up = caught_up_among(answering, settings, credentials, Store(connection));
  constexpr auto kStates = std::to_array<const char*>({"no answer", "catching up", "another token"});
  for (const auto& [server, answer] : answers) {
    found["servers"].push_back(
        {{"name", server},
         {"state", up.contains(server) ? "up" : kStates.at(static_cast<std::size_t>(answer))}});
  }
  return found;
}

void print_survey(const Json& survey) {
  const auto text = [](const Json& value) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  for (const Json& server : survey["servers"])
    fmt::print("server {}: {}\n", text(server["name"]), text(server["state"]));
  fmt::print("\n{:>5} {:>5} {:>9}  {:<8}  machine\n", "cores", "busy", "finished", "build");
  for (const Heartbeat machine : survey["machines"]) {
    fmt::print("{:5} {:5} {:9}  {:.8}  {}\n", machine.cores, machine.running + machine.standing,
               machine.finished, machine.build, machine.name);
    if (!machine.trouble.empty()) fmt::print("      {}\n", machine.trouble);
  }
  if (!survey["trouble"].is_null())
    return fmt::print("\nThe jobs cannot be read: {}.\n", text(survey["trouble"]));
  if (survey["jobs"].empty()) return fmt::print("\nNo jobs.\n");
  fmt::print("\n{:<16}  {:<11} {:>7} {:>7}  what\n", "job", "state", "tasks", "queued");
  for (const Json& job : survey["jobs"]) {
    fmt::print("{:<16}  {:<11} {:>7} {:>7}  {}, from {}\n", text(job["id"]), text(job["state"]),
               text(job["tasks"]), text(job["tasks_left"]), text(job["title"]), text(job["submitter"]));
    for (const auto& [machine, why] : job["refusals"].items())
      fmt::print("      {} cannot run it: {}\n", machine, text(why));
  }
}

std::string cancel(const Settings& settings, const std::string& prefix) {
  Connection connection(settings, make_credentials(settings));
  Store store(connection);
  std::vector<Posting> postings = insist(kLongestElection, [&] { return store.postings(); });
  std::erase_if(postings, [&](const Posting& posting) { return !posting.id.starts_with(prefix); });
  if (postings.size() != 1) {
    throw vehicle::InputError(fmt::format("{} job begins with {:?}; `kestrel pool status` lists them",
                                          postings.empty() ? "no" : "more than one", prefix));
  }
  insist(kLongestElection, [&] { store.stop(postings[0], "cancelled"); });
  return postings[0].id;
}

}  // namespace kestrel::pool
