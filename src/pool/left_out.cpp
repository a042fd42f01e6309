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
// Until the first server gives its files up in a deadlock, and then each further one.
constexpr int kLooksInDeadlock = 45;
constexpr int kLooksBetweenServers = 20;
constexpr int kLooksBetweenWrites = 60;  // while they succeed

struct Replica {
  bool has_leader = false;
  std::uint64_t last = 0;  // sequence

  bool operator==(const Replica&) const = default;
};
using Replicas = std::map<std::string, Replica>;  // by stream

struct Holder {
  Replicas replicas;
  bool lists_the_streams = false;  // as their leader
  bool stores = false;             // or it has met a full disk
  bool is_unfollowed = false;      // as that leader
};

Holder holder_of(Connection& monitor, const std::string& server) {
  Json state = state_of(monitor, server);
  const bool stores = state["meta_cluster"].is_object();
  Holder holder{{}, state["meta_cluster"]["leader"] == server, stores};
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

std::vector<Holder> others_of(Connection& monitor, const ServerAddress& server, const Settings& settings) {
  std::vector<Holder> others;
  for (const ServerAddress& other : settings.servers) {
    if (other.name() != server.name()) attempt([&] { others.push_back(holder_of(monitor, other.name())); });
  }
  return others;
}

// Two foundings may have left a stream with no quorum, or out of the list of streams.
bool has_a_dead_stream(const Holder& self, const std::vector<Holder>& others) {
  return std::ranges::any_of(self.replicas, [&](const auto& own) {
    const auto disowns_it = [&](const Holder& other) {
      return other.lists_the_streams && !other.replicas.contains(own.first);
    };
    return !own.second.has_leader || std::ranges::any_of(others, disowns_it);
  });
}

// This server's replicas that are out of step. None unless the others can do without all of its replicas.
Replicas stragglers(const Holder& self, const std::vector<Holder>& others, const Settings& settings) {
  Replicas own = self.replicas;
  for (const Holder& other : self.lists_the_streams ? std::span<const Holder>() : others) {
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
  const auto turn =
      std::ranges::find(settings.servers, server.name(), &ServerAddress::name) - settings.servers.begin();
  std::optional<Connection> client;  // of this server, whichever the worker uses
  int deadlocked_looks = 0;
  int looks_since_write = 0;
  for (; !stop.stop_requested(); rest(1s, stop)) {
    Replicas found;
    attempt([&] {
      if (!monitor) monitor.emplace(Settings{{server}, ""}, credentials, 0s, kMonitor);
      const Holder self = holder_of(*monitor, server.name());
      const std::vector<Holder> others = others_of(*monitor, server, settings);
      // Without a leader of the list, an empty server is given no stream.
      const bool listed = self.lists_the_streams || std::ranges::any_of(others, &Holder::lists_the_streams);
      if (listed) found = stragglers(self, others, settings);
      // While a server is away, that may explain any standstill.
      if (std::ranges::count_if(others, &Holder::stores) + 1 != std::ssize(settings.servers)) return;
      if (!client) client.emplace(Settings{{server}, ""}, credentials, 0s);
      const bool dead = !listed || has_a_dead_stream(self, others);
      if (!dead && ++looks_since_write > kLooksBetweenWrites &&
          attempt([&] { Store(*client).mark_streams(); }))
        looks_since_write = 0;
      deadlocked_looks = dead || looks_since_write > kLooksBetweenWrites ? deadlocked_looks + 1 : 0;
    });
    bool left_out = deadlocked_looks >= kLooksInDeadlock + turn * kLooksBetweenServers;
    std::erase_if(unchanged, [&](const auto& one) {
      return !found.contains(one.first) || found.at(one.first) != one.second.first;
    });
    for (const auto& [stream, replica] : found) {
      int& looks = unchanged.try_emplace(stream, replica, 0).first->second.second;
      left_out |= ++looks >= (replica.has_leader ? kLooksBehind : kLooksWithoutLeader);
    }
    if (!left_out) continue;
    unchanged.clear();
    deadlocked_looks = 0;
    start_empty();
  }
}

}  // namespace kestrel::pool
