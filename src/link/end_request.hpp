// A program may answer SIGTERM or SIGINT by exiting in good order. That is no more its failure than if the
// signal had killed it, so its launcher must know that the signal came.
#pragma once

#include "link/stamp.hpp"

namespace kestrel::link {

// In the program. Any handlers that it has by now first note such a signal in the stamp, if another process
// sent it.
void note_end_requests(const SharedStamp& stamp);
// Likewise, for an exception that leaves a callback, as that of sys.exit() does. Returns whether it is the
// answer.
bool note_if_answer(std::string_view thrown, Stamp& stamp);

// In its launcher. The status of a death by that signal, if the exit was an answer to it.
int status_as_requested(int status, const Stamp& stamp);

}  // namespace kestrel::link
