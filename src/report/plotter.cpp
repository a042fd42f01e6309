#include "report/plotter.hpp"

#include "report/plant_log.hpp"
#include "sim/bus_process.hpp"

namespace kestrel::report {

Plotter::Plotter(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle,
                 std::vector<Quantity> quantities, const Grid& grid)
    : vehicle_(vehicle),
      quantities_(std::move(quantities)),
      grid_(grid),
      curves_(quantities_.size(), Curve(grid)),
      plotted_(vehicle.streams.size()) {
  std::map<std::string_view, Curve*> of_plant;
  for (std::size_t index = 0; const Quantity& quantity : quantities_) {
    if (quantity.signal == nullptr) {
      of_plant[quantity.name] = &curves_[index++];
    } else {
      of_signal_[quantity.signal] = index++;
      plotted_[quantity.stream] = true;
    }
  }
  if (vehicle.plant && !of_plant.empty()) read_plant_log(folder / sim::kPlantLog, grid, of_plant);
}

void Plotter::on_body(ByteSpan body) {
  if (needs_history()) bodies_.add(body);
}

void Plotter::on_delivery(const record::Delivery& delivery) {
  for (const record::HistoryEntry& entry : news_.in(delivery)) {
    const StreamId stream = vehicle_.original(entry.stream);
    if (entry.is_view() || !plotted_[stream] || !grid_.holds(delivery.at)) continue;
    for (const auto [signal, value] : decode(vehicle_.streams[stream].signals, bodies_.payload(entry))) {
      if (const auto found = of_signal_.find(signal); found != of_signal_.end())
        curves_[found->second].add(delivery.at, static_cast<double>(value));
    }
  }
}

Json Plotter::curves() const {
  Json curves = Json::array();
  for (std::size_t index = 0; const Quantity& quantity : quantities_) {
    Json& curve = curves.emplace_back(Json{
        {"chart", quantity.chart()}, {"name", quantity.full_name()}, {"points", curves_[index++].points()}});
    if (quantity.signal != nullptr) {
      curve["unit"] = quantity.signal->unit;
      curve["period"] = micros(vehicle_.streams[quantity.stream].period);
    } else if (vehicle_.plant) {
      curve["period"] = micros(std::max(vehicle_.plant->log_period, vehicle_.plant->step));
    }
  }
  return curves;
}

}  // namespace kestrel::report
