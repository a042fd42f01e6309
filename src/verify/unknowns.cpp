#include "verify/unknowns.hpp"

namespace kestrel::verify {
namespace {

// The nodes' last lines come this close to the end of the run.
constexpr Nanos kShutdown = std::chrono::milliseconds(5);

}  // namespace

// While the run goes on, a sender can wait and ask. At shutdown it may only just have got the chance.
bool Unknowns::cannot_find_out(const Unknown& unknown, bool at_shutdown) const {
  const Timeline& timeline = context_.situation.timeline();
  const auto& [event, submitted] = unknown;
  const Standing lately = timeline.throughout(event.at - (at_shutdown ? kRejoinTime : Nanos{0}), event.at);
  if (!contains(lately.correct, event.node) || !lately.no_outage || !lately.disks_writable) return true;

  const Standing since = timeline.throughout(submitted, event.at);
  if (contains(since.in_group, event.node)) return false;
  const bool forgotten = event.at - submitted > context_.vehicle.hardware.disk_retention.value_or(kNever);
  return !since.group_stands || forgotten || (at_shutdown && !contains(lately.in_group, event.node));
}

void Unknowns::judge(const Unknown& unknown, bool at_shutdown) {
  if (cannot_find_out(unknown, at_shutdown)) return;
  const record::Event& event = unknown.event;
  context_.breach(Promise::no_silent_failure, "unknown", event.at, [&]() -> Context::Description {
    const Standing since = context_.situation.timeline().throughout(unknown.submitted, event.at);
    return {fmt::format("a message submitted at {} ended `unknown`, although its sender {}",
                        millis(unknown.submitted),
                        contains(since.in_group, event.node)
                            ? "stayed a member and most disks could be written"
                            : "was merely excluded, and could ask when it was back"),
            context_.line(event)};
  });
}

void Unknowns::sweep() {
  for (; !open_.empty() && open_.front().event.at + kShutdown < context_.situation.now(); open_.pop_front())
    judge(open_.front(), false);
}

void Unknowns::on_shutdown(Nanos at) {
  for (; !open_.empty(); open_.pop_front()) judge(open_.front(), open_.front().event.at + kShutdown >= at);
}

}  // namespace kestrel::verify
