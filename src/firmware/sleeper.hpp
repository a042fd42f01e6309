// Keeps a core stack to its protocol::Sleep on a board, where every event is fed as it comes.
#pragma once

#include "protocol/core/codec/decode.hpp"

namespace kestrel::firmware {

class Sleeper {
 public:
  // `line` is null unless the node is a computer.
  constexpr Sleeper(const protocol::core::Plan& plan, const can::Controllers* line)
      : plan_(plan), line_(line) {}

  // With what Stack::act has returned.
  void begin(const protocol::Sleep& sleep) { sleep_ = sleep; }

  void on_event(Nanos now, const can::Event& event) {
    const bool error = event.kind == can::EventKind::error;
    sleep_.hear(now, event.kind,
                error                                    ? protocol::kErrorTopic
                : event.kind == can::EventKind::mustered ? protocol::kMusterTopic
                                                         : static_cast<int>(topic_of(plan_, event.frame)));
    if (event.kind <= can::EventKind::sent) last_frame_ = now;
  }
  void on_synced(Nanos now) {
    if (awaits(protocol::kSyncTopic)) sleep_.wake.at = now;
  }
  void on_timer(Nanos now) {
    if (now < lull_at()) return;
    last_frame_ = kNever;
    if (!line_->activity(0).busy) sleep_.hear(now, can::EventKind::received, protocol::kLullTopic);
  }

  // It is time for Stack::act.
  [[nodiscard]] bool ended(Nanos now) const { return now >= sleep_.ends(); }
  // One that has ended already is waiting for the next event.
  [[nodiscard]] Nanos next_timer(Nanos now) const {
    return ended(now) ? kNever : std::min(sleep_.ends(), lull_at());
  }

 private:
  [[nodiscard]] bool awaits(int topic) const { return (sleep_.topics() >> topic & 1) != 0; }
  [[nodiscard]] Nanos lull_at() const {
    if (line_ == nullptr || !awaits(protocol::kLullTopic)) return kNever;
    return last_frame_ + plan_.timing.reaction + (protocol::kLullBits - 1) * plan_.timing.bit;
  }

  const protocol::core::Plan& plan_;
  const can::Controllers* line_;
  protocol::Sleep sleep_;
  Nanos last_frame_ = kNever;
};

}  // namespace kestrel::firmware
