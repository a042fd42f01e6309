#include "deploy/data_invariants.hpp"

namespace kestrel::deploy {
namespace {

std::uint64_t whole_print(can::FrameView frame) {
  std::uint64_t print = protocol::core::hash(0, frame.head().arbitration_key(), frame.dlc);
  for (int byte = 0; byte < std::max(frame.size(), 1); byte += 8) {
    const ByteSpan rest = frame.payload().subspan(byte);
    print = protocol::core::mix(print, std::bit_cast<std::uint64_t>(can::first_eight(rest)));
  }
  return print;
}

}  // namespace

const char* DataInvariants::check_frame(NodeId node, const can::Event& event,
                                        const protocol::core::Chain& chain, bool taken, bool alone) {
  using enum can::EventKind;
  if (event.kind != received && event.kind != sent && event.kind != send_failed) return nullptr;
  Node& own = nodes_[node];
  const Print print = whole_print(event.view());
  const bool is_data = taken || decode(plan_, event.frame).kind == protocol::core::Kind::data;
  if (is_data && (taken || !own.known.has(print))) own.known.add(print);
  if (taken) own.taken[chain.length() % kRoom] = {chain.digest(chain.length()), print};
  // The only computer takes a frame of its own for sent when nobody is there to acknowledge it.
  if (event.kind == send_failed) {
    const bool is_new = std::exchange(own.failed, print) != print;
    if (alone && (taken || (!is_data && is_new))) own.sent.add(0);
  }
  if (event.kind != sent) return nullptr;
  if (taken && own.sent.has(print)) return "a repeat of any of a node's last 32 frames is void";
  own.sent.add(taken ? print : 0);
  return nullptr;
}

const char* DataInvariants::check_carry(NodeId node, const protocol::core::Chain& chain,
                                        protocol::core::Length cleared) const {
  for (auto length = cleared + 1; length < chain.length(); ++length) {
    const Taken& taken = nodes_[node].taken[length % kRoom];
    if (taken.digest != chain.digest(length)) continue;
    const auto knows = [&](NodeId one) { return nodes_[one].known.has(taken.print); };
    if (!knows(chain.sender_at(length)) && std::ranges::count_if(plan_.computers, knows) < plan_.majority())
      return "a message is carried only if its sender has sent it, or a majority has read it alike";
  }
  return nullptr;
}

}  // namespace kestrel::deploy
