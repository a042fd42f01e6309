// Standard output and error, whatever they lead to: a pipe whose reader has gone, a full disk, a terminal
// that has hung up, or a descriptor that does not block.
#pragma once

#include <string_view>

namespace kestrel::os {

// Replaces `stdout` and `stderr`, which then wait for room. Use dup2() on their numbers, and not freopen() or
// fileno(). A write to `stderr` never fails. One to `stdout` does, and a broken pipe ends the process.
void wrap_output();
// For a child that runs foreign code without an exec.
void unwrap_output();

// For a command that keeps its results in files: from now on, a write to `stdout` never fails either.
void outlive_output();

// To standard error, from a process whose signals are a user's program's. It is left out unless somebody
// reads it, and neither ends the process nor waits.
void remark(std::string_view text);

}  // namespace kestrel::os
