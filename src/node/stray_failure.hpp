// A failure of a user's program that comes outside its callbacks: on another thread, or after the run's end.
#pragma once

#include <string>

namespace kestrel::node {

// Any thread may call these. Only the first failure is kept.
void note_stray_failure(std::string_view what);
// Null if there has been none.
const std::string* stray_failure();

}  // namespace kestrel::node
