// What a fleet finds in its folder.
#pragma once

#include "fleet/fleet.hpp"

namespace kestrel::fleet {

// The items that have a folder, rising.
std::set<std::uint64_t> items_in(const std::filesystem::path& folder);

// Throws vehicle::InputError unless every one of these vehicles can start or be resumed. Changes nothing.
void admit_all(const Spec& spec, std::span<const std::uint64_t> items);

// Moves to DIR/earlier/NNN whatever could pass for a result of the fleet that is to run these vehicles.
void set_aside(const Spec& spec, std::span<const std::uint64_t> items);

}  // namespace kestrel::fleet
