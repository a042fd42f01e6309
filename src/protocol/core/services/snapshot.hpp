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
  struct Id {
    static constexpr int kSerialBits = 9;
    std::uint16_t index = 0;
    std::uint16_t serial = 0;  // of the state, so that copies from any computer fill in for each other
    constexpr void each(auto field) { field(index, 9), field(serial, kSerialBits); }
  };

  // How many frames it takes. The last holds a hash of the others and of the plan's fingerprint.
  static std::size_t size(const Plan& plan);
  static void write(const Plan& plan, Tip tip, const Pool& pool, std::span<Word> words);
};

class SnapshotReceiver {
 public:
  SnapshotReceiver(const Plan& plan, Arena& arena);

  // Returns the tip of the snapshot that this frame completes.
  std::optional<Tip> on_frame(const Header& header, const can::Event& event);
  // That frame is no repeat of one that it has.
  [[nodiscard]] bool is_news(const Header& header, BusId bus) const;
  [[nodiscard]] bool whole(BusId bus) const { return std::ranges::count(buses_[bus].have, false) == 0; }
  // Gives the pool the counters of the snapshot just completed.
  void install(Pool& pool) const;

 private:
  // Each bus may carry another computer's.
  struct Bus {
    std::span<Word> words;
    std::span<bool> have;
    std::uint16_t serial = 0;
  };

  const Plan& plan_;
  std::array<Bus, kBusCount> buses_;
  BusId completed_ = 0;
};

}  // namespace kestrel::protocol::core
