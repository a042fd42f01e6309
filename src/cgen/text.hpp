// Users' names and text, made fit for C source.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kestrel::cgen {

// Sixteen hexadecimal digits.
std::string digest_of(std::string_view text);
// A string literal, which is also safe inside a comment.
std::string literal(std::string_view text);
// A distinct identifier in lower case for each name, such as `imu_a_spin_rate` for "imu-a.SpinRate". None is
// a keyword of C or C++. Names that would clash get a digest of the name appended, and not a count, so that
// reordering a file cannot swap their meanings.
std::vector<std::string> identifiers_for(const std::vector<std::string>& names);
std::string upper_case(std::string identifier);

}  // namespace kestrel::cgen
