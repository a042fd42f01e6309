// A node withholds a control frame that two flipped bits could turn into a message. A life-sign or an `open`
// is always the same frame, and would never go. So no message has an identifier that one of those can become.
#pragma once

#include <span>

#include "protocol/core/plan.hpp"

namespace kestrel::deploy {

// Leaves such a stream only its long form. Only one of no more than a byte can be short enough.
void drop_exposed_short_forms(std::span<protocol::core::IdUse> ids,
                              std::span<protocol::core::ChannelPlan> channels,
                              std::span<const protocol::core::Rank> rank_of_cell);

}  // namespace kestrel::deploy
