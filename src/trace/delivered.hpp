// What the applications got, as if each message had been one plain frame under the user's own identifier.
#pragma once

#include <optional>
#include <span>

#include "trace/export.hpp"

namespace kestrel::trace {

inline constexpr std::size_t kLongestFdFrame = 64;

// Each stream's can_id, or else a spare one. Throws vehicle::InputError if two are the same.
std::vector<vehicle::CanId> identifiers_of(const vehicle::Vehicle& vehicle);
// Over 8 bytes a message is a CAN FD frame, padded with zeros to a length that those have.
std::size_t frame_length(std::size_t bytes);
// In cansend's notation.
std::string format_message(vehicle::CanId id, std::span<const std::uint8_t> data);

// Writes a candump log of every position that some node delivered, once and in order, stamped with its first
// delivery; or else of one node's deliveries. Returns how many messages were too long for any frame.
std::size_t write_delivered(const record::Reader& run, const Window& window, std::optional<NodeId> node,
                            std::FILE* out);

}  // namespace kestrel::trace
