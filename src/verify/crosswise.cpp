#include "verify/crosswise.hpp"

namespace kestrel::verify {

Nanos Crosswise::follow(Nanos now, bool crosswise, const Cuts& cuts, FreeRestarts& restarts) {
  if (crosswise && !since_) {
    since_ = now;
    restarts.grant(now, FreeRestarts::Cause::crosswise);
  } else if (!crosswise && since_) {
    if (now == *since_) {
      restarts.withdraw(now, FreeRestarts::Cause::crosswise);  // only between two lines of one instant
    } else if (now < *since_ + settling_) {
      grace_until_ = now + settling_;  // every node was as if cut off, and has the grace that follows a cut
      silent_ = ~NodeSet{0};
    }
    since_.reset();
    kept_.reset();
    must_choose_ = false;
    ended_ = now;
  }
  if (since_ && now >= *since_ + settling_ && (!kept_ || cuts != cuts_)) must_choose_ = true;
  if (since_) cuts_ = cuts;
  return excuses_removal(now) ? removable_until() : kNever;
}

void Crosswise::keep(BusId bus) {
  changes_ += bus != last_kept_ ? 1 : 0;
  kept_ = last_kept_ = bus;
  must_choose_ = false;
}

}  // namespace kestrel::verify
