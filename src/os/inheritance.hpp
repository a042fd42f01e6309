// A process inherits ignored and blocked signals, descriptors, a umask and a terminal. No result may depend
// on them (journal/what-a-process-inherits.md).
#pragma once

namespace kestrel::os {

// First thing in main(). Only what `nohup` and a shell's job control have set is kept. A broken pipe and a
// file that is too large then fail the write, and raise no signal.
void reset_inheritance();

// Puts /dev/null in place of a standard descriptor that is closed, or open the wrong way. Otherwise the next
// file or socket would get its number, and whatever is printed.
void fill_standard_descriptors();

// Before a forked process becomes a user's program: every signal gets its default action.
void reset_signals();
// Likewise: it gets no input and no terminal, as under a build server.
void leave_terminal();

}  // namespace kestrel::os
