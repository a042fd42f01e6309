// Every timer of a node, in one table. Each has one handler.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "can/units.hpp"

namespace kestrel::protocol::core {

// Of two that are due together, the earlier here goes first.
enum class Timer : std::uint8_t {
  expiry,     // a waiting frame has grown too old
  line,       // a rested bus may be tried again
  hold,       // hold-back ends without a commit
  turn,       // the next speaker's turn in a silence
  list,       // the next round is near
  round,      // the next round is due
  repair,     // ask again for what the open round lacks
  resend,     // a sent message has not been ordered
  life_sign,  //
  poll,       // some member is overdue
  standing,   // check whether this node is still a member, or ask to be one
  snapshot,   // somebody has asked for one
  hello,      // call for a new era
  time,       // the vehicle clock has gone without a sample
  marker,     // somebody has asked for one
  accept,     // a safe message has waited long enough for those before it
  sync,       // the log's
  fetch,      //
  refill,     //
  count,
};

class Timers {
 public:
  Timers() { at_.fill(kNever); }

  void set(Timer timer, Nanos at) {
    const Nanos was = std::exchange(at_[static_cast<std::size_t>(timer)], at);
    if (timer == Timer::hold || timer == Timer::turn) return;
    steady_ =
        at > steady_ && was == steady_ ? next_except<Timer::hold, Timer::turn>() : std::min(steady_, at);
  }
  void set_by(Timer timer, Nanos at) { set(timer, std::min(at, this->at(timer))); }
  void clear(Timer timer) { set(timer, kNever); }

  [[nodiscard]] Nanos at(Timer timer) const { return at_[static_cast<std::size_t>(timer)]; }
  [[nodiscard]] Nanos next() const { return std::min(steady_, std::min(at(Timer::hold), at(Timer::turn))); }
  template <Timer... Ignored>
  [[nodiscard]] Nanos next_except() const {
    Nanos first = kNever;
    for (std::size_t i = 0; i < at_.size(); ++i) {
      if (at_[i] < first && ((static_cast<Timer>(i) != Ignored) && ...)) first = at_[i];
    }
    return first;
  }
  // Clears and returns a timer that is due.
  std::optional<Timer> take(Nanos now) {
    if (next() > now) return std::nullopt;
    const auto timer =
        static_cast<Timer>(std::ranges::find_if(at_, [now](Nanos at) { return at <= now; }) - at_.begin());
    clear(timer);
    return timer;
  }

 private:
  std::array<Nanos, static_cast<std::size_t>(Timer::count)> at_{};
  Nanos steady_ = kNever;  // the first, but for the two that nearly every frame moves
};

}  // namespace kestrel::protocol::core
