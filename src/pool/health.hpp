// Whether the servers have caught up with each other. Until all have, the pool cannot spare one.
#pragma once

#include <set>
#include <stop_token>

#include "pool/store.hpp"

namespace kestrel::pool {

// By which it is asked. To a question by name, every server answers whose name contains that one.
std::string tag_of_server(const std::string& server);

// What that server says of its streams.
Json state_of(Connection& monitor, const std::string& server);
void rest(Clock::duration length, const std::stop_token& stop);

// Those of these that store what is written now. A server's own health check would not do, since it passes
// one that is stuck.
std::set<std::string> caught_up_among(const std::set<std::string>& servers, const Settings& settings,
                                      const Credentials& credentials, Store store);

// A server that came back empty can be stuck for good on its leader's snapshot (journal/pool.md). Whenever
// this one is slow to catch up, this has a new snapshot taken. It also has the engine drop any server that
// this one has replaced under another name.
void help_to_catch_up(const ServerAddress& server, const Settings& settings, const Credentials& credentials,
                      Store store, const std::stop_token& stop);

}  // namespace kestrel::pool
