// How the plant's outputs reach the nodes that run programs.
#include <bit>

#include "sim/engine.hpp"

namespace kestrel::sim {

void Engine::show_plant_output(std::size_t value, double number) {
  const auto bytes = std::bit_cast<can::Bytes>(number);
  const auto [shown, is_new] = plant_outputs_.try_emplace(value, bytes);
  if (std::exchange(shown->second, bytes) == bytes && !is_new) return;
  if (log_end_ >= room_until_) make_room();
  log_plant_output(value, bytes, programs_ & running());
}

// For a node that has not been following the log.
void Engine::show_plant_outputs(NodeId node) {
  if (!contains(programs_, node)) return;
  for (const auto& [value, bytes] : plant_outputs_) log_plant_output(value, bytes, only(node));
}

void Engine::log_plant_output(std::size_t value, const can::Bytes& bytes, NodeSet nodes) {
  wire::Report& report = log({{.at = now_}, nodes, 0, wire::Edge::plant});
  report.event.frame.id = static_cast<std::uint32_t>(value);
  report.event.frame.data = bytes;
}

}  // namespace kestrel::sim
