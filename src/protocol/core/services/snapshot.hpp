// The agreed state after one round, in a few frames, for a node that cannot get there round by round.
// It holds no payloads, so its size depends only on the number of streams.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/codec/group_frames.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/order/pool.hpp"

namespace kestrel::protocol::core {

struct Snapshot {
  Tip tip;
  std::array<Nonce, kMaxSeats> backings{};  // before an era's first round: those that its founder counted

  struct Id {
    std::uint16_t index = 0;
    std::uint16_t serial = 0;  // of the state, so that copies from any computer fill in for each other
    constexpr void each(auto field) { field(index, 9), field(serial, 9); }
  };

  // How many frames it takes. The last holds a hash of the others and of the plan's fingerprint.
  static std::size_t size(const Plan& plan);
  void write(const Plan& plan, const Pool& pool, std::span<Word> words) const;
};

class SnapshotReceiver {
 public:
  SnapshotReceiver(const Plan& plan, Arena& arena);

  // Returns the snapshot that this frame completes.
  std::optional<Snapshot> on_frame(const Header& header, const can::Event& event);
  // Gives the pool the counters of the snapshot just returned.
  void install(BusId bus, Pool& pool) const;

 private:
  // Each bus may carry another computer's.
  struct Bus {
    std::span<Word> words;
    std::span<bool> have;
    std::uint16_t serial = 0;
  };

  const Plan& plan_;
  std::array<Bus, kBusCount> buses_;
};

}  // namespace kestrel::protocol::core
