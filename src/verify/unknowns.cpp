#include "verify/unknowns.hpp"

#include <algorithm>

namespace kestrel::verify {

bool Unknowns::restarted(Nanos after, Nanos until) const {
  return std::ranges::any_of(restarts_,
                             [&](const auto& jump) { return after < jump.second && jump.second <= until; });
}

void Unknowns::report(const Unknown& unknown, const char* although) {
  context_->breach(Promise::no_silent_failure, "needless-unknown", unknown.event.at,
                   [&]() -> CheckContext::Description {
                     return {fmt::format("a message submitted at {} ended `unknown`, although its sender {}",
                                         millis(unknown.submitted), although),
                             context_->line(unknown.event)};
                   });
}

bool Unknowns::judge(const Unknown& unknown) {
  const Timeline& timeline = context_->situation.timeline();
  const NodeId sender = unknown.event.node;
  const Nanos told = unknown.event.at;
  if (!contains(timeline.throughout(told, told).reaching_disks, sender)) return true;
  // It may have joined at the very instant of the submit.
  const Nanos from = unknown.submitted + Nanos{unknown.of_member ? 1 : 0};
  const bool stayed = contains(timeline.throughout(from, told).entitled, sender);
  // A leaver must give its outcomes before it reports `excluded`, and that alone is no loss of membership.
  if (unknown.of_leaver && contains(timeline.throughout(from, told - Nanos{1}).entitled, sender) &&
      (stayed || contains(timeline.throughout(told, told).established, sender))) {
    if (!timeline.throughout(told, told).group_stands || restarted(from, told)) return true;
    report(unknown, "left of its own accord, and most disks could be written");
    return true;
  }
  if (stayed) {
    report(unknown, "stayed a member or was removed needlessly, and most disks could be written");
    return true;
  }

  const Nanos back = timeline.first(
      told, [&](const Conditions& one) { return contains(one.in_group | ~one.alive, sender); });
  if (back == kNever) return false;
  // A sender that is cut off or paused goes on submitting to a group that has already restarted.
  const bool group_restarted = restarted(unknown.member_since, back);
  const bool forgotten =
      back - unknown.submitted > context_->vehicle.hardware.disk_retention.value_or(kNever);
  if (contains(timeline.throughout(back, back).alive, sender) && !group_restarted && !forgotten)
    report(unknown, "could ask when it was back, as no fault excused a restart of the group meanwhile");
  return true;
}

void Unknowns::sweep() {
  std::erase_if(open_, [&](const Unknown& unknown) { return judge(unknown); });
  // Whatever is still to be judged asks only whether there has been a restart since some time.
  while (restarts_.size() > 1 &&
         std::next(restarts_.begin())->second < context_->situation.now() - kRemembered)
    restarts_.erase(restarts_.begin());
}

}  // namespace kestrel::verify
