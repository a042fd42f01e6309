// The states that a program gives to check_state once the run has ended. Its link is closed by then, so they
// go to the bus on another connection, while that waits for the program to exit.
#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string_view>

#include "link/messages.hpp"
#include "node/application.hpp"

namespace kestrel::link {

struct Attachment;

// At its start, since it may change its environment later.
void address_late_states(const Attachment& attachment, const std::string& node);
// In place of that: they are given to `post`.
void divert_late_states(std::function<void(Hello)> post);
void note_late_state(std::string_view name, node::Position position, std::span<const std::byte> state);
// As the program finishes or exits. It has failed if the bus cannot be reached.
void send_late_states();

// The bus's side. They are dated by their node's last turn.
std::vector<node::Claim> claims_of(std::span<const LateState> states, const Asked& last);

}  // namespace kestrel::link
