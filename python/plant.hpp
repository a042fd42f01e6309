// The plant API for Python.
#pragma once

#include <pybind11/pybind11.h>

namespace kestrel::python {

void define_plant(pybind11::module_& module);

}  // namespace kestrel::python
