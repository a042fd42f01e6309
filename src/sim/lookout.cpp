#include "sim/lookout.hpp"

#include "vehicle/named.hpp"

namespace kestrel::sim {
namespace {

constexpr Nanos kLookPeriod = std::chrono::milliseconds(1);

}  // namespace

Lookout::Lookout(Simulation& simulation, std::string_view stream, std::string_view node)
    : simulation_(simulation),
      format_(simulation.vehicle()),
      stream_(vehicle::index_named(simulation.vehicle().streams, stream, "stream", "until")),
      nodes_(node.empty() ? simulation.vehicle().computers()
                          : only(vehicle::index_named(simulation.vehicle().nodes, node, "node"))),
      next_look_(simulation.vehicle_time() + kLookPeriod) {
  Engine& engine = simulation.engine();
  engine.catch_up(nodes_);
  for_each_node(nodes_, [&](NodeId one) { from_ = std::max(from_, engine.next_position(one)); });
  simulation.line_taps().push_back(this);
}

// Which node the bus hears first depends on its pace, so that must not decide.
void Lookout::on_lines(const node::Reply& lines) {
  for_each_message(lines, nodes_,
                   [&](const record::Batch& by, record::Position position, const record::HistoryEntry& entry,
                       ByteSpan bytes) {
                     if (position < from_) return;
                     if (entry.size == record::kLong) format_.bodies.add(bytes);
                     Seen& first = seen_.try_emplace(position, Seen{by, entry}).first->second;
                     if (std::tie(by.at, by.node) < std::tie(first.by.at, first.by.node)) first = {by, entry};
                   });
}

std::string Lookout::look(bool at_once) {
  std::string lines;
  const Nanos now = simulation_.vehicle_time();
  if (at_once || now >= next_look_) {
    next_look_ = now + kLookPeriod;
    simulation_.engine().catch_up(nodes_);
    for (const auto& [position, seen] : std::exchange(seen_, {})) {
      if (!lines.empty() || simulation_.vehicle().counts_as(seen.entry.stream, stream_))
        format_.append(lines, seen.by, position, seen.entry);
      from_ = position + 1;
    }
    format_.bodies.clear();
  }
  return lines;
}

}  // namespace kestrel::sim
