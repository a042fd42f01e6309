// What kestrel.Simulation asks of a held run. Starting `kestrel step` for each message would take far longer
// than the step itself.
#pragma once

#include <pybind11/pybind11.h>

namespace kestrel::python {

void define_console(pybind11::module_& module);

}  // namespace kestrel::python
