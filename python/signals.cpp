#include "signals.hpp"

#include <algorithm>

namespace py = pybind11;

namespace kestrel::python {
namespace {

using vehicle::Signal;
using vehicle::SignalValue;

py::object to_python(const Signal& signal, SignalValue value) {
  if (!signal.is_whole()) return py::float_(static_cast<double>(value));
  return value < 0 ? py::int_(static_cast<std::int64_t>(value)) : py::int_(static_cast<std::uint64_t>(value));
}

SignalValue from_label(const Signal& signal, const std::string& label) {
  const auto found =
      std::ranges::find_if(signal.labels, [&](const auto& each) { return each.second == label; });
  if (found == signal.labels.end())
    throw std::invalid_argument("signal " + signal.name + " has no label \"" + label + '"');
  return signal.value_of(found->first);
}

// Whole numbers go by their digits, since a double would round those of over 53 bits.
SignalValue from_python(const vehicle::Stream& stream, const Signal& signal, py::handle value) {
  if (py::isinstance<py::str>(value)) return from_label(signal, value.cast<std::string>());
  if (py::hasattr(value, "__index__"))
    return std::strtold(py::str(value.attr("__index__")()).cast<std::string>().c_str(), nullptr);
  if (py::hasattr(value, "__float__")) return value.cast<double>();
  throw py::type_error(stream.name + ": signal " + signal.name + " takes a number or a label, not " +
                       py::repr(value).cast<std::string>());
}

}  // namespace

py::dict describe_signals(const vehicle::Stream& stream) {
  const py::object type = py::module_::import("kestrel.signals").attr("Signal");
  py::dict signals;
  for (const Signal& signal : stream.signals) {
    py::dict labels;
    for (const auto& [raw, label] : signal.labels) {
      if (signal.holds_raw(raw)) labels[to_python(signal, signal.value_of(raw))] = label;
    }
    signals[py::str(signal.name)] = type(signal.unit, signal.scale, signal.minimum, signal.maximum, labels);
  }
  return signals;
}

py::dict decode_signals(const vehicle::Stream& stream, std::string_view data) {
  const std::span bytes(reinterpret_cast<const std::uint8_t*>(data.data()), data.size());
  py::dict values;
  for (const auto [signal, value] : vehicle::decode(stream.signals, bytes))
    values[py::str(signal->name)] = to_python(*signal, value);
  return values;
}

std::vector<std::uint8_t> encode_signals(const vehicle::Stream& stream, const py::dict& values) try {
  vehicle::SignalValues numbers;
  for (const auto& [key, value] : values) {
    const auto name = py::str(key).cast<std::string>();
    const Signal* signal = vehicle::find_signal(stream.signals, name);
    numbers[name] = signal == nullptr ? 0 : from_python(stream, *signal, value);  // encode() refuses the name
  }
  return vehicle::encode(stream.signals, stream.bytes, numbers);
} catch (const std::invalid_argument& error) {
  throw py::value_error(stream.name + ": " + error.what());
}

}  // namespace kestrel::python
