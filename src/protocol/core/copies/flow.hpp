// The chunks that are passing on the buses, or that passed last, and for how long none has.
#pragma once

#include "protocol/core/bus/line.hpp"

namespace kestrel::protocol::core {

class Flow {
 public:
  Flow(const Context& context, const Line& line) : context_(context), line_(line) {}

  // That computer sends them from now on.
  void begin(Seat seat) {
    server = seat;
    from = kNoPosition;
    without = 0;
    scarcity = kUnknown;
    flows = true;
    served = false;
  }
  // The server has most likely heard that notice too, but its chunks name that disk only from the next but
  // one.
  void on_blank(Seat seat) {
    blanks_ = fresh_blanks() | seat_bit(seat);
    blank_at_ = context_.now;
  }
  // An offer, or a frame of a chunk.
  void on_heard() {
    heard_at_ = context_.now;
    forget_silence();
  }
  // A report or an offer, which the frames of chunks must pay for.
  void on_steering() { debt_ = std::min(debt_ + kSteeringCost, kMostDebt); }
  void on_chunk_frame() { debt_ = std::max(debt_ - 1, 0); }
  // Time that a chunk or an offer could have had.
  void on_silence(Nanos time) { silence_ += time; }
  void forget_silence() { silence_ = before_page_ = {}; }
  // A frame of a page that has no part in the refill. No chunk could have passed since its head.
  void on_other_page(bool is_head) { is_head ? before_page_ = silence_ : silence_ = before_page_; }

  [[nodiscard]] SeatSet fresh_blanks() const {
    return context_.now < blank_at_ + kUnnamedFrames * context_.timing.frame ? blanks_ : 0;
  }
  [[nodiscard]] bool sends() const { return flows && server == context_.seat; }
  [[nodiscard]] bool is_known() const { return scarcity != kUnknown; }
  // Steering has had its share of the time, and waits for as long as there are chunks. In a log of many gaps
  // there is always something scarcer to tell of.
  [[nodiscard]] bool is_oversteered() const { return flows && debt_ > kCredit; }
  [[nodiscard]] SeatSet servers() const { return server == kNoSeat ? 0 : seat_bit(server); }
  [[nodiscard]] Nanos heard_at() const { return heard_at_; }
  [[nodiscard]] Nanos silence() const { return silence_; }
  // By the frames that have been heard.
  [[nodiscard]] bool has_paused() const { return silence_ >= longest_pause(); }
  // When the silence will have lasted so long, if the bus is idle until then.
  [[nodiscard]] Nanos silent_at(Nanos silence) const {
    const Nanos left = silence - silence_;
    if (left <= Nanos{}) return kLongAgo;
    if (context_.plan.lacks(Ability::watch_line)) return line_.idle_at() + left;
    const can::Activity bus = context_.ports.controllers.activity(0);
    return (bus.busy ? context_.now : std::max(bus.since, heard_at_)) + left;
  }
  // Likewise, when it will have outlasted a server's pause by so much.
  [[nodiscard]] Nanos stopped_at(Nanos more = {}) const {
    return silent_at((flows ? longest_pause() : Nanos{}) + more);
  }

  static constexpr int kUnknown = -1;

  Position from = kNoPosition;  // of the chunk under way
  int scarcity = kUnknown;      // of that, by its head or by this computer's table
  SeatSet without = 0;          // by its head, and the notices since
  Seat server = kNoSeat;
  bool flows = false;   // its server is not known to have stopped
  bool served = false;  // a whole chunk has passed

 private:
  static constexpr int kPauseBits = 100;
  static constexpr int kUnnamedFrames = 16;
  static constexpr int kSteeringCost = 6;
  static constexpr int kCredit = 16 * kSteeringCost;
  static constexpr int kMostDebt = 20 * kSteeringCost;

  // A server rests now and then, and needs one reaction to see the lull and another to go on.
  [[nodiscard]] Nanos longest_pause() const {
    return kPauseBits * context_.timing.bit + 2 * context_.timing.reaction + context_.plan.adapters.busy;
  }

  const Context& context_;
  const Line& line_;
  Nanos heard_at_{};
  Nanos silence_{};
  Nanos before_page_{};  // of that, before the last such page
  Nanos blank_at_ = kLongAgo;
  SeatSet blanks_ = 0;
  int debt_ = 0;  // in frames of chunks
};

}  // namespace kestrel::protocol::core
