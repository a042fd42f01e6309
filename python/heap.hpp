// Python hashes most objects by their addresses. What the interpreter has allocated so far depends on the
// environment, on the files beside the script and on which modules had to be compiled. So objects come from a
// heap that begins afresh after each such step.
#pragma once

namespace kestrel::python {

// From now on, and again just before the code of each module that is not installed.
void fix_addresses();
// Once more, as the run begins and the program's classes exist.
void settle_addresses();

}  // namespace kestrel::python
