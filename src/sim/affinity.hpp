// A hand-over between processes costs several times less on one core than across two, so a vehicle keeps to
// one, unless others are idle (spare_cores.hpp).
#pragma once

#include <atomic>
#include <vector>

#include "link/channel.hpp"
#include "link/cores.hpp"

namespace kestrel::sim {

using link::allowed_cores;
using link::move_to_core;

// Pins this process, and those it goes on to start.
void keep_to_core(int core);
// Tells other runs that this one uses the core, unless so many do already that this place is taken.
link::Fd try_to_claim(int core, int sharers = 0);
// Keeps to the allowed core that the fewest other runs have claimed. The claim lasts as long as the result
// does.
link::Fd claim_core();

// The core that a fleet lets one vehicle use just now. It lies in memory that the two share.
class CoreGrant {
 public:
  static constexpr int kWait = -1;

  void grant(int core);
  [[nodiscard]] bool granted() const { return core_ != kWait; }
  // Empty if none has been granted in that time.
  std::optional<int> await(std::chrono::milliseconds patience);

 private:
  std::atomic<int> core_;
};

}  // namespace kestrel::sim
