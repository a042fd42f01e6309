// KESTREL_TOKEN, the secret of a pool and of a bus's TCP port. Its holder can run any program on their
// machines, so no process that Kestrel starts inherits it.
#pragma once

#include <string>
#include <string_view>

namespace kestrel::link {

// First thing in main(). Takes it out of the environment, and out of /proc/PID/environ.
void take_token_from_environment();
// Empty if there was none.
const std::string& given_token();

// What a launcher gives to its nodes in place of the token. It only lets a node attach to the bus that made
// it.
std::string make_node_key();
bool is_node_key(std::string_view secret);

}  // namespace kestrel::link
