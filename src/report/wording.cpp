#include "report/wording.hpp"

#include <fmt/format.h>

namespace kestrel::report {

std::string spaced(std::string_view name) {
  std::string text(name);
  std::ranges::replace(text, '_', ' ');
  return text;
}

std::string span_text(Nanos span) {
  return fmt::format("{:.{}f} ms", Seconds(span).count() * 1e3,
                     span < std::chrono::milliseconds(100) ? 2 : 0);
}

std::string instant_text(Nanos at) { return fmt::format("{:.6f} s", Seconds(at).count()); }

std::string fault_text(const vehicle::Vehicle& vehicle, const record::Fault& fault) {
  std::string text = spaced(name_of(fault.kind));
  if (fault.kind == vehicle::FaultKind::repair) text += " of " + spaced(name_of(fault.ends));
  if (fault.node != kNoNode) text += ", " + vehicle.nodes[fault.node].name;
  if (fault.is_on_cross_link()) return text + ", cross-link";
  if (fault.buses != 0) text += fault.buses == 1 ? ", bus a" : fault.buses == 2 ? ", bus b" : ", both buses";
  return text;
}

std::string fault_text(const vehicle::Vehicle& vehicle, const record::SegmentLine& line) {
  const vehicle::Segment& segment = vehicle.segments[line.segment];
  std::string text = fault_text(vehicle, record::Fault{.kind = line.fault.kind, .ends = line.fault.ends});
  if (line.fault.node != kNoNode)
    text += fmt::format(", {}", vehicle.name_of({line.segment, line.fault.node}));
  return text + ", on the segment " + segment.name;
}

std::string view_text(const vehicle::Vehicle& vehicle, NodeSet members) {
  constexpr std::size_t kMostNamed = 6;
  std::vector<std::string_view> absent;
  for_each_node(vehicle.all_nodes() & ~vehicle.retired_nodes() & ~members,
                [&](NodeId node) { absent.push_back(vehicle.nodes[node].name); });
  if (absent.empty()) return fmt::format("view of all {} nodes", std::popcount(members));
  return fmt::format(
      "view of {} nodes, without {}{}", std::popcount(members),
      fmt::join(std::span(absent).first(std::min(absent.size(), kMostNamed)), ", "),
      absent.size() > kMostNamed ? fmt::format(" and {} more", absent.size() - kMostNamed) : "");
}

}  // namespace kestrel::report
