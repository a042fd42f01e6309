// Follows the FD frames that the gates show their controller, so that both change rate together.
#pragma once

#include <algorithm>
#include <utility>

#include "can/fd_parser.hpp"
#include "wire/run.hpp"

namespace kestrel::wire {

class DataPhase {
 public:
  // At each fast bit before a bit time's last tick, and then at that tick.
  void tick(bool dominant) {
    run_.tick(dominant);
    parser_.push(!dominant);
    rounding_ = !fast();
  }
  void clock(bool dominant) {
    const bool starts = dominant && settled();
    if (starts) parser_ = can::FdParser::started();
    age_ = starts ? 1 : std::min(age_ + 1, kClassicAckBits);
    if (!std::exchange(rounding_, false)) parser_.push(!dominant);
    run_.clock(dominant);
  }

  // This tick is a bit of the frame.
  [[nodiscard]] bool fast() const { return parser_.fast(); }
  // The data phase has ended within this bit time, so the rest of that is no bit.
  [[nodiscard]] bool rounding() const { return rounding_; }
  [[nodiscard]] bool parses() const { return parser_.running(); }
  [[nodiscard]] bool after_ack() const { return parser_.field() == can::FdParser::Field::ack_delimiter; }
  // It has been acknowledged sooner than any classic frame can be.
  [[nodiscard]] bool ends_early() const { return after_ack() && age_ < kClassicAckBits; }
  [[nodiscard]] bool settled() const { return run_.is(false, kRestBits); }
  bool operator==(const DataPhase&) const = default;

 private:
  static constexpr int kClassicAckBits = can::kBaseHeaderBits + can::kCrcBits + 2;

  can::FdParser parser_;
  int age_ = 0;  // bit times since the start of frame, up to that
  Run<kRestBits> run_{kRestBits};
  bool rounding_ = false;
};

// Finds the media whose level has changed within one bit time.
class StrayEdges {
 public:
  void tick(BusSet dominant) {
    dominant_ |= dominant;
    recessive_ |= kBothBuses ^ dominant;
  }
  BusSet clock(BusSet dominant) {
    return (dominant & std::exchange(recessive_, 0)) | (~dominant & std::exchange(dominant_, 0));
  }
  bool operator==(const StrayEdges&) const = default;

 private:
  BusSet dominant_ = 0;
  BusSet recessive_ = 0;
};

}  // namespace kestrel::wire
