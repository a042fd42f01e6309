#include "verify/free_restarts.hpp"

#include <algorithm>

namespace kestrel::verify {
namespace {

constexpr Nanos kRestartBegins = std::chrono::milliseconds(50);
constexpr std::size_t kExcusesKept = 64;

}  // namespace

void FreeRestarts::grant(Nanos now, Cause cause) {
  excuses_.push_back({now + kRestartBegins, cause});
  if (excuses_.size() > kExcusesKept) excuses_.pop_front();
  if (cause == Cause::garbled) garbled_at_ = std::min(garbled_at_, now);
}

void FreeRestarts::withdraw(Nanos now, Cause cause) {
  std::erase_if(excuses_,
                [&](const Excuse& one) { return one.cause == cause && one.until == now + kRestartBegins; });
}

void FreeRestarts::forget_garbled(Nanos before) {
  const auto open = [](const Excuse& one) { return one.cause == Cause::garbled && !one.spent_on; };
  std::erase_if(excuses_,
                [&](const Excuse& one) { return open(one) && one.until < before + kRestartBegins; });
  const auto next = std::ranges::find_if(excuses_, open);
  garbled_at_ = next == excuses_.end() ? kNever : next->until - kRestartBegins;
}

void FreeRestarts::on_excluded(Nanos at, NodeId node) {
  for (Excuse& excuse : excuses_) {
    if (at <= excuse.until) excuse.exclusions.emplace_back(at, node);
  }
}

bool FreeRestarts::Excuse::covers(NodeSet nodes, Nanos progress, Nanos over) const {
  return !spent_on && std::ranges::any_of(exclusions, [&](const auto& exclusion) {
    const auto [at, node] = exclusion;
    return contains(nodes, node) && std::max(progress, Nanos{0}) <= at && at <= over;
  });
}

bool FreeRestarts::may_be_restarting(Nanos now, Nanos progress) const {
  return std::ranges::any_of(excuses_, [&](const Excuse& excuse) {
    return now <= excuse.until ? !excuse.spent_on : excuse.covers(~NodeSet{0}, progress, now);
  });
}

bool FreeRestarts::excuse_restart(record::Position position, NodeSet members, Nanos progress, Nanos over) {
  if (spent_on(position)) return true;
  const auto found = std::ranges::find_if(
      excuses_, [&](const Excuse& excuse) { return excuse.covers(members, progress, over); });
  if (found == excuses_.end()) return false;
  found->spent_on = position;
  return true;
}

std::optional<FreeRestarts::Cause> FreeRestarts::spent_on(record::Position position) const {
  const auto found = std::ranges::find(excuses_, std::optional(position), &Excuse::spent_on);
  return found == excuses_.end() ? std::nullopt : std::optional(found->cause);
}

void FreeRestarts::refund(record::Position position) {
  for (Excuse& excuse : excuses_) {
    if (excuse.spent_on == position) excuse.spent_on.reset();
  }
}

}  // namespace kestrel::verify
