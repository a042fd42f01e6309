// The stretches in which an accepted message was scarce, and the deadlines that those excuse.
#pragma once

#include <deque>
#include <functional>

#include "can/units.hpp"
#include "record/saved.hpp"

namespace kestrel::verify {

class Scarcity {
 public:
  // Called when a stretch begins, with kNever, and again when it ends.
  using Listener = std::function<void(Nanos from, Nanos until)>;

  void set(Nanos now, bool scarce);
  // A stretch whose end is known as it begins.
  void add(Nanos from, Nanos until);
  void forget_before(Nanos at);

  // Whether a class that is not protected has lost its Timeliness at some time between these.
  [[nodiscard]] bool excuses(Nanos from, Nanos to) const;
  [[nodiscard]] bool ever() const { return since_ != kNever || total_ != Nanos{0}; }
  [[nodiscard]] Nanos time_before(Nanos now) const { return total_ + now - std::min(now, since_); }

  Listener listener;

  KESTREL_SAVED_EXCEPT((listener), excused_, since_, total_);

 private:
  struct Excused {
    Nanos from{};
    Nanos to{};

    KESTREL_SAVED(from, to);
  };

  std::deque<Excused> excused_;  // rising, and apart
  Nanos since_ = kNever;
  Nanos total_{};
};

}  // namespace kestrel::verify
