#include "link/hands.hpp"

#include "link/helper.hpp"
#include "link/pinned_disk.hpp"

namespace kestrel::link {

class Hands::Hand {
 public:
  struct Errand {
    node::Software* software = nullptr;
    NodeId node = 0;
    node::Turn turn;
  };

  Hand(Hands& all, int core, const Feeder& feeder)
      : all_(all),
        feeder_(feeder),
        helper_(core, {std::bind_front(&Hand::take_turn, this), std::bind_front(&Hand::pass_time, this)}) {}

  void give(const Errand& errand) { helper_.give(errand); }

 private:
  // For the length of a sync, since a core that has halted is slow to wake.
  std::function<bool()> stay_awake() {
    syncing_ = {};
    return [this] { return feeder_.feed_diskless() || syncing_.give_way(); };
  }

  void take_turn(const Errand& errand) {
    Answer& answer = all_.answers_[errand.node];
    const WhileSyncing waiting(stay_awake());
    try {
      answer.reply = feeder_.take_turn(errand.node, *errand.software, errand.turn);
    } catch (...) {
      answer.failure = std::current_exception();
    }
    answer.number = ++answered_[errand.node];
    all_.bus_.wake();
  }

  bool pass_time(Spin& spin) {
    const WhileSyncing waiting(stay_awake());
    if (!feeder_.feed()) return spin.pause();
    spin = {};
    return true;
  }

  Hands& all_;
  Feeder feeder_;
  Spin syncing_;
  std::array<std::uint32_t, kMaxNodes> answered_{};
  Helper<Errand> helper_;  // last, so that its thread ends first
};

Hands::Hands(std::span<const Share> shares, const Feeder& feeder) {
  for (const Share& share : shares) {
    Hand* hand = hands_.emplace_back(std::make_unique<Hand>(*this, share.core, feeder)).get();
    for_each_node(share.nodes, [&](NodeId node) { hand_of_[node] = hand; });
  }
}

Hands::~Hands() = default;

void Hands::post(NodeId node, node::Software& software, const node::Turn& turn) {
  ++posted_[node];
  hand_of_[node]->give({&software, node, turn});
}

node::Reply Hands::collect(NodeId node, const std::function<bool()>& while_waiting) {
  const Answer& answer = answers_[node];
  const auto has_answered = [&] { return answer.number == posted_[node]; };
  while (!spin_until(has_answered, while_waiting)) bus_.sleep_unless(has_answered);
  if (answer.failure) std::rethrow_exception(answer.failure);
  const node::Reply& reply = answer.reply;
  fetch_early({reinterpret_cast<const std::byte*>(reply.node_state), offsetof(node::NodeState, status)});
  for (const auto bytes : {as_bytes(reply.commands), as_bytes(reply.events), as_bytes(reply.deliveries),
                           as_bytes(reply.entries)})
    fetch_early(bytes);
  return reply;
}

}  // namespace kestrel::link
