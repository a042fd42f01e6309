// Makes a time that never goes back out of a capture's timestamps, and finds those that cannot be right.
#pragma once

#include <optional>

#include "trace/capture.hpp"

namespace kestrel::trace {

class Stamps {
 public:
  enum class Flaw : std::uint8_t {
    none,
    crowded,  // the frame cannot have passed since the one before it
    stray,    // the frames on both sides contradict it
    set_back,
    other_clock,  // it only seems set back, since another interface has taken over
  };
  struct Mended {
    Nanos at{};
    Flaw flaw = Flaw::none;
  };

  Stamps(Nanos bit_time, int data_ratio) : bit_time_(bit_time), data_ratio_(data_ratio) {}

  // `next`: the timestamp of the frame after it, if there is one.
  Mended mend(const Captured& seen, std::optional<Nanos> next);

 private:
  Nanos bit_time_;
  int data_ratio_;
  Nanos shift_{};  // by which the clock has been set back in all
  std::optional<Nanos> last_;
};

}  // namespace kestrel::trace
