#include "disk/retention.hpp"

#include <ranges>

namespace kestrel::disk {

Position retention_limit(const RangeSet& held, const Views& views, std::uint64_t messages,
                         std::span<const std::uint64_t> per_start) {
  for (Range left : held.ranges() | std::views::reverse) {
    const auto first = views.lower_bound(left.first);
    for (auto view = views.lower_bound(left.end); view != first;) {
      const auto [position, members] = *--view;
      const std::uint64_t after = left.end - position - 1;
      if (after >= messages) break;
      messages -= after;
      left.end = position;
      // Any node may have started in a hole.
      const NodeSet admitted = members & ~(view == first ? 0 : std::prev(view)->second);
      for (std::size_t node = 0; node < per_start.size(); ++node)
        messages += contains(admitted, static_cast<NodeId>(node)) ? per_start[node] : 0;
    }
    if (left.end - left.first >= messages) return left.end - messages;
    messages -= left.end - left.first;
  }
  return 0;
}

}  // namespace kestrel::disk
