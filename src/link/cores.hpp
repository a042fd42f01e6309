// Where the threads of a vehicle run.
#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

namespace kestrel::link {

// This thread's, rising.
std::vector<int> allowed_cores();
// Thread 0 is the caller. Those that it goes on to start inherit this.
void pin(pid_t thread, std::span<const int> cores);
// Pins every thread of another process.
void move_to_core(pid_t pid, int core);

}  // namespace kestrel::link
