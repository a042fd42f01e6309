// When the computer that sends a refill's page *presses* a part of it, which then goes ahead of the slowest
// data. It does so while a lost disk's refill is behind its Pace, and for a small share if entries that are
// short of copies get no time at all. If more than f disks lack them and that data has too little to give, it
// *overtakes* all but urgent data.
#pragma once

#include "protocol/core/log/needs.hpp"
#include "protocol/core/log/pace.hpp"

namespace kestrel::protocol::core {

// Unless a disk is lost or an era has ended, nothing presses until the bus has had no time for it for so
// long.
inline constexpr int kLongestBusyBits = 1'000'000;
// It then has one part in so many frames' time.
inline constexpr int kFramesToAPart = 8;
// Entries at risk take that share once the bus has been busy for so long.
inline constexpr int kStarvedBits = 200'000;

struct Urgency {
  [[nodiscard]] Push at(Nanos now) const {
    return now >= overtakes_from ? Push::overtakes : now >= presses_from ? Push::presses : Push::none;
  }
  [[nodiscard]] Nanos grows_after(Nanos now) const {
    return now >= overtakes_from ? kNever
                                 : std::min(overtakes_from, now < presses_from ? presses_from : kNever);
  }

  Nanos presses_from = kNever;
  Nanos overtakes_from = kNever;
};

class Pressure {
 public:
  Pressure(const Context& context, const Line& line, const Pace& pace)
      : context_(context), line_(line), pace_(pace) {}

  // `era_first`: of the era at work.
  void weigh(const Needs& needs, Position era_first);
  void on_part(Kind kind, Nanos at);

  // If it ever does. `short_of_copies`: entries in all. `flapping`: some computer keeps dropping out.
  [[nodiscard]] Nanos presses_from(Position short_of_copies, bool flapping) const;
  [[nodiscard]] Nanos overtakes_from() const;
  [[nodiscard]] bool ever_presses() const { return risk_ != Risk::none; }
  // It is copying what a disk has lost, or what an ended era has left short of copies.
  [[nodiscard]] bool paced() const { return risk_ >= Risk::lost; }
  [[nodiscard]] bool at_risk() const { return risk_ == Risk::at_risk; }
  // How many entries are as scarce as the first.
  [[nodiscard]] Position scarcest() const { return scarcest_; }

 private:
  // Of the first need.
  enum class Risk : std::uint8_t {
    none,
    away,     // it is short of copies only while computers are away
    lost,     // by some disk, but it has f+1 copies
    at_risk,  // it is short of copies, and lost by some disk or of an era that has ended
  };

  [[nodiscard]] Nanos bits(int count) const { return count * context_.timing.bit; }

  const Context& context_;
  const Line& line_;
  const Pace& pace_;
  Nanos spared_at_ = kLongAgo;  // a part went without pressing
  Nanos owed_at_ = kLongAgo;    // until then it has had its share
  Position scarcest_ = 0;
  Risk risk_ = Risk::none;
  bool last_ = false;      // they are lost, more than f disks lack them, and no more than f+1 hold them
  bool swapping_ = false;  // more than f have lost them
};

}  // namespace kestrel::protocol::core
