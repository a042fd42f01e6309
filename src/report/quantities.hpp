// What can be plotted of a vehicle: its plant's values and its streams' signals.
#pragma once

#include "record/events.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::report {

// It points into its vehicle.
struct Quantity {
  std::string_view source;  // a stream's name, or "plant"
  std::string_view name;
  StreamId stream = record::kNoStream;
  const vehicle::Signal* signal = nullptr;  // null for the plant

  // "SOURCE:NAME"
  [[nodiscard]] std::string full_name() const;
  // Its name from the last dot on. Quantities with the same one share a chart, as the true `angle` does with
  // `imu-a.angle`.
  [[nodiscard]] std::string_view chart() const { return name.substr(name.rfind('.') + 1); }
};

// Chart by chart, the plant's first.
std::vector<Quantity> quantities_of(const vehicle::Vehicle& vehicle);

// Those with one of these as their full name, name, chart or source. Throws vehicle::InputError if a name
// fits none, or if there are over `most`.
std::vector<Quantity> quantities_named(const vehicle::Vehicle& vehicle, std::span<const std::string> names,
                                       std::size_t most);

}  // namespace kestrel::report
