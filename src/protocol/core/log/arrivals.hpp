// The computers that have come since a census last counted them.
//
// Durability counts from when a new disk was switched on, and as if it had every entry from then on. A plea
// is the first that the others hear of that.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

class Arrivals {
 public:
  struct Moment {
    Nanos unused = kNever;  // see Pace
    Position end = kNoPosition;
  };

  explicit Arrivals(const Context& context) : context_(context) {}

  void start_over() {
    arrivals_ = {};
    coming_ = 0;
  }
  void on_coming(SeatSet seats, Moment moment) {
    for_each_node(seats, [&](Seat seat) {
      Arrival& arrival = arrivals_[seat];
      // One that has been silent for so long has been switched off again.
      const bool anew = context_.now > arrival.heard_at + context_.timing.lonely;
      if (anew) arrival.moment = moment;
      if (anew || (coming_ & seat_bit(seat)) == 0) arrival.latest = moment;
      arrival.heard_at = context_.now;
    });
    coming_ |= seats;
  }
  void on_view(SeatSet joiners, SeatSet leavers, Moment moment) {
    on_coming(joiners, moment);
    coming_ &= ~joiners;
    forget(leavers & ~coming_);
    for_each_node(leavers, [&](Seat seat) {
      left_at_[seat] = {context_.now, left_at_[seat].last};
      dropouts_[seat] = std::min(dropouts_[seat] + 1, kManyDropouts);
      if (left_at_[seat].before != kLongAgo) left_twice_ |= seat_bit(seat);
    });
  }
  void on_blank(Seat seat, Position end) {
    blanks_ |= seat_bit(seat);
    arrivals_[seat].moment = arrivals_[seat].latest;
    blank_end_ = end;
  }
  void on_counted(SeatSet seats) {
    forget(seats);
    blanks_ &= ~seats;
  }
  void forget_dropouts() { dropouts_ = {}; }

  // Whether that computer's notice of a blank disk is news, and no babbler's repeat.
  [[nodiscard]] bool is_news(Seat seat, Position end, SeatSet view) const {
    const bool counted = (view & seat_bit(seat)) != 0 && arrivals_[seat].heard_at == kLongAgo;
    return !counted && ((blanks_ & seat_bit(seat)) == 0 || end != blank_end_);
  }
  // When the first of them came.
  [[nodiscard]] Moment first_of(SeatSet seats) const {
    Moment first;
    for_each_node(seats, [&](Seat seat) {
      const Moment own = arrivals_[seat].moment;
      first = {std::min(first.unused, own.unused), std::min(first.end, own.end)};
    });
    return first;
  }
  [[nodiscard]] Nanos last_heard(SeatSet seats) const {
    Nanos last = kLongAgo;
    for_each_node(seats, [&](Seat seat) { last = std::max(last, arrivals_[seat].heard_at); });
    return last;
  }
  // They are on their way into the view.
  [[nodiscard]] SeatSet coming() const { return coming_; }
  // One of those has been heard lately.
  [[nodiscard]] bool pleading() const {
    return coming_ != 0 && context_.now < last_heard(coming_) + 2 * context_.timing.patience;
  }
  [[nodiscard]] SeatSet blanks() const { return blanks_; }
  // The last of those lacks all that came before.
  [[nodiscard]] Position blank_end() const { return blank_end_; }
  // They have lately dropped out twice.
  [[nodiscard]] SeatSet unsteady() const {
    const Nanos lately = context_.now - kUnsteadyBits * context_.timing.bit;
    SeatSet found = 0;
    for_each_node(left_twice_,
                  [&](Seat seat) { found |= left_at_[seat].before > lately ? seat_bit(seat) : 0; });
    return found;
  }
  // Some computer keeps dropping out.
  [[nodiscard]] bool flapping() const { return std::ranges::max(dropouts_) == kManyDropouts; }

 private:
  static constexpr int kManyDropouts = 3;
  static constexpr int kUnsteadyBits = 500'000;

  struct Departures {
    Nanos last = kLongAgo;
    Nanos before = kLongAgo;
  };
  struct Arrival {
    Moment moment;
    Moment latest;  // of its returns. A blank disk came with that one.
    Nanos heard_at = kLongAgo;
  };

  void forget(SeatSet seats) {
    for_each_node(seats, [&](Seat seat) { arrivals_[seat] = {}; });
  }

  const Context& context_;
  std::array<Arrival, kMaxComputers> arrivals_{};
  std::array<int, kMaxComputers> dropouts_{};
  std::array<Departures, kMaxComputers> left_at_{};
  Position blank_end_ = 0;
  SeatSet coming_ = 0;
  SeatSet blanks_ = 0;
  SeatSet left_twice_ = 0;
};

}  // namespace kestrel::protocol::core
