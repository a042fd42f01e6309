// Reads a history back from JSON Lines.
#pragma once

#include <istream>
#include <string_view>

#include "record/observer.hpp"

namespace kestrel::record {

// Nodes may be interleaved in any way, so the whole history is held in memory before the observer gets it,
// as a run that ended at its last line, or else was killed there. Throws vehicle::InputError as "SOURCE:LINE:
// cause".
// `parts`, if there are any, count in place of those that the lines show.
void parse_history(std::istream& lines, std::string_view source, const vehicle::Vehicle& vehicle,
                   Observer& observer, bool ended = true, std::span<const Part> parts = {});

}  // namespace kestrel::record
