#include "console.hpp"

#include <poll.h>

#include "link/acceptor.hpp"
#include "link/step_request.hpp"

namespace kestrel::python {
namespace {

// Python's other threads and its signal handlers run meanwhile.
std::string ask_bus(const std::string& folder, link::Role role, const std::string& text) {
  constexpr std::chrono::milliseconds kSignalPeriod{100};
  link::Channel bus(link::connect_to(folder), link::kLongestWelcome);
  bus.send(encode(link::Hello{.role = role, .text = text}));
  const auto answered = [&] {
    const pybind11::gil_scoped_release unlocked;
    return os::is_ready(bus.fd(), POLLIN, kSignalPeriod);
  };
  while (!answered()) {
    if (PyErr_CheckSignals() != 0) throw pybind11::error_already_set();
  }
  return await_welcome(bus).text;
}

}  // namespace

void define_console(pybind11::module_& module) {
  module.def("inject", [](const std::string& folder, const std::string& fault) {
    return ask_bus(folder, link::Role::inject, fault);
  });
  module.def("step", [](const std::string& folder, std::int64_t time_ns, bool from_now,
                        const std::string& until, const std::string& node) {
    return ask_bus(folder, link::Role::step, link::StepRequest{Nanos{time_ns}, from_now, until, node}.text());
  });
}

}  // namespace kestrel::python
