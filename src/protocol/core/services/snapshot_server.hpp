// Sends a snapshot to whoever asks. The leader goes first, and each other computer only if no one has by its
// turn. Before an era's first round, its founding frames take the place of one.
//
// Members' deadlines must not pay for it. So one goes at a time, and it makes way for rounds and elections.
// It also makes way for prompt data, until that has starved it.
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

  // `stalled`: it has not followed a round lately. `pressing`: one more failure would leave no majority
  // without the asker.
  void on_ask(const Ask& ask, BusId bus, bool stalled, bool pressing = false);
  // `whole`: it completes a snapshot.
  void on_frame(const Header& header, const can::Event& event, bool whole, bool stalled);
  void on_founding(const Founding& founding);
  // Its state is no longer one to give out, so what is still to go of it stays too.
  void forget_asks();
  // It has founded an era, and tells everyone until the first round.
  void announce(const Foundings& foundings);
  void on_timer(bool stalled);

 private:
  // The snapshot that is in `words_`.
  struct Sending {
    RoundNo round = 0;
    std::uint16_t serial = 0;
    Kind kind = Kind::unused;
    BusSet buses = 0;
  };

  [[nodiscard]] std::uint16_t serial() const {
    return static_cast<std::uint16_t>(low_bits(tip_.digest, Snapshot::Id::kSerialBits));
  }
  [[nodiscard]] bool under_way() const;
  [[nodiscard]] Nanos length() const { return std::ssize(words_) * context_.timing.frame; }
  [[nodiscard]] Nanos patience() const { return context_.timing.exclusion / 3 + length(); }
  [[nodiscard]] bool starved() const { return context_.now - owed_since_ >= patience(); }
  [[nodiscard]] Terms terms(BusSet buses) const {
    return {.expires = context_.now + patience() + length(), .buses = buses};
  }

  void press_on();
  void send_foundings(BusSet buses);
  void send_part(std::uint16_t index);

  Context& context_;
  const Tip& tip_;
  const Pool& pool_;
  Transmitter& transmitter_;
  std::span<Word> words_;
  Sending sending_;
  Foundings foundings_{};  // a backer that missed the founder gets its vote from these
  SeatSet asked_for_ = 0;  // of those
  Nanos announce_until_ = kLongAgo;
  Nanos busy_until_ = kLongAgo;
  Nanos last_asked_ = kLongAgo;
  Nanos owed_since_ = kNever;  // nodes have kept asking, with no pressing snapshot between
  BusSet asked_on_ = 0;
};

}  // namespace kestrel::protocol::core
