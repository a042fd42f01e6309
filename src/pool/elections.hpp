// Keeps a server that cannot win an election from holding it up.
#pragma once

#include <stop_token>

#include "pool/credentials.hpp"

namespace kestrel::pool {

inline constexpr std::string_view kVoteRequests = "$NRG.V.";  // and the Raft group

// What Raft calls the server. Our configuration gives a monitor's messages on "ID.GROUP" to that server
// alone, as requests for its vote.
std::string raft_id_of(const ServerAddress& server);

// A server stands for election after 4 to 9 s of silence. In nats-server 2.9, any request for its vote starts
// that wait again, so one that is behind can keep the other from standing, round after round
// (journal/pool-elections.md). If this server has heard less of a lost leader than another, or has just
// stood, this has it wait until the others have had their turn.
void take_turns_in_elections(const ServerAddress& server, const Credentials& credentials,
                             const std::stop_token& stop);

}  // namespace kestrel::pool
