// Whether a vehicle fits on one bus at all, with no fault but the loss of the other.
#pragma once

#include <optional>
#include <string>

namespace kestrel::analysis {

constexpr bool overloads(double demand) { return demand >= 1; }
// One sentence, if it does so in the long run, or in a burst: see deploy::Load::strain.
// `protocol`: the share of the bus that rounds and life-signs take, if that is known.
std::optional<std::string> overload_text(double demand, double strain = 0, double protocol = 0);

}  // namespace kestrel::analysis
