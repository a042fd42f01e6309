#include "verify/unknowns.hpp"

#include <algorithm>

namespace kestrel::verify {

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
  if (contains(timeline.throughout(unknown.submitted, told).entitled, sender)) {
    report(unknown, "stayed a member or was removed needlessly, and most disks could be written");
    return true;
  }

  const Nanos back = timeline.first(
      told, [&](const Conditions& one) { return contains(one.in_group | ~one.alive, sender); });
  if (back == kNever) return false;
  // A sender that is cut off or paused goes on submitting to a group that has already restarted.
  const bool group_restarted = std::ranges::any_of(
      restarts_, [&](const auto& jump) { return unknown.member_since < jump.second && jump.second <= back; });
  const bool forgotten =
      back - unknown.submitted > context_->vehicle.hardware.disk_retention.value_or(kNever);
  if (contains(timeline.throughout(back, back).alive, sender) && !group_restarted && !forgotten)
    report(unknown, "could ask when it was back, as no fault excused a restart of the group meanwhile");
  return true;
}

void Unknowns::sweep() {
  std::erase_if(open_, [&](const Unknown& unknown) { return judge(unknown); });
}

}  // namespace kestrel::verify
