#include "signals.hpp"

#include <algorithm>

namespace py = pybind11;

namespace kestrel::python {
namespace {

using vehicle::number_text;
using vehicle::Signal;
using vehicle::SignalValue;

py::object helper(const char* name) { return py::module_::import("kestrel._exact").attr(name); }

// Large numbers go by their digits, since a double would round those of over 53 bits.
py::object limit_to_python(SignalValue limit) {
  const auto nearest = static_cast<double>(limit);
  return nearest == limit ? py::object(py::float_(nearest)) : py::int_(py::str(number_text(limit)));
}

py::object value_to_python(const Signal& signal, SignalValue raw) {
  if (signal.is_wide())
    return helper("wide_value")(number_text(raw), number_text(signal.scale), number_text(signal.offset));
  if (signal.is_whole()) return py::int_(py::str(signal.text_of(raw)));
  return py::float_(static_cast<double>(signal.value_of(raw)));
}

SignalValue raw_of_label(const Signal& signal, const std::string& label) {
  if (const auto raw = signal.raw_of_label(label)) return *raw;
  throw std::invalid_argument("signal " + signal.name + " has no label \"" + label + '"');
}

SignalValue raw_of_wide(const Signal& signal, py::handle value) {
  const py::str digits = helper("wide_raw")(value, number_text(signal.scale), number_text(signal.offset));
  const auto raw = vehicle::parse_raw(digits.cast<std::string>());
  if (!raw || !signal.holds_raw(*raw)) throw signal.misfit(py::str(value).cast<std::string>());
  return *raw;
}

SignalValue raw_from_python(const vehicle::Stream& stream, const Signal& signal, py::handle value) {
  if (py::isinstance<py::str>(value)) return raw_of_label(signal, value.cast<std::string>());
  const bool is_whole = py::hasattr(value, "__index__");
  const bool is_number = is_whole || py::hasattr(value, "__float__");
  if (is_number && signal.is_wide()) return raw_of_wide(signal, value);
  if (is_whole)
    return signal.raw_of(
        std::strtold(py::str(value.attr("__index__")()).cast<std::string>().c_str(), nullptr));
  if (is_number) return signal.raw_of(value.cast<double>());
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
      if (signal.holds_raw(raw)) labels[value_to_python(signal, raw)] = label;
    }
    signals[py::str(signal.name)] = type(signal.unit, signal.scale, limit_to_python(signal.minimum),
                                         limit_to_python(signal.maximum), labels);
  }
  return signals;
}

py::dict decode_signals(const vehicle::Stream& stream, std::string_view data) {
  const std::span bytes(reinterpret_cast<const std::uint8_t*>(data.data()), data.size());
  py::dict values;
  for (const auto [signal, raw] : vehicle::decode_raw(stream.signals, bytes))
    values[py::str(signal->name)] = value_to_python(*signal, raw);
  return values;
}

std::vector<std::uint8_t> encode_signals(const vehicle::Stream& stream, const py::dict& values) try {
  vehicle::SignalValues raws;
  for (const auto& [key, value] : values) {
    const auto name = py::str(key).cast<std::string>();
    const Signal* signal = vehicle::find_signal(stream.signals, name);
    // encode_raw() refuses an unknown name.
    raws[name] = signal == nullptr ? 0 : raw_from_python(stream, *signal, value);
  }
  return vehicle::encode_raw(stream.signals, stream.bytes, raws);
} catch (const std::invalid_argument& error) {
  throw py::value_error(stream.name + ": " + error.what());
}

}  // namespace kestrel::python
