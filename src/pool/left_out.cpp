#include "pool/left_out.hpp"

#include <algorithm>
#include <map>
#include <thread>

#include "pool/health.hpp"

namespace kestrel::pool {
namespace {

using namespace std::chrono_literals;

// One a second. A leader is heard every second, so a server that knows of none is soon shown up. One that is
// only behind is first left to help_to_catch_up().
constexpr int kLooksWithoutLeader = 10;
constexpr int kLooksBehind = 45;

struct Replica {
  bool has_leader = false;
  std::uint64_t last = 0;  // sequence

  bool operator==(const Replica&) const = default;
};
using Replicas = std::map<std::string, Replica>;  // by stream

struct Holder {
  Replicas replicas;
  bool lists_the_streams = false;  // as their leader
  bool is_unfollowed = false;      // in that
};

Holder holder_of(Connection& monitor, const std::string& server) {
  Json state = state_of(monitor, server);
  Holder holder{{}, state["meta_cluster"]["leader"] == server};
  const Json followers = state["meta_cluster"]["replicas"];
  holder.is_unfollowed =
      holder.lists_the_streams && std::none_of(followers.begin(), followers.end(),
                                               [](const Json& one) { return one.value("current", false); });
  for (Json& account : state["account_details"]) {
    for (Json& stream : account["stream_detail"])
      holder.replicas[stream["name"]] = {stream["cluster"]["leader"].is_string(),
                                         stream["state"]["last_seq"]};
  }
  return holder;
}

// This server's replicas that are out of step. None unless the others can do without all of its replicas.
Replicas stragglers(Connection& monitor, const ServerAddress& server, const Settings& settings) {
  const Holder self = holder_of(monitor, server.name());
  Replicas own = self.replicas;
  std::vector<Holder> others;
  for (const ServerAddress& other : settings.servers) {
    if (other.name() != server.name()) attempt([&] { others.push_back(holder_of(monitor, other.name())); });
  }
  for (const Holder& other : others) {
    for (const auto& [stream, theirs] : other.replicas) own.try_emplace(stream, Replica{.has_leader = true});
  }
  const std::size_t quorum = settings.servers.size() / 2 + 1;
  Replicas found;
  for (const auto& [stream, replica] : own) {
    std::size_t level = 0;
    std::size_t ahead = 0;
    std::size_t without = 0;
    bool unlisted = false;
    for (const Holder& other : others) {
      if (const auto theirs = other.replicas.find(stream); theirs == other.replicas.end()) {
        ++without;
        unlisted |= other.lists_the_streams;
      } else if (theirs->second.has_leader) {
        level += replica.has_leader && theirs->second.last == replica.last ? 1 : 0;
        ahead += !replica.has_leader || theirs->second.last > replica.last ? 1 : 0;
      }
    }
    if (ahead >= quorum || (!replica.has_leader && unlisted && without >= quorum)) {
      found[stream] = replica;
    } else if (level + ahead < quorum) {
      return {};
    }
  }
  // Its snapshot of the list may have the wrong term, and without a follower it can take no other.
  if (self.is_unfollowed && others.size() >= quorum) found[""] = {.has_leader = true};
  return found;
}

}  // namespace

void watch_for_being_left_out(const ServerAddress& server, const Settings& settings,
                              const Credentials& credentials, const std::function<void()>& start_empty,
                              const std::stop_token& stop) {
  std::optional<Connection> monitor;
  std::map<std::string, std::pair<Replica, int>> unchanged;  // for so many looks, by stream
  for (; !stop.stop_requested(); rest(1s, stop)) {
    Replicas found;
    attempt([&] {
      if (!monitor) monitor.emplace(Settings{{server}, ""}, credentials, 0s, kMonitor);
      found = stragglers(*monitor, server, settings);
    });
    std::erase_if(unchanged, [&](const auto& one) {
      return !found.contains(one.first) || found.at(one.first) != one.second.first;
    });
    for (const auto& [stream, replica] : found) {
      int& looks = unchanged.try_emplace(stream, replica, 0).first->second.second;
      if (++looks < (replica.has_leader ? kLooksBehind : kLooksWithoutLeader)) continue;
      unchanged.clear();
      start_empty();
      break;
    }
  }
}

}  // namespace kestrel::pool
