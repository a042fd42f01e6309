// When a vehicle spreads over spare cores, and when it gives them back (journal/several-cores.md).
//
// Cores that wait for each other spin, so spreading is ruinous if one of them is shared or rationed. Whatever
// the cause, it shows as a loss of speed. So a *spell* on several cores lasts only while it gains on the
// speed that the vehicle had alone, and one that has lost is followed by a rest that makes the loss
// negligible.
#pragma once

#include <algorithm>
#include <utility>

#include "can/units.hpp"

namespace kestrel::sim {

class Spreading {
 public:
  struct Reading {
    Nanos wall{};
    Nanos bus{};
  };
  enum class Advice : std::uint8_t { carry_on, spread, gather };

  static constexpr Nanos kShortestRest = std::chrono::milliseconds(30);
  static constexpr Nanos kLongestSpell = std::chrono::seconds(5);  // the speed alone is then measured again
  static constexpr Nanos kFirstCredit = std::chrono::milliseconds(15);
  static constexpr Nanos kMostCredit = std::chrono::milliseconds(100);
  static constexpr double kLeastGain = 1.15;
  static constexpr int kRestForALoss = 100;  // times as long

  explicit Spreading(Reading now) : since_(now) {}

  // After `spread`, call on_spread() or on_none_spare().
  Advice advise(Reading now) {
    if (!spread_)
      return now.wall - since_.wall >= rest_ && now.bus > since_.bus ? Advice::spread : Advice::carry_on;
    const auto earned = [&](Reading from) {
      return std::chrono::round<Nanos>((now.bus - from.bus) * slowness_ -
                                       (now.wall - from.wall) * kLeastGain);
    };
    credit_ = std::min(credit_ + earned(std::exchange(last_, now)), kMostCredit);
    if (credit_ >= Nanos{0} && now.wall - since_.wall < kLongestSpell) return Advice::carry_on;
    rest_ = std::clamp<Nanos>(-kRestForALoss * earned(since_), kShortestRest, std::chrono::minutes(1));
    since_ = now;
    spread_ = false;
    return Advice::gather;
  }

  void on_spread(Reading now) {
    slowness_ = Seconds(now.wall - since_.wall) / Seconds(now.bus - since_.bus);
    since_ = last_ = now;
    credit_ = kFirstCredit;
    spread_ = true;
  }
  // Looking takes time too, so it does that ever less often.
  void on_none_spare(Reading now) {
    since_ = now;
    rest_ = std::min<Nanos>(2 * rest_, std::chrono::seconds(1));
  }

 private:
  Reading since_;  // the start of this spell or rest
  Reading last_;
  Nanos rest_ = kShortestRest;
  Nanos credit_{};
  double slowness_ = 0;  // wall time for bus time, alone
  bool spread_ = false;
};

}  // namespace kestrel::sim
