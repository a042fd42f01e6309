// What a Python program's callbacks may return.
#pragma once

#include <pybind11/pybind11.h>

namespace kestrel::python {

// Calling a coroutine or generator function runs none of its body, so its checks would pass unseen.
template <class Name>
void require_that_it_ran(const Name& callback, const pybind11::object& result) {
  PyObject* const raw = result.ptr();
  if (!PyCoro_CheckExact(raw) && !PyGen_CheckExact(raw) && !PyAsyncGen_CheckExact(raw)) return;
  throw pybind11::type_error(
      pybind11::str("{} must be a plain function, without `async` or `yield`").format(callback));
}

}  // namespace kestrel::python
