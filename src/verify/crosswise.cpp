#include "verify/crosswise.hpp"

#include <algorithm>

namespace kestrel::verify {
namespace {

constexpr Nanos kRestartBegins = std::chrono::milliseconds(50);
constexpr std::size_t kExcusesKept = 64;

}  // namespace

Nanos Crosswise::follow(Nanos now, bool crosswise, const Cuts& cuts) {
  if (crosswise && !since_) {
    since_ = now;
    excuses_.push_back({.until = now + kRestartBegins});
    if (excuses_.size() > kExcusesKept) excuses_.pop_front();
  } else if (!crosswise && since_) {
    if (now == *since_) {
      excuses_.pop_back();  // only between two lines of one instant
    } else if (now < *since_ + settling_) {
      grace_until_ = now + settling_;  // every node was as if cut off, and has the grace that follows a cut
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
  kept_ = bus;
  must_choose_ = false;
}

void Crosswise::on_excluded(Nanos at, NodeId node) {
  for (Excuse& excuse : excuses_) {
    if (at <= excuse.until) excuse.exclusions.emplace_back(at, node);
  }
}

bool Crosswise::Excuse::covers(NodeSet nodes, Nanos progress, Nanos over) const {
  return !spent_on && std::ranges::any_of(exclusions, [&](const auto& exclusion) {
    const auto [at, node] = exclusion;
    return contains(nodes, node) && std::max(progress, Nanos{0}) <= at && at <= over;
  });
}

bool Crosswise::may_be_restarting(Nanos now, Nanos progress) const {
  return std::ranges::any_of(excuses_, [&](const Excuse& excuse) {
    return now <= excuse.until ? !excuse.spent_on : excuse.covers(~NodeSet{0}, progress, now);
  });
}

bool Crosswise::excuse_restart(record::Position position, NodeSet members, Nanos progress, Nanos over) {
  if (spent_on(position)) return true;
  const auto found = std::ranges::find_if(
      excuses_, [&](const Excuse& excuse) { return excuse.covers(members, progress, over); });
  if (found == excuses_.end()) return false;
  found->spent_on = position;
  return true;
}

bool Crosswise::spent_on(record::Position position) const {
  return std::ranges::any_of(excuses_, [&](const Excuse& excuse) { return excuse.spent_on == position; });
}

void Crosswise::refund(record::Position position) {
  for (Excuse& excuse : excuses_) {
    if (excuse.spent_on == position) excuse.spent_on.reset();
  }
}

}  // namespace kestrel::verify
