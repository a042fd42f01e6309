#include "report/quantities.hpp"

#include <fmt/format.h>

#include "vehicle/input_error.hpp"

namespace kestrel::report {
namespace {

bool answers_to(const Quantity& quantity, std::string_view name) {
  return name == quantity.name || name == quantity.chart() || name == quantity.source ||
         name == quantity.full_name() || name == fmt::format("{}.{}", quantity.source, quantity.name);
}

[[noreturn]] void refuse_unknown(std::string_view name, std::span<const Quantity> all) {
  constexpr std::size_t kMostExamples = 12;
  std::vector<std::string_view> charts;
  for (const Quantity& quantity : all) {
    if (charts.size() < kMostExamples && (charts.empty() || charts.back() != quantity.chart()))
      charts.push_back(quantity.chart());
  }
  throw vehicle::InputError(
      fmt::format("the vehicle has no signal or plant value {:?} to plot; {}", name,
                  charts.empty() ? "it declares none" : fmt::format("try {}", fmt::join(charts, ", "))));
}

}  // namespace

std::string Quantity::full_name() const { return fmt::format("{}:{}", source, name); }

std::vector<Quantity> quantities_of(const vehicle::Vehicle& vehicle) {
  std::vector<Quantity> all;
  if (vehicle.plant) {
    for (const std::string& value : vehicle.plant->values) all.push_back({vehicle::kPlantName, value});
    // Its outputs tell most about how the vehicle fares.
    std::ranges::rotate(all, all.begin() + static_cast<std::ptrdiff_t>(vehicle.plant->inputs));
  }
  for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams) {
    for (const vehicle::Signal& signal : stream.signals) {
      if (!stream.is_copy) all.push_back({stream.name, signal.name, id, &signal});
    }
    ++id;
  }
  std::map<std::string_view, std::size_t> places;
  for (const Quantity& quantity : all) places.try_emplace(quantity.chart(), places.size());
  std::ranges::stable_sort(all, {}, [&](const Quantity& quantity) { return places.at(quantity.chart()); });
  return all;
}

std::vector<Quantity> quantities_named(const vehicle::Vehicle& vehicle, std::span<const std::string> names,
                                       std::size_t most) {
  if (names.empty()) return {};
  const std::vector<Quantity> all = quantities_of(vehicle);
  std::vector<bool> taken(all.size());
  std::vector<Quantity> chosen;
  for (const std::string& name : names) {
    bool known = false;
    for (std::size_t index = 0; index < all.size(); ++index) {
      if (!answers_to(all[index], name)) continue;
      if (!taken[index]) chosen.push_back(all[index]);
      taken[index] = known = true;
    }
    if (!known) refuse_unknown(name, all);
    if (chosen.size() > most) {
      throw vehicle::InputError(fmt::format(
          "with {:?} there are {} values to plot, and at most {} fit; name single ones, such as {:?}", name,
          chosen.size(), most, chosen.back().full_name()));
    }
  }
  return chosen;
}

}  // namespace kestrel::report
