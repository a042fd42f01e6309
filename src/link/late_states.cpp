#include "link/late_states.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "link/acceptor.hpp"
#include "link/node_process.hpp"
#include "node/stray_failure.hpp"

namespace kestrel::link {
namespace {

struct Letter {
  Attachment attachment;
  std::string node;
  std::vector<LateState> states;
};

// Never freed, since it is read at exit.
Letter& letter() {
  static auto* const kLetter = new Letter;
  return *kLetter;
}

}  // namespace

void address_late_states(const Attachment& attachment, const std::string& node) {
  letter().attachment = attachment;
  letter().node = node;
}

void note_late_state(std::string_view name, node::Position position, std::span<const std::byte> state) {
  letter().states.emplace_back(name.substr(0, sizeof node::Claim::text), position,
                               node::digest_of_state(state));
}

void send_late_states() try {
  // In JSON, a byte of a name can take six.
  constexpr std::size_t kMostInAHello = kLongestHello / (8 * sizeof node::Claim::text);
  const Attachment& attachment = letter().attachment;
  if (attachment.bus.empty()) return;  // a flatsat compares no states
  const std::vector<LateState> states = std::exchange(letter().states, {});
  for (std::span rest = states; !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kMostInAHello));
    rest = rest.subspan(some.size());
    greet_bus(attachment.bus, {.role = Role::states,
                               .token = attachment.token,
                               .names = {letter().node},
                               .states = {some.begin(), some.end()}});
  }
} catch (const std::exception& error) {
  node::note_stray_failure(std::string("its last states were not compared: ") + error.what());
}

}  // namespace kestrel::link
