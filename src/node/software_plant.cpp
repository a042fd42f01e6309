// A node's wires to the plant. Outputs come among its events, and so at their true times however late its
// turn is.
#include <bit>

#include "node/plant_model.hpp"
#include "node/software.hpp"

namespace kestrel::node {

void Software::take_plant_output(const wire::Report& report) {
  const can::Frame& carrier = report.event.frame;
  if (carrier.id < sensed_.size()) sensed_[carrier.id] = std::bit_cast<double>(carrier.data);
}

double Software::sense(std::string_view output) const { return sensed_[plant_output(vehicle(), output)]; }

void Software::actuate(std::string_view input, double value) {
  const std::size_t place = plant_input(vehicle(), input);
  Claim& made = claim(Claim::Kind::actuate, {});
  made.at = true_time();
  made.position = place;
  made.digest = std::bit_cast<std::uint64_t>(value);
}

}  // namespace kestrel::node
