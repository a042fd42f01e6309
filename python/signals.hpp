// A stream's signals as Python dictionaries.
#pragma once

#include <pybind11/pybind11.h>

#include <kestrel.hpp>

namespace kestrel::python {

// By name, as kestrel.Signal.
pybind11::dict describe_signals(const vehicle::Stream& stream);
pybind11::dict decode_signals(const vehicle::Stream& stream, std::string_view data);
// Each value is a number or a label. Raises ValueError or TypeError, naming the stream and the signal.
std::vector<std::uint8_t> encode_signals(const vehicle::Stream& stream, const pybind11::dict& values);

}  // namespace kestrel::python
