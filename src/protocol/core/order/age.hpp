// Whether a message's stamp can be believed, or may be so old that it has come round.
//
// Each function takes `moved_at`, when the log last moved, and `at`, the time of the frame or the snapshot.
#pragma once

#include "protocol/core/order/machine.hpp"
#include "protocol/core/order/repeaters.hpp"

namespace kestrel::protocol::core {

class Age : Planned {
 public:
  Age(const Plan& plan, Arena& arena) : Planned(plan), repeaters_(plan, arena) {}

  void on_new_log(Nanos at) {
    repeaters_.keep_only(0);
    standstills_.on_new_log(at);
  }
  void on_progress(Nanos moved_at, Nanos last_error, Nanos at) {
    standstills_.on_progress(plan_, moved_at, last_error, at);
  }
  void on_beat(NodeSet view) { repeaters_.keep_only(view); }
  // The machine has not taken that data or life-sign. A sound member sends many such in a carry. Its frames
  // may overtake each other, and it is often too late to take a life-sign back once it has been heard.
  [[gnu::noinline]] void on_void(const Machine& machine, Decoded what, const can::Frame& frame,
                                 Nanos moved_at, Nanos at) {
    NodeId node = what.owner;
    if (what.stream != kNoStream) {
      const StreamPlan& stream = plan_.streams[what.stream];
      node = stream.sender;
      for (int ahead = 1; ahead < kMostOffers; ++ahead) {
        Part part{.count = static_cast<std::uint8_t>((machine.next(what.stream).count + ahead) % kCounts)};
        if (read_part(stream, frame, part)) return;
      }
    } else if (what.is(Format::life_sign) ? contains(machine.roster().heard(), node)
                                          : !what.is(Format::warning)) {
      return;
    }
    if (machine.takes_data()) repeaters_.on_void(plan_, standstills_, node, moved_at, at);
  }

  bool may_have_wrapped(const StreamPlan& stream, Nanos moved_at, Nanos at) {
    return standstills_.may_have_wrapped(plan_, stream, moved_at, at) ||
           repeaters_.may_have_wrapped(plan_, standstills_, stream, moved_at, at);
  }
  [[nodiscard]] bool babbles(NodeId node, Nanos at) const { return repeaters_.babbles(plan_, node, at); }
  // Every node then doubts old stamps anyway, so their senders need not warn.
  [[nodiscard]] bool follows_standstill(Nanos moved_at, Nanos at) const {
    return standstills_.is_recent(plan_, moved_at, at);
  }

  void save(BitWriter& out, Nanos moved_at, Nanos at) {
    standstills_.save(plan_, out, moved_at, at);
    repeaters_.save(plan_, standstills_, out, moved_at, at);
  }
  void load(BitReader& in, Nanos at) {
    standstills_.load(in, at);
    repeaters_.load(plan_, in, at);
  }

 private:
  Standstills standstills_;
  Repeaters repeaters_;
};

}  // namespace kestrel::protocol::core
