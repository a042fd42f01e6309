// Why a message is refused, in terms that fit every protocol. Run records store these values.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace kestrel {

// Each means that no node has delivered the message or ever will. Only old records have `no_quorum`.
enum class Refusal : std::uint8_t { not_member, no_quorum, over_rate, queue_full, excluded, corrupted };
inline constexpr auto kRefusalNames = std::to_array<std::string_view>(
    {"not_member", "no_quorum", "over_rate", "queue_full", "excluded", "corrupted"});

}  // namespace kestrel
