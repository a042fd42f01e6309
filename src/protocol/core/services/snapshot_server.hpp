// Sends a snapshot to whoever asks. The leader goes first, and each other computer only if no one has by its
// turn.
#pragma once

#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/policy/transmitter.hpp"
#include "protocol/core/services/snapshot.hpp"

namespace kestrel::protocol::core {

class SnapshotServer {
 public:
  SnapshotServer(Context& context, const Tip& tip, const Pool& pool, Transmitter& transmitter, Arena& arena)
      : context_(context),
        tip_(tip),
        pool_(pool),
        transmitter_(transmitter),
        words_(arena.take<Word>(Snapshot::size(context.plan))) {}

  // `turn`: how long each computer before it gets to begin. `stale`: it has seen no round for a long time.
  void on_ask(const Ask& ask, BusId bus, Nanos turn, bool stale);
  void on_frame(const Header& header, const can::Event& event);
  void on_install(const Snapshot& snapshot) { backings_ = snapshot.backings; }
  // It has founded an era, and tells everyone until the first round.
  void announce();
  void on_timer();

 private:
  // Those who ask meanwhile can use that one, unless it gets no further.
  [[nodiscard]] bool under_way() const { return context_.now < busy_until_; }

  Context& context_;
  const Tip& tip_;
  const Pool& pool_;
  Transmitter& transmitter_;
  std::span<Word> words_;
  std::array<Nonce, kMaxSeats> backings_{};  // a backer that missed the founder gets its vote from these
  Nanos announce_until_ = kLongAgo;
  Nanos busy_until_ = kLongAgo;
  BusSet asked_on_ = 0;
};

}  // namespace kestrel::protocol::core
