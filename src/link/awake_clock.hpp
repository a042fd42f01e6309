// Times another process. It counts next to nothing of a time in which this one did not run, as after Ctrl-Z:
// the other may have been stopped too, or waiting for this one.
#pragma once

#include <algorithm>
#include <utility>

#include "link/channel.hpp"

namespace kestrel::link {

class AwakeClock {
 public:
  // It falls behind unless it is read this often.
  static constexpr std::chrono::milliseconds kLongestStep{250};

  // Nor does it count `excused`, which is a part of all the time since it was made.
  WallClock::duration elapsed(WallClock::duration excused = {}) {
    const WallClock::time_point now = WallClock::now() - excused;
    const WallClock::duration step = now - std::exchange(read_, now);
    return elapsed_ += std::min<WallClock::duration>(step, kLongestStep);
  }

 private:
  WallClock::time_point read_ = WallClock::now();
  WallClock::duration elapsed_{};
};

}  // namespace kestrel::link
