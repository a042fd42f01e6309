// A server can be left out for good: for example, the others lose their disks and found the streams anew, and
// it keeps the old ones. It then spares nobody, and its refusals reach clients before the others' answers.
// Or it leads, and none of them can follow.
#pragma once

#include <functional>
#include <stop_token>

#include "pool/credentials.hpp"

namespace kestrel::pool {

// Calls `start_empty` whenever this server has long made no progress with a stream, while a quorum of the
// others works without it, and has all that it could give them. As a last resort it does so if a stream stays
// out of use although every server is heard.
void watch_for_being_left_out(const ServerAddress& server, const Settings& settings,
                              const Credentials& credentials, const std::function<void()>& start_empty,
                              const std::stop_token& stop);

}  // namespace kestrel::pool
