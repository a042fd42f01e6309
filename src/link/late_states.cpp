#include "link/late_states.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "link/acceptor.hpp"
#include "link/node_process.hpp"
#include "node/stray_failure.hpp"

namespace kestrel::link {
namespace {

// Never freed, since it is read at exit.
std::vector<LateState>& late_states() {
  static auto* const kStates = new std::vector<LateState>;
  return *kStates;
}

}  // namespace

void note_late_state(std::string_view name, node::Position position, std::span<const std::byte> state) {
  late_states().emplace_back(name.substr(0, sizeof node::Claim::text), position,
                             node::digest_of_state(state));
}

void send_late_states() try {
  // In JSON, a byte of a name can take six.
  constexpr std::size_t kMostInAHello = kLongestHello / (8 * sizeof node::Claim::text);
  const Attachment attachment = Attachment::from_environment();
  if (attachment.bus.empty()) return;  // a flatsat compares no states
  const std::vector<LateState> states = std::exchange(late_states(), {});
  for (std::span rest = states; !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kMostInAHello));
    rest = rest.subspan(some.size());
    greet_bus(attachment.bus, {.role = Role::states,
                               .token = attachment.token,
                               .names = {Attachment::node_in_environment()},
                               .states = {some.begin(), some.end()}});
  }
} catch (const std::exception& error) {
  node::note_stray_failure(std::string("its last states were not compared: ") + error.what());
}

}  // namespace kestrel::link
