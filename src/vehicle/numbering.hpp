// The numbers by which ground systems and other tools know streams. They follow from the vehicle's latest
// file alone, and not from the numbers in the log, which Kestrel's own streams and earlier files also take
// up.
#pragma once

#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

// By stream: its place among the file's [[stream]] tables. Those that a resume has removed come after these.
// Kestrel's own have none.
std::vector<std::optional<int>> places_of(const Vehicle& vehicle);
// Likewise. A retired stream has none either.
std::vector<std::optional<int>> apids_of(const Vehicle& vehicle);

// Gives the streams of `merged`, which carry_over has made, the places that they have in `next`.
void carry_places(Vehicle& merged, const Vehicle& next);
// Throws InputError if a command that was right for `earlier` could reach another stream of `merged`, or the
// other way round, unless the file asks for that by `apid`.
void require_same_commands(const Vehicle& earlier, const Vehicle& merged);
// A remark on the streams that have another APID or identifier than they had, or nothing.
std::string moved_numbers(const Vehicle& earlier, const Vehicle& merged);

}  // namespace kestrel::vehicle
