// Keeps what a computer has voted for, in case it skips that round and the disks that logged it are lost.
//
// A vote may have lost, so its entries go to the disk only once some computer vouches for the digest that
// they lead to. The voters of the next round were a majority, and each either logged this one or skipped to
// that very digest. So f losses leave a voter of each round.
#pragma once

#include "protocol/core/log/messages.hpp"
#include "protocol/core/order/learner.hpp"

namespace kestrel::protocol::core {

class Escrow {
 public:
  Escrow(Context& context, Arena& arena);

  // For the learner's proposal, which is verified.
  void on_vote(const Learner& learner, const Pool& pool);
  // The open round has been logged.
  void on_ordered() { votes_.front().count = 0; }
  // It has come to this tip without the entries.
  void on_skipped(const Tip& tip);
  // Logs whatever the inventory vouches for. Returns whether this computer can vouch for a vote in it.
  bool on_inventory(const Inventory& inventory);

  [[nodiscard]] bool holds() const;
  // What its next inventory is to say.
  Inventory::Digests take_digests();

 private:
  static constexpr std::size_t kLandings = 8;

  struct Vote {
    std::span<Entry> entries;
    std::span<std::uint8_t> bytes;  // of the long messages
    std::size_t count = 0;
    Position first = 0;
    Digest leads_to = 0;
  };
  // Where a run of skips has ended.
  struct Landing {
    Digest digest = 0;
    bool asked = false;
  };

  [[nodiscard]] bool is_unlogged(const Vote& vote) const;
  void release(Digest agreed);

  Context& context_;
  std::array<Vote, Inventory::kMostDigests + 1> votes_;  // the open round's, and then the latest first
  std::array<Landing, kLandings> landings_{};            // the latest first
  bool voted_ = false;                                   // since the last of them
};

}  // namespace kestrel::protocol::core
