#include "sim/health.hpp"

#include <fmt/format.h>

namespace kestrel::sim {

std::string_view name_of(BusState state) {
  constexpr std::array kNames{"down", "split", "jammed", "silent", "disturbed", "working", "absent"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::vector<std::string> Health::troubles(Nanos last_accept) const {
  std::vector<std::string> found;
  if (!has_group) found.emplace_back("NO GROUP");
  if (!has_group || !accepts)
    found.push_back(fmt::format("nothing accepted since {:.3f} s", Seconds(last_accept).count()));
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (buses[bus] < BusState::working)
      found.push_back(fmt::format("bus {:c} {}", 'a' + bus, name_of(buses[bus])));
  }
  if (cross_link < BusState::working) found.push_back(fmt::format("cross-link {}", name_of(cross_link)));
  if (has_group && nodes_out != 0)
    found.push_back(fmt::format("{} node{} out", nodes_out, nodes_out > 1 ? "s" : ""));
  if (failing_disks != 0)
    found.push_back(fmt::format("{} disk{} failing", failing_disks, failing_disks > 1 ? "s" : ""));
  if (faulty_segments != 0)
    found.push_back(fmt::format("{} segment{} faulty", faulty_segments, faulty_segments > 1 ? "s" : ""));
  if (has_group && !log_is_whole) found.emplace_back("log not known to be on every disk");
  if (stopped) found.emplace_back(kStoppedByHand);
  return found;
}

}  // namespace kestrel::sim
