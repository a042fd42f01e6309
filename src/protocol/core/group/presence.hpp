// Whether a computer tells its gates that it is present.
//
// If both buses are cut, the gates keep a segment with a majority. While beats pass, one that has just
// started must not draw them to a segment that cannot go on. If none do, no segment may have a majority
// without it. One that loses its vote stays, so that their choice does.
#pragma once

#include "protocol/core/bus/line.hpp"

namespace kestrel::protocol::core {

class Presence {
 public:
  Presence(const Context& context, const Line& line) : context_(context), line_(line) {}

  void start() { beat_heard_at_ = context_.now; }
  // Until it has voted. A computer's beats change their identifier only once one has passed, which it needs
  // no log to see. Once it is present it stays so, since it may hear beats only because the gates have moved
  // to its cable.
  void on_beat(Seat seat, const can::Event& event) {
    if (event.at >= beat_heard_at_ + context_.timing.stall) return;
    const auto id = static_cast<std::uint16_t>(event.frame.base_id());
    if (const auto last = std::exchange(beat_ids_[seat], id); last != 0 && last != id)
      beat_heard_at_ = event.at;
  }
  void tell_gates(bool has_voted) {
    const bool present =
        !line_.faulty() && (has_voted || context_.now >= beat_heard_at_ + context_.timing.stall);
    if (present == present_ && told_at_ >= line_.last_resumed()) return;
    context_.ports.controllers.set_present(*(present_ = present));
    told_at_ = context_.now;
  }

 private:
  const Context& context_;
  const Line& line_;
  std::optional<bool> present_;  // as the gates have been told
  Nanos told_at_ = kLongAgo;
  Nanos beat_heard_at_{};  // or else it started
  std::array<std::uint16_t, kMaxComputers> beat_ids_{};
};

}  // namespace kestrel::protocol::core
