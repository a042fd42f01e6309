// The C header that `kestrel plan --c` prints (docs/c.md).
#pragma once

#include "vehicle/vehicle.hpp"

namespace kestrel::cgen {

// C99 that needs only the standard headers, and is also valid C++.
std::string header_for(const vehicle::Vehicle& vehicle);
// Of all that the header's code assumes about a stream, so that a program can tell when it is out of date.
std::string layout_digest(const vehicle::Stream& stream);
// It follows the digest of a stream that was retired when the header was made.
inline constexpr const char* kRetiredMark = " retired";

}  // namespace kestrel::cgen
