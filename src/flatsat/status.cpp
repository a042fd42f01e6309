#include "flatsat/status.hpp"

#include "flatsat/folder.hpp"
#include "os/retry.hpp"
#include "socketcan/socket.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::flatsat {

Status status_of(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle) {
  using namespace std::chrono_literals;
  constexpr Nanos kPatience = 10 * NodeState::kPublishEvery;
  // What a node said before this may be from before a disk was pulled, or from its last life.
  const Nanos asked_at = socketcan::steady_now();
  Status status{.view = vehicle.all_nodes()};
  NodeSet here = 0;
  NodeSet running = 0;
  NodeSet members = 0;
  for_each_node(vehicle.all_nodes(), [&](NodeId node) {
    const NodeFolder own(folder, vehicle.nodes[node].name);
    os::retry(2ms, 1s, [&] {
      return own.state().published_at > asked_at || !own.process() ||
             socketcan::steady_now() > asked_at + kPatience;
    });
    const NodeState state = own.state();
    if (state.life == 0 || state.boot != this_boot()) return;
    here |= only(node);
    if (!own.process()) return;
    running |= only(node);
    if (!contains(state.view, node) || state.published_at <= asked_at) return;
    members |= only(node);
    status.view &= state.view;
    status.shortfall = {std::max(status.shortfall.short_of_copies, state.shortfall.short_of_copies),
                        std::max(status.shortfall.to_refill, state.shortfall.to_refill)};
  });
  if (running == 0) throw vehicle::InputError(folder.string() + ": no node is running in that folder");
  // The others may not yet know that one has gone.
  status.view &= members == 0 ? 0 : members | ~here;
  NodeSet computers = 0;
  for_each_node(vehicle.computers(),
                [&](NodeId node) { computers |= vehicle.nodes[node].retired ? 0 : only(node); });
  if ((computers & members) == 0 || (computers & ~status.view) != 0)
    status.shortfall = at_least_one(status.shortfall);
  return status;
}

}  // namespace kestrel::flatsat
