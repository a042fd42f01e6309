// One bus against the bound: it must join all correct nodes, with at most k omissions in any window.
#pragma once

#include <algorithm>
#include <deque>

#include "record/events.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::verify {

class BusWindow {
 public:
  explicit BusWindow(const vehicle::Vehicle& vehicle);

  void set_joining(Nanos now, bool joining);
  // One that does not count still uses up a burst.
  void add_omission(Nanos at, bool counts);
  // Counts an omission as CAN does, and returns whether that makes its sender bus-off.
  bool count_to_bus_off(NodeId sender);
  // Whether errors other than one burst of up to 50 frames have broken the bound for that sender.
  [[nodiscard]] bool exceeded_for(Nanos now, NodeId sender) const {
    return now < outside_bursts_.clear_from || (sender != kNoNode && contains(faulty_, sender));
  }
  void add_burst(Nanos at, int frames);
  void add_aimed_error(Nanos at);
  void add_attempt(Nanos end, NodeSet senders, bool failed);
  // Their controllers have lost power, and their counts of errors with it.
  void forget(NodeSet senders);
  // Senders that fail more than one attempt in ten.
  [[nodiscard]] NodeSet faulty_senders() const { return faulty_; }

  // Whether the window that ends now is good.
  [[nodiscard]] bool good(Nanos now, NodeSet correct) const;
  // The same, not counting one burst of up to 50 frames, which must never get a node removed.
  [[nodiscard]] bool good_but_for_a_burst(Nanos now, NodeSet correct) const;
  // In a burst, or with an error aimed at one frame after another.
  [[nodiscard]] bool jammed(Nanos now) const { return now < std::max(burst_until_, aimed_until_); }
  // The first time after `now` at which one of those may change by itself.
  [[nodiscard]] Nanos next_change(Nanos now) const;

  KESTREL_SAVED_EXCEPT((bound_, longest_attempt_, burst_silence_), joined_since_, all_, outside_bursts_,
                       burst_left_, burst_total_, burst_until_, last_in_burst_, last_aimed_, aimed_until_,
                       failures_, transmit_errors_, counting_, faulty_, stock_errors_);

 private:
  // The last k+1 omissions, which are all that can matter.
  struct Omissions {
    std::deque<Nanos> times;
    Nanos clear_from = kLongAgo;  // when the window again holds at most k
    void add(Nanos at, const vehicle::Bound& bound);

    KESTREL_SAVED(times, clear_from);
  };

  vehicle::Bound bound_;
  Nanos longest_attempt_;
  Nanos burst_silence_;
  Nanos joined_since_ = kLongAgo;  // kNever while it does not join
  Omissions all_;
  Omissions outside_bursts_;
  int burst_left_ = 0;
  int burst_total_ = 0;
  Nanos burst_until_ = kLongAgo;
  Nanos last_in_burst_ = kLongAgo;
  Nanos last_aimed_ = kLongAgo;
  Nanos aimed_until_ = kLongAgo;

  // "One attempt in ten": CAN's transmit error counter, replayed from the attempts.
  Omissions failures_;
  std::array<int, kMaxNodes> transmit_errors_{};
  NodeSet counting_ = 0;
  NodeSet faulty_ = 0;
  std::array<int, kMaxNodes> stock_errors_{};  // the same counter, with the failures past k too
};

}  // namespace kestrel::verify
