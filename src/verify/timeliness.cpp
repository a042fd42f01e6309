#include "verify/timeliness.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {

// Soon after the time allowed for recovery, it is also a failure to recover.
template <class Describe>
void Timeliness::report(const char* check, Nanos submitted, Nanos at, Describe describe) {
  context_.breach(Promise::timeliness, check, at, describe);
  if (context_.situation.timeline().last_beyond(submitted) + 2 * kDeadlineRecovery > submitted)
    context_.breach(Promise::recovery, check, at, describe);
}

void Timeliness::on_delivery(Nanos at, NodeSet nodes, record::Position position, const record::Entry& entry,
                             Slot& slot) {
  const vehicle::Stream& stream = context_.vehicle.streams[entry.stream];
  context_.verdict.latency[stream.class_index].raise_worst_anywhere(at - slot.submitted);
  const Standing in_flight = context_.situation.timeline().throughout(slot.submitted, at);
  if ((nodes & in_flight.correct) != 0) slot.last_at = at;
  if ((nodes & in_flight.bound_by_deadlines()) != 0) slot.last_bound_at = at;
  if (entry.late) {
    if (!std::exchange(slot.flagged, true)) ++context_.verdict.tally.late;
    slot.flagged_by_bound |= nodes & in_flight.bound_by_deadlines();
  }
  if (at <= slot.deadline) {
    slot.on_time |= nodes;
    if (context_.vehicle.deadline(stream) == context_.vehicle.classes.front().deadline)
      context_.situation.on_urgent_delivery(nodes, slot.submitted);
  } else {
    on_past_deadline(at, nodes, position, entry, slot);
  }
  if (contains(nodes, stream.sender) && slot.life == context_.lives[stream.sender]) {
    if (Message* message = submits_.find(entry.stream, slot.life, slot.n))
      compare_sender_flags(at, *message, entry.late);
  }
}

bool Timeliness::must_flag(NodeId sender, Nanos submitted, Nanos at) const {
  return contains(context_.situation.timeline().throughout(submitted + Nanos{1}, at).unpaused, sender);
}

bool Timeliness::sender_unhindered(const Slot& slot, Nanos until) const {
  return contains(context_.situation.timeline().throughout(slot.submitted, until).unhindered,
                  context_.vehicle.streams[slot.entry.stream].sender);
}

// The grace after a restart is no excuse for a message of the life before.
bool Timeliness::sender_in_grace(const Slot& slot) const {
  const Timeline& timeline = context_.situation.timeline();
  const NodeId sender = context_.vehicle.streams[slot.entry.stream].sender;
  const Standing in_flight = timeline.throughout(slot.submitted, slot.first_at);
  if (contains(in_flight.steady, sender)) return false;
  return contains(in_flight.alive, sender) ||
         !contains(timeline.throughout(slot.submitted, slot.submitted).steady, sender);
}

void Timeliness::on_past_deadline(Nanos at, NodeSet nodes, record::Position position,
                                  const record::Entry& entry, const Slot& slot) {
  const vehicle::Stream& stream = context_.vehicle.streams[entry.stream];
  ClassLatency& latencies = context_.verdict.latency[stream.class_index];
  if (slot.last_at == at && (slot.judged || sender_unhindered(slot, at)))
    latencies.raise_worst({slot.submitted, at - slot.submitted, slot.n, entry.stream});
  if (slot.last_bound_at == at && slot.judged)
    latencies.raise_worst_within_bound(slot.submitted, at - slot.submitted);
  if (entry.late || !must_flag(stream.sender, slot.submitted, at)) return;
  context_.breach(Promise::no_silent_failure, "late-flag", at, [&]() -> Context::Description {
    return {fmt::format("{} #{} reached {} after {}, past its deadline of {}, without the late flag",
                        stream.name, slot.n, context_.names(nodes), millis(at - slot.submitted),
                        millis(slot.deadline - slot.submitted)),
            context_.line(at, lowest(nodes), position, entry)};
  });
}

void Timeliness::compare_sender_flags(Nanos at, Message& message, bool late) {
  if (message.late_at_sender.value_or(late) != late) {
    context_.breach(Promise::no_silent_failure, "accept-flag", at, [&]() -> Context::Description {
      return {fmt::format("the accept of {} and its sender's own delivery differ in their late flags",
                          submits_.name(message)),
              submits_.line(message)};
    });
  }
  message.late_at_sender = late;
}

void Timeliness::on_outcome(const record::Event& event, Message& message) {
  if (event.kind == record::EventKind::accept) {
    compare_sender_flags(event.at, message, event.late);
  } else if (event.kind == record::EventKind::refuse) {
    // Judged later, since the removal that explains it may be yet to come.
    refusals_.push_back({event, message.submitted});
  }
}

void Timeliness::settle_refusals(Nanos before) {
  const Timeline& timeline = context_.situation.timeline();
  for (; !refusals_.empty() && refusals_.front().event.at < before; refusals_.pop_front()) {
    const record::Event& event = refusals_.front().event;
    const Nanos submitted = refusals_.front().submitted;
    // What happens after the message was due explains nothing, unless its sender could still be removed.
    const Nanos deadline = submitted + context_.vehicle.deadline(context_.vehicle.streams[event.stream]);
    const Nanos until = contains(timeline.throughout(submitted, submitted).established, event.node)
                            ? std::min(event.at, deadline)
                            : std::max(event.at, submitted + context_.vehicle.bound.grace());
    if (!contains(timeline.throughout(submitted, until).members(), event.node)) continue;
    ++context_.verdict.tally.refused_from_correct;
    if (!context_.timely(event.stream, submitted, std::min(event.at, until))) continue;
    ++context_.verdict.tally.judged;
    report("refused", submitted, event.at, [&]() -> Context::Description {
      return {"a correct member's message was refused, within the bound", context_.line(event)};
    });
  }
}

void Timeliness::breach(const char* check, Nanos at, record::Position position, const Slot& slot,
                        const std::string& what) {
  report(check, slot.submitted, at, [&]() -> Context::Description {
    const Message message{.submitted = slot.submitted,
                          .data = slot.entry.data,
                          .life = slot.life,
                          .n = slot.n,
                          .stream = slot.entry.stream,
                          .size = slot.entry.size};
    return {fmt::format("{} (position {}) {}", submits_.name(message), position, what),
            submits_.line(message)};
  });
}

void Timeliness::settle(record::Position position, Slot& slot) {
  const NodeSet missed =
      context_.situation.timeline().throughout(slot.submitted, slot.deadline).bound_by_deadlines() &
      ~slot.on_time;
  const Nanos until = missed != 0 ? slot.deadline : std::min(slot.last_bound_at, slot.deadline);
  slot.judged = until != kLongAgo && sender_unhindered(slot, until) && !sender_in_grace(slot) &&
                context_.timely(slot.entry.stream, slot.submitted, until);
  const Nanos took = slot.last_bound_at - slot.submitted;
  if (slot.judged && missed != 0) {
    breach("deadline", slot.deadline, position, slot,
           fmt::format("had not reached {} by its deadline of {}{}", context_.names(missed),
                       millis(slot.deadline - slot.submitted),
                       slot.last_bound_at > slot.deadline ? "; it took " + millis(took) : ""));
  }
  judge_accept(position, slot);
  if (slot.flagged_by_bound != 0) judge_flags(position, slot, missed);

  ClassLatency& latencies = context_.verdict.latency[context_.vehicle.streams[slot.entry.stream].class_index];
  if (slot.judged) {
    ++context_.verdict.tally.judged;
    latencies.raise_worst_within_bound(slot.submitted, took);
  }
  if (slot.last_at != kLongAgo && (slot.judged || sender_unhindered(slot, slot.last_at)))
    latencies.add({slot.submitted, slot.last_at - slot.submitted, slot.n, slot.entry.stream});
}

// While most disks cannot be written the outcome may even be `unknown`, so no accept is due.
void Timeliness::judge_accept(record::Position position, const Slot& slot) {
  const Nanos due = slot.first_at + kAcceptTime;
  if (slot.accepted_at <= due) return;
  const Standing standing = context_.situation.timeline().throughout(slot.submitted, due);
  if (contains(standing.bound_by_deadlines(), context_.vehicle.streams[slot.entry.stream].sender) &&
      standing.disks_writable && context_.timely(slot.entry.stream, slot.submitted, due)) {
    breach("accept-time", due, position, slot,
           fmt::format("was delivered at {} and not accepted within {}", millis(slot.first_at),
                       millis(kAcceptTime)));
  }
}

void Timeliness::judge_flags(record::Position position, const Slot& slot, NodeSet missed) {
  const NodeSet bound =
      context_.situation.timeline().throughout(slot.submitted, slot.last_bound_at).bound_by_deadlines();
  const NodeSet flagged = slot.flagged_by_bound;
  if (!contains(bound, context_.vehicle.streams[slot.entry.stream].sender)) return;
  ++context_.verdict.tally.late_between_correct;
  if ((flagged & ~missed) != 0 && context_.timely(slot.entry.stream, slot.submitted, slot.last_bound_at)) {
    breach("flagged-late", slot.last_bound_at, position, slot,
           fmt::format("went between correct members in {}, but {} flagged it late",
                       millis(slot.last_bound_at - slot.submitted), context_.names(flagged)));
  }
}

}  // namespace kestrel::verify
