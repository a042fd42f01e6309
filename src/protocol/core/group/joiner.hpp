// How a node without a log gets one: a snapshot of a computer's machine as it was at an *anchor* frame, and
// the frames that have passed since. Whether that is the majority's log, the next vouches tell.
#pragma once

#include "protocol/core/bus/parcel.hpp"

namespace kestrel::protocol::core {

class Joiner {
 public:
  struct Passed {
    can::Frame frame;
    Nanos at{};
  };

  Joiner(Context& context, Transmitter& transmitter, Arena& arena)
      : context_(context),
        transmitter_(transmitter),
        reader_(context.plan, context.plan.snapshot_bytes, arena),
        passed_(arena, 256 + context.plan.snapshot_bytes) {}

  // Returns a snapshot once it is whole.
  std::optional<ByteSpan> on_frame(IdUse use, const can::Event& event);
  void reset();
  // Returns when to call again.
  Nanos poll();

  [[nodiscard]] std::span<const Passed> since_anchor() const { return {passed_.begin(), passed_.end()}; }
  [[nodiscard]] bool collecting() const {
    return reader_.open() && context_.now < heard_at_ + context_.timing.patience;
  }

 private:
  void on_anchor(Seat seat, const can::Event& event);

  Context& context_;
  Transmitter& transmitter_;
  ParcelReader reader_;
  List<Passed> passed_;
  Seat server_ = kNoSeat;
  Nanos heard_at_{};  // from that server
  Nanos plead_at_ = kLongAgo;
  Nanos last_vouch_ = kLongAgo;
  bool fresh_ = true;
  bool wrong_plan_ = false;
};

}  // namespace kestrel::protocol::core
