// Keeps a computer that has restarted out of the view until the entries that it may have lost are safe.
//
// A decided entry is with a majority, and a crash costs a computer its vote as well as what it had not
// synced. So every majority has the entry, for as long as no vote comes back before the entry is on f+1
// disks.
#pragma once

#include "protocol/core/log/frontier.hpp"

namespace kestrel::protocol::core {

class Probation {
 public:
  Probation(const Context& context, const Tip& tip, Arena& arena)
      : context_(context), tip_(tip), frontier_(context.plan, arena) {}

  // The first snapshot may be that of a voter which is far behind, so each counts until a round has followed.
  void on_snapshot() {
    if (follows_) return;
    ends_ = std::min(ends_, context_.now + 2 * context_.timing.exclusion);
    began_ = tip_.position;
    const Position logged = tip_.position - era_base(tip_.id.era);
    // The announcements that it waits for reach back only so far, and the tip moves on meanwhile.
    frontier_.raise(tip_.position - std::min<Position>(logged, awaited_positions(context_.plan) * 3 / 4));
  }
  void on_round() { follows_ = ends_ != kNever; }
  void on_synced(Seat seat, Range range) {
    if (!over()) frontier_.on_synced(seat, range);
  }

  // Some entry is short of copies, and may be older than those that it watches.
  void on_mending() { mending_until_ = context_.now + context_.timing.sync_period * 3 / 4; }

  // Such an entry has just been copied, so there is hope for the others.
  void on_copy() { copying_until_ = context_.now + context_.timing.sync_period * 3 / 4; }

  // It also ends after a time, or with the era, since an entry may be lost already.
  [[nodiscard]] bool over() const {
    const Nanos grace = context_.now < copying_until_ ? context_.timing.exclusion : Nanos{0};
    return (frontier_.position() >= began_ && context_.now >= mending_until_) ||
           context_.now - grace >= ends_ || era_base(tip_.id.era) >= began_;
  }

 private:
  const Context& context_;
  const Tip& tip_;
  Frontier frontier_;
  Position began_ = kEndOfLog;
  Nanos mending_until_ = kLongAgo;
  Nanos copying_until_ = kLongAgo;
  Nanos ends_ = kNever;
  bool follows_ = false;
};

}  // namespace kestrel::protocol::core
