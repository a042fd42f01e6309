#include "heap.hpp"

#include <pybind11/pybind11.h>

#include <algorithm>
#include <cstring>
#include <string_view>
#include <utility>

#include "link/layout.hpp"
#include "os/fixed_heap.hpp"

namespace kestrel::python {
namespace {

namespace py = pybind11;
using os::FixedHeap;

// Larger ones are strings, tuples and the like, which are hashed by their values.
constexpr std::size_t kLargestObject = 4096;

// The interpreter's lock guards these.
constinit FixedHeap objects;
constinit PyMemAllocatorEx pythons_own{};
constinit bool instance_is_next = false;

void* allocate_object(void* /*context*/, std::size_t size) {
  const bool is_instance = std::exchange(instance_is_next, false);
  void* block = size <= kLargestObject ? objects.allocate(size, is_instance) : nullptr;
  return block != nullptr ? block : pythons_own.malloc(pythons_own.ctx, size);
}

// Python has checked the product.
void* allocate_zeroed(void* context, std::size_t count, std::size_t each) {
  if (count * each > kLargestObject) return pythons_own.calloc(pythons_own.ctx, count, each);
  void* block = allocate_object(context, count * each);
  return block != nullptr ? std::memset(block, 0, count * each) : nullptr;
}

void release_object(void* /*context*/, void* block) {
  FixedHeap::holds(block) ? objects.release(block) : pythons_own.free(pythons_own.ctx, block);
}

void* resize_object(void* context, void* block, std::size_t size) {
  if (!FixedHeap::holds(block)) return pythons_own.realloc(pythons_own.ctx, block, size);
  void* moved = allocate_object(context, size);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, block, std::min(size, FixedHeap::size_of(block)));
  objects.release(block);
  return moved;
}

PyObject* allocate_instance(PyTypeObject* type, Py_ssize_t items) {
  instance_is_next = true;
  return PyType_GenericAlloc(type, items);
}

// Strings and tuples come and go with imports, and with Python's cache of looked-up names. None may take the
// place of an instance that has its size.
void keep_instances_apart(py::handle made) {
  if (!PyType_Check(made.ptr())) return;  // a metaclass can return anything
  auto* type = reinterpret_cast<PyTypeObject*>(made.ptr());
  if (PyType_HasFeature(type, Py_TPFLAGS_HEAPTYPE) && type->tp_alloc == PyType_GenericAlloc)
    type->tp_alloc = allocate_instance;
}

// For those that no `class` statement has made since `import kestrel`.
void keep_subclasses_apart(py::handle base, const py::object& subclasses_of) {
  for (const py::handle derived : subclasses_of(base)) {
    if (reinterpret_cast<PyObject*>(reinterpret_cast<PyTypeObject*>(derived.ptr())->tp_base) != base.ptr())
      continue;
    keep_instances_apart(derived);
    keep_subclasses_apart(derived, subclasses_of);
  }
}

void watch_class_statements() {
  const py::object builtins = py::module_::import("builtins");
  builtins.attr("__build_class__") =
      py::cpp_function([build = py::object(builtins.attr("__build_class__"))](const py::args& arguments,
                                                                              const py::kwargs& keywords) {
        py::object made = build(*arguments, **keywords);
        keep_instances_apart(made);
        return made;
      });
}

// A full collection also empties the lists of spare objects, and sets when the next one comes.
void begin_afresh() {
  PyType_ClearCache();
  PyGC_Collect();
  objects.renew(link::own_layout());
}

// An installed module is compiled already, and there can be hundreds.
bool is_users_own(std::string_view file) {
  return !file.starts_with('<') && file.find("/lib/python3") == std::string_view::npos;
}

int on_audit(const char* event, PyObject* arguments, void* /*context*/) {
  if (std::strcmp(event, "exec") != 0) return 0;
  PyObject* code = PyTuple_GetItem(arguments, 0);
  if (code == nullptr) return -1;
  if (!PyCode_Check(code)) return 0;
  const char* file = PyUnicode_AsUTF8(reinterpret_cast<PyCodeObject*>(code)->co_filename);
  if (file == nullptr) PyErr_Clear();
  if (file == nullptr || is_users_own(file)) begin_afresh();
  return 0;
}

}  // namespace

void fix_addresses() {
  if (pythons_own.malloc != nullptr) return;
  PyMem_GetAllocator(PYMEM_DOMAIN_OBJ, &pythons_own);
  PyMemAllocatorEx fixed{nullptr, allocate_object, allocate_zeroed, resize_object, release_object};
  PyMem_SetAllocator(PYMEM_DOMAIN_OBJ, &fixed);
  PySys_AddAuditHook(on_audit, nullptr);
  watch_class_statements();
  begin_afresh();
}

void settle_addresses() {
  if (pythons_own.malloc == nullptr) return;
  const py::object builtins = py::module_::import("builtins");
  keep_subclasses_apart(builtins.attr("object"), builtins.attr("type").attr("__subclasses__"));
  begin_afresh();
}

}  // namespace kestrel::python
