// Mailboxes in software, for an adapter that sends what it is given in turn and can take nothing back.
//
// The adapter gets only the most urgent frame, and the next once that has been echoed. To the stack this is
// an attempt that has begun: it cannot be aborted, but no later frame of the node's can overtake it.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "can/controller.hpp"

namespace kestrel::can {

class OneAtATime : public Controllers {
 public:
  // Of `adapter` it needs only `load`, which adds a frame to the end of its queue, and `activity`.
  explicit OneAtATime(Controllers& adapter) : adapter_(adapter) {}

  void load(BusId /*bus*/, int mailbox, const Frame& frame) final { boxes_[mailbox] = frame; }
  void abort(BusId /*bus*/, int mailbox) final { boxes_[mailbox].reset(); }
  [[nodiscard]] Activity activity(BusId bus) const final { return adapter_.activity(bus); }

  // For every event, before the stack has it.
  void hear(const Event& event) {
    if (event.kind == EventKind::sent) {
      if (handed_ == event.frame) handed_.reset();
      std::ranges::replace(boxes_, std::optional(event.frame), std::nullopt);
    } else if (event.kind == EventKind::overrun || event.kind == EventKind::flushed ||
               (event.kind == EventKind::state && event.state == ErrorState::bus_off)) {
      // The frame or its echo may be lost. If not, it goes twice, as it may after any error.
      handed_.reset();
    }
  }

  // Once the stack has given all its commands. Frames wait unless their base identifiers are below `limit`.
  void hand_over(std::uint32_t limit) {
    if (const auto best = most_urgent(); best && best->base_id() < limit) offer(*best);
  }
  // It goes only if the adapter is empty.
  void offer(const Frame& frame) {
    if (!handed_) adapter_.load(0, 0, handed_.emplace(frame));
  }

  [[nodiscard]] bool is_empty() const { return !handed_; }
  [[nodiscard]] std::optional<Frame> most_urgent() const {
    return std::ranges::min(boxes_, {}, [](const std::optional<Frame>& box) {
      return box ? std::uint64_t{box->arbitration_key()} : UINT64_MAX;
    });
  }

 protected:
  ~OneAtATime() = default;

 private:
  Controllers& adapter_;
  std::array<std::optional<Frame>, kMaxMailboxes> boxes_{};  // each keeps its frame until the echo
  std::optional<Frame> handed_;
};

}  // namespace kestrel::can
