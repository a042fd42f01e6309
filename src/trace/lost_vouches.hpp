// Notices when a capture may have lost a vouch. That leaves no gap, since a vouch is not in the log. But the
// listener then confirms later than the members did, and may flag what they had on time.
//
// Any silence that is long enough may hide one. Computers that pause look just the same, so a capture that is
// presumed whole is doubted only if the nodes show that they have gone on.
#pragma once

#include "deploy/deployment.hpp"
#include "protocol/core/tap.hpp"
#include "trace/capture.hpp"

namespace kestrel::trace {

class LostVouches {
 public:
  LostVouches(const protocol::core::Tap& tap, const vehicle::Vehicle& vehicle)
      : tap_(tap),
        computers_(vehicle.computers()),
        mailboxes_(vehicle.hardware.tx_mailboxes),
        bit_(vehicle.bit_time()),
        framing_(vehicle.framing) {}

  // Before the listener has the frame.
  void on_frame(Nanos at, const Captured& seen, const deploy::FrameLabel& label);
  void stop_presuming() { presumed_whole_ = false; }
  // Whether the members may have had that position sooner.
  [[nodiscard]] bool may_have_delayed(protocol::Position position) const { return position < delayed_end_; }

 private:
  // Since the listener last confirmed anything.
  struct Round {
    protocol::core::Length after = 0;
    std::array<int, kMaxNodes> sent{};  // since it was urgent, of frames that a vouch outranks
    NodeSet at_work = 0;                // have sent more of those than a paused node's controller holds
    bool room = false;                  // for a vouch, next to another
    bool urgent = false;                // for every computer, whereas one may beat before the others
    bool troubled = false;              // by an error, or some computer lacks a majority or a log
  };

  bool shows_a_loss(const can::Frame& frame, const deploy::FrameLabel& label);

  const protocol::core::Tap& tap_;
  NodeSet computers_;
  int mailboxes_;
  Nanos bit_;
  can::Framing framing_;
  Nanos last_at_{};
  Round round_;
  protocol::Position delayed_end_ = 0;
  bool after_vouch_ = false;
  bool after_error_ = false;
  bool presumed_whole_ = true;
  bool clock_waits_ = false;  // for its bound, which the lost vouch may have given it
};

}  // namespace kestrel::trace
