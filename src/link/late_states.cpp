#include "link/late_states.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "link/acceptor.hpp"
#include "link/node_process.hpp"
#include "node/stray_failure.hpp"

namespace kestrel::link {
namespace {

struct Parcel {
  std::function<void(Hello)> post;
  std::vector<LateState> states;
};

// Never freed, since it is read at exit.
Parcel& parcel() {
  static auto* const kParcel = new Parcel;
  return *kParcel;
}

}  // namespace

void address_late_states(const Attachment& attachment, const std::string& node) {
  divert_late_states([attachment, node](Hello hello) {
    hello.token = attachment.token;
    hello.names = {node};
    greet_bus(attachment.bus, hello);
  });
}

void divert_late_states(std::function<void(Hello)> post) { parcel().post = std::move(post); }

std::vector<node::Claim> claims_of(std::span<const LateState> states, const Asked& last) {
  std::vector<node::Claim> claims;
  for (const auto& [name, position, digest] : states) {
    node::Claim& claim =
        claims.emplace_back(node::Claim{.at = std::max(last.turn.until - last.turn.zero, Nanos{0}),
                                        .position = position,
                                        .digest = digest,
                                        .life = last.life,
                                        .node = last.node,
                                        .kind = node::Claim::Kind::state});
    name.copy(claim.text.data(), claim.text.size());
  }
  return claims;
}

void note_late_state(std::string_view name, node::Position position, std::span<const std::byte> state) {
  parcel().states.emplace_back(name.substr(0, sizeof node::Claim::text), position,
                               node::digest_of_state(state));
}

void send_late_states() try {
  // In JSON, a byte of a name can take six.
  constexpr std::size_t kMostInAHello = kLongestHello / (8 * sizeof node::Claim::text);
  if (!parcel().post) return;  // a flatsat compares no states
  const std::vector<LateState> states = std::exchange(parcel().states, {});
  for (std::span rest = states; !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kMostInAHello));
    rest = rest.subspan(some.size());
    parcel().post({.role = Role::states, .states = {some.begin(), some.end()}});
  }
} catch (const std::exception& error) {
  node::note_stray_failure(std::string("its last states were not compared: ") + error.what());
}

}  // namespace kestrel::link
