#include "pool/health.hpp"

#include <condition_variable>

#include "pool/elections.hpp"
#include "pool/files.hpp"

namespace kestrel::pool {
namespace {

using namespace std::chrono_literals;

// Each check writes to the quiet streams, and a failure during a write can make their elections slow.
constexpr auto kCheckPeriod = 60s;
constexpr auto kFirstPatience = 4s;
constexpr auto kLongestPatience = 64s;

bool has_list_of_streams(Connection& monitor, const std::string& server, const Json& leader) {
  if (!leader.is_string() || leader == server) return leader == server;
  Json replicas = state_of(monitor, leader)["meta_cluster"]["replicas"];
  return std::any_of(replicas.begin(), replicas.end(),
                     [&](Json& replica) { return replica["name"] == server && replica["current"] == true; });
}

// The streams whose marks the server still lacks after that time, with "" for the list of streams. Queues do
// not count, since one that has stopped is replaced.
std::set<std::string> await_marks(Connection& monitor, const std::string& server, const Marks& marks,
                                  Clock::duration patience) {
  std::set<std::string> lacking{""};
  for (const auto& [stream, mark] : marks) lacking.insert(stream);
  attempt([&] {
    insist(patience, [&] {
      Json state = state_of(monitor, server);
      for (Json& account : state["account_details"]) {
        for (Json& stream : account["stream_detail"]) {
          const auto mark = marks.find(stream["name"]);
          if (mark != marks.end() && stream["state"]["last_seq"] >= mark->second) lacking.erase(mark->first);
        }
      }
      if (lacking.contains("") && has_list_of_streams(monitor, server, state["meta_cluster"]["leader"]))
        lacking.erase("");
      if (!lacking.empty()) throw Unavailable("it has not caught up");
    });
  });
  return lacking;
}

// The engine keeps their share of each stream for them, and gives it to another only once they are removed.
void remove_former_servers(Connection& monitor, const std::string& server, const Settings& settings) {
  const Json leader = state_of(monitor, server)["meta_cluster"]["leader"];
  if (!leader.is_string()) return;
  const Json replicas = state_of(monitor, leader)["meta_cluster"]["replicas"];
  for (const Json& replica : replicas) {
    const std::string id = replica.value("peer", "");
    if (!id.empty() && replica.value("offline", false) &&
        std::ranges::count(settings.servers, id, raft_id_of) == 0)
      monitor.request("$JS.API.SERVER.REMOVE", text_of({{"peer_id", id}}));
  }
}

}  // namespace

std::string tag_of_server(const std::string& server) { return sha256_of(server); }

Json state_of(Connection& monitor, const std::string& server) {
  const Json options{{"tags", {tag_of_server(server)}}, {"accounts", true}, {"streams", true}};
  return Json::parse(monitor.request("$SYS.REQ.SERVER.PING.JSZ", text_of(options)))["data"];
}

void rest(Clock::duration length, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, length, [] { return false; });
}

std::set<std::string> caught_up_among(const std::set<std::string>& servers, const Settings& settings,
                                      const Credentials& credentials, Store store) {
  if (settings.servers.size() == 1) return servers;
  std::set<std::string> found;
  attempt([&] {
    const Marks marks = store.mark_streams();
    Connection monitor(settings, credentials, 0s, kMonitor);
    for (const std::string& server : servers) {
      if (await_marks(monitor, server, marks, 1s).empty()) found.insert(server);
    }
  });
  return found;
}

void help_to_catch_up(const ServerAddress& server, const Settings& settings, const Credentials& credentials,
                      Store store, const std::stop_token& stop) {
  std::optional<Connection> monitor;
  const auto check = [&] {
    if (!monitor) monitor.emplace(Settings{{server}, ""}, credentials, 0s, kMonitor);
    // Each try waits longer, since a large stream takes time in any case.
    for (std::chrono::seconds patience = kFirstPatience;;
         patience = std::min(2 * patience, kLongestPatience)) {
      const Marks marks = store.mark_streams();
      std::set<std::string> lacking;
      for (std::chrono::seconds waited{}; waited < patience; ++waited) {
        lacking = await_marks(*monitor, server.name(), marks, 1s);
        if (lacking.empty() || stop.stop_requested()) return;
        if (!monitor->connected()) throw Unavailable("it is not running");
      }
      attempt([&] { remove_former_servers(*monitor, server.name(), settings); });
      for (const std::string& stream : lacking) store.force_snapshot(stream);
    }
  };
  while (!stop.stop_requested()) rest(attempt(check) ? kCheckPeriod : 1s, stop);
}

}  // namespace kestrel::pool
