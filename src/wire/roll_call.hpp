// One medium's line, as the gates watch it: whether it is stuck, and the roll call that follows if it was.
//
// When both media are cut, a node must know on which of them it reaches a majority of the computers. So it
// holds both dominant for longer than any flags, which is a *break*. All that hear a break on a medium are in
// step from its end, and answer there in one-bit slots. Until the last slot the medium carries nothing else.
//
//   2 guards, 2 for the caller, one for each computer, 3 for "sole", 1 for "chosen", 2 guards
//
// Guards are recessive, so they show a medium that carries noise. One wrong bit changes nothing but a
// computer's answer. A medium that was merely stuck ends in the same way, with no caller.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace kestrel::wire {

class RollCall {
 public:
  static constexpr int kStuckBits = 27;  // two flips make a dominant run of up to 24
  static constexpr int kBreakBits = 30;

  // What this node has to say.
  struct Answer {
    bool caller = false;
    int seat = -1;        // if it is a computer
    bool sole = false;    // it reaches a majority on this medium only
    bool chosen = false;  // it reaches one on both, and listens to this alone
  };

  explicit RollCall(int computers) : computers_(computers) {}

  [[nodiscard]] int run() const { return run_; }
  [[nodiscard]] bool stuck() const { return run_ == kStuckBits; }
  [[nodiscard]] bool in_slots() const { return slot_ != 0; }
  [[nodiscard]] bool out() const { return stuck() || in_slots(); }

  [[nodiscard]] bool answers(const Answer& answer) const {
    switch (slot()) {
      case Slot::caller:
        return answer.caller;
      case Slot::seat:
        return called() && slot_ - kFirstSeat == answer.seat;
      case Slot::sole:
        return answer.sole;
      case Slot::chosen:
        return answer.chosen;
      default:
        return false;
    }
  }

  // Returns whether that was the last slot.
  bool clock(bool dominant) {
    const bool released = stuck() && !dominant;
    run_ = dominant ? std::min(run_ + 1, kStuckBits) : 0;
    if (stuck()) heard_ = {};
    if (stuck() || !in_slots()) {
      slot_ = released ? 1 : 0;
      return false;
    }
    heard_[static_cast<int>(slot())] += dominant ? 1 : 0;
    slot_ = slot_ == kFirstSeat + computers_ + kSlotsAfterSeats - 1 ? 0 : slot_ + 1;
    return !in_slots();
  }

  // What the slots have said, until the next break.
  [[nodiscard]] bool called() const { return heard(Slot::caller) > 0 && heard(Slot::guard) < 2; }
  [[nodiscard]] bool majority() const { return called() && 2 * heard(Slot::seat) > computers_; }
  [[nodiscard]] bool sole() const { return heard(Slot::sole) >= 2; }
  [[nodiscard]] bool chosen() const { return heard(Slot::chosen) > 0; }

 private:
  enum class Slot : std::uint8_t { guard, caller, seat, sole, chosen };
  static constexpr int kFirstCaller = 3;  // the bit that ends the break is slot 0
  static constexpr int kFirstSeat = 5;
  static constexpr int kSoleSlots = 3;
  static constexpr int kSlotsAfterSeats = 6;

  [[nodiscard]] Slot slot() const {
    const int past_seats = slot_ - kFirstSeat - computers_;
    if (slot_ < kFirstCaller || past_seats > kSoleSlots) return Slot::guard;
    if (past_seats < 0) return slot_ < kFirstSeat ? Slot::caller : Slot::seat;
    return past_seats < kSoleSlots ? Slot::sole : Slot::chosen;
  }
  [[nodiscard]] int heard(Slot slot) const { return heard_[static_cast<int>(slot)]; }

  int computers_;
  int run_ = 0;  // of dominant bits
  int slot_ = 0;
  std::array<std::uint8_t, 5> heard_{};  // dominant slots, by kind
};

}  // namespace kestrel::wire
