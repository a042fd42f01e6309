// The one mailbox that a gateway uses of its segment's controller. Freestanding.
#pragma once

#include <optional>

#include "node/application.hpp"

namespace kestrel::node {

// A gateway's ordinary CAN controllers, one for each of its segments. One mailbox of each is used. What they
// receive and send is told to Application::on_segment.
class SegmentControllers {
 public:
  // The controller tries until the frame is sent, also after bus-off.
  virtual void load_segment(SegmentId segment, const can::Frame& frame) = 0;
  // An attempt already on the wire runs to its end, and is not retried.
  virtual void abort_segment(SegmentId segment) = 0;

 protected:
  ~SegmentControllers() = default;
};

class SegmentMailbox {
 public:
  // How a command has left the mailbox.
  struct Outcome {
    enum class Kind : std::uint8_t { sent, withdrawn, unknown };
    Position position = 0;
    Kind kind = Kind::withdrawn;
  };

  SegmentMailbox(const vehicle::Vehicle& vehicle, SegmentId id, SegmentControllers& controllers)
      : hardware_(vehicle.hardware),
        controllers_(controllers),
        bit_(vehicle.segments[id].bit_time()),
        id_(id) {}

  [[nodiscard]] bool is_empty() const { return step_ == Step::empty; }
  [[nodiscard]] bool is_trying() const { return step_ == Step::trying; }
  [[nodiscard]] Position position() const { return outcome_.position; }
  // The longest that an attempt and its error frame take.
  [[nodiscard]] Nanos attempt_time() const { return (can::worst_bits(8, true) + kErrorFrameBits) * bit_; }
  // For how long it has tried in vain since it last sent a frame, not counting frames that outranked its own.
  [[nodiscard]] Nanos failing_for(Nanos now) const {
    return failed_for_ + (is_trying() ? now - at_ : Nanos{0});
  }
  void forget_failures() { failed_for_ = {}; }
  // When to call poll().
  [[nodiscard]] Nanos due() const { return is_empty() || is_trying() ? kNever : at_; }

  void load(const can::Frame& frame, Position position, Nanos now) {
    controllers_.load_segment(id_, frame_ = frame);
    // Linux cannot take a frame back.
    outcome_ = {position, hardware_.is_stock() ? Outcome::Kind::unknown : Outcome::Kind::withdrawn};
    step_ = Step::trying;
    at_ = now;
  }
  void withdraw(Nanos now) {
    if (!is_trying()) return;
    controllers_.abort_segment(id_);
    failed_for_ = failing_for(now);
    step_ = Step::aborting;
    at_ = now + attempt_time() + 2 * hardware_.reaction;
  }

  std::optional<Outcome> on_event(const can::Event& event, Nanos now) {
    using enum can::EventKind;
    if (is_empty()) return std::nullopt;
    if (event.kind == sent && event.frame == frame_) {
      step_ = Step::empty;
      failed_for_ = {};
      return Outcome{outcome_.position, Outcome::Kind::sent};
    }
    if (event.kind == received && event.frame.arbitration_key() < frame_.arbitration_key()) {
      const Nanos length = can::worst_bits(static_cast<int>(event.frame.size()), event.frame.extended) * bit_;
      failed_for_ -= std::min(length, failing_for(now));
    }
    // Devices may have kept that attempt, even one that seemed unacknowledged since the link had just failed.
    // Or the news of its success may have been lost.
    if (event.kind == send_failed || event.kind == overrun) outcome_.kind = Outcome::Kind::unknown;
    return std::nullopt;
  }
  // The node may have stalled, so it gives the controller's events a turn before it believes in an abort.
  std::optional<Outcome> poll(Nanos now) {
    if (now < due()) return std::nullopt;
    at_ = now + 2 * hardware_.reaction;
    step_ = step_ == Step::aborting ? Step::listening : Step::empty;
    return is_empty() ? std::optional(outcome_) : std::nullopt;
  }

 private:
  static constexpr int kErrorFrameBits = 31;
  enum class Step : std::uint8_t { empty, trying, aborting, listening };

  const vehicle::Hardware& hardware_;
  SegmentControllers& controllers_;
  Nanos bit_;
  can::Frame frame_{};
  Outcome outcome_;  // unless it is sent
  Nanos at_{};       // when it began to try, or when the step ends
  Nanos failed_for_{};
  Step step_ = Step::empty;
  SegmentId id_;
};

}  // namespace kestrel::node
