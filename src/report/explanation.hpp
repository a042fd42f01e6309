// Says in sentences where a message's time went. The page shows them, and --why prints them.
#pragma once

#include "report/moments.hpp"

namespace kestrel::report {

// `attempts` are those of the moment. The first line is a heading. Empty for a moment with nothing to
// explain.
std::vector<std::string> explain(const vehicle::Vehicle& vehicle, std::string_view protocol,
                                 const Moment& moment, std::span<const record::Attempt> attempts,
                                 std::span<const record::Fault> faults);

}  // namespace kestrel::report
