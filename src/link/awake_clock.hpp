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

  WallClock::duration elapsed() {
    const WallClock::time_point now = WallClock::now();
    return elapsed_ += std::min<WallClock::duration>(now - std::exchange(read_, now), kLongestStep);
  }

 private:
  WallClock::time_point read_ = WallClock::now();
  WallClock::duration elapsed_{};
};

}  // namespace kestrel::link
