#include "verify/matching.hpp"

#include <algorithm>
#include <functional>
#include <ranges>

namespace kestrel::verify {
namespace {

// A crashed sender's other messages may be delivered this much later, and narrow the choice.
constexpr Nanos kLaterPositions = std::chrono::milliseconds(200);

}  // namespace

void Matching::add(record::Position position, Slot& slot, bool may_wait) {
  const StreamId stream = slot.entry.stream;
  if (!may_wait || !doubts_.contains(stream)) {
    find_candidates(position, slot);
    if (candidates_.size() <= 1 || !may_wait) {
      attach(position, slot, candidates_.empty() ? explain(position, slot) : candidates_.front());
      return;
    }
  }
  slot.undecided = true;
  // A stalled node may deliver the end of an old era after the next has begun. Submit order follows position.
  std::deque<Doubt>& doubts = doubts_[stream];
  doubts.insert(std::ranges::upper_bound(doubts, position, {}, &Doubt::position), {position, {}});
}

void Matching::on_delivery(Nanos at, NodeSet nodes, record::Position position,
                           const record::HistoryEntry& entry, Slot& slot) {
  if (slot.matched) {
    if (!may_end_graces_.empty() && position > *may_end_graces_.begin()) [[unlikely]] {
      put_off_[position].push_back({at, nodes, entry});
    } else {
      timeliness_->on_delivery(at, nodes, position, entry, slot);
    }
    const Situation& situation = context_->situation;
    if ((nodes & situation.awaiting_deliveries()) != 0 || at < situation.now()) [[unlikely]]
      timeliness_->on_caught_up(at, nodes, entry.stream, slot.submitted);
  } else if (slot.undecided) {
    std::deque<Doubt>& doubts = doubts_.at(entry.stream);
    std::ranges::find(std::views::reverse(doubts), position, &Doubt::position)
        ->sightings.push_back({at, nodes, entry});
    // A grace, or being behind, ends at once if it would whichever submit this is.
    if ((nodes & context_->situation.awaiting_deliveries()) == 0) return;
    find_candidates(doubts.front().position, slot_of(doubts.front()));
    if (const Message* oldest = candidates_.empty() ? nullptr : oldest_at(position, *candidates_[0], doubts))
      timeliness_->on_caught_up(at, nodes, entry.stream, oldest->submitted);
    if ((nodes & ~context_->situation.timeline().now().steady) != 0 &&
        timeliness_->ends_a_grace(at, entry.stream, at))
      may_end_graces_.insert(position);
  }
}

void Matching::time_what_was_put_off() {
  for (; !put_off_.empty() && (may_end_graces_.empty() || put_off_.begin()->first < *may_end_graces_.begin());
       put_off_.erase(put_off_.begin())) {
    const auto& [position, sightings] = *put_off_.begin();
    for (const auto& [at, nodes, entry] : sightings)
      timeliness_->on_delivery(at, nodes, position, entry, *slots_->find(position));
  }
}

void Matching::sweep(Nanos stale) {
  for (auto next = doubts_.begin(); next != doubts_.end();) decide((next++)->first, stale);
}

void Matching::decide(StreamId stream, Nanos stale) {
  const auto found = doubts_.find(stream);
  if (found == doubts_.end()) return;
  for (std::deque<Doubt>& doubts = found->second; !doubts.empty(); doubts.pop_front()) {
    const Doubt& doubt = doubts.front();
    Slot& slot = slot_of(doubt);
    find_candidates(doubt.position, slot);
    const auto open = [](const Message* message) { return message->ended == kNever; };
    const bool more_may_come =
        slot.first_at + kLaterPositions > context_->situation.now() || std::ranges::any_of(candidates_, open);
    if (candidates_.size() > 1 && slot.first_at >= stale && more_may_come) return;
    while (candidates_.size() > 1 &&
           oldest_at(doubts.back().position, *candidates_.back(), doubts) == nullptr)
      candidates_.pop_back();
    attach(doubt.position, slot, candidates_.empty() ? explain(doubt.position, slot) : likeliest(doubt));
    for (const auto& [at, nodes, entry] : doubt.sightings)
      on_delivery(at, nodes, doubt.position, entry, slot);
    if (may_end_graces_.erase(doubt.position) != 0) time_what_was_put_off();
  }
  doubts_.erase(found);
}

// The messages with this data that come after the stream's last delivered one. An accept settles the matter,
// since it names the position.
void Matching::find_candidates(record::Position position, const Slot& slot) {
  std::vector<Message>& messages = submits_->of_stream(slot.entry.stream);
  const auto last = std::find_if(messages.rbegin(), messages.rend(), [&](const Message& message) {
    return message.delivered() && message.position < position;
  });
  candidates_.clear();
  for (Message& message : std::span(last.base(), messages.end())) {
    if (message.delivered() || message.submitted > slot.first_at) break;
    if (!message.carries(slot.entry) || message.refused()) continue;
    if (message.outcome != record::EventKind::accept) {
      candidates_.push_back(&message);
    } else if (message.position == position) {
      candidates_ = {&message};
      break;
    }
  }
}

// The oldest message that a position can hold if the first in doubt is taken for this one. Null if none can.
const Message* Matching::oldest_at(record::Position position, const Message& taken,
                                   const std::deque<Doubt>& doubts) const {
  const std::vector<Message>& messages = submits_->of_stream(taken.stream);
  auto last = messages.begin() + (&taken - messages.data());
  for (auto doubt = doubts.begin() + 1; std::prev(doubt)->position != position; ++doubt) {
    last = std::find_if(last + 1, messages.end(), [&](const Message& message) {
      return message.carries(slot_of(*doubt).entry) && !message.refused() &&
             (message.outcome != record::EventKind::accept || message.position == doubt->position);
    });
    if (last == messages.end() || last->submitted > slot_of(*doubt).first_at) return nullptr;
  }
  return &*last;
}

// No outcome will tell, so it is the oldest that explains the late flags. That leaves most for later
// positions.
Message* Matching::likeliest(const Doubt& doubt) const {
  const vehicle::Stream& stream = context_->vehicle.streams[slot_of(doubt).entry.stream];
  const auto explains_flags = [&](const Message* message) {
    const Nanos deadline = message->submitted + context_->vehicle.deadline(stream);
    return std::ranges::none_of(doubt.sightings, [&](const Sighting& one) {
      return one.at > deadline && !one.entry.late &&
             timeliness_->must_flag(stream.sender, message->submitted, one.at);
    });
  };
  // If the sender has left the group and joined again before the delivery, the message was probably lost.
  const Timeline& timeline = context_->situation.timeline();
  const auto inside = [&](const Conditions& one) { return contains(one.in_group, stream.sender); };
  const auto survives = [&](const Message* message) {
    const Nanos left = timeline.first(message->submitted, std::not_fn(inside));
    return timeline.first(left, inside) >= slot_of(doubt).first_at;
  };
  const auto likely = [&](const Message* message) { return explains_flags(message) && survives(message); };
  auto found = std::ranges::find_if(candidates_, likely);
  if (found == candidates_.end()) found = std::ranges::find_if(candidates_, explains_flags);
  if (found == candidates_.end()) found = std::ranges::find_if(candidates_, survives);
  return found != candidates_.end() ? *found : candidates_.front();
}

void Matching::attach(record::Position position, Slot& slot, Message* message) {
  slot.undecided = false;
  if (message == nullptr) return;
  message->first_delivered = slot.first_at;
  message->position = position;
  slot.matched = true;
  slot.submitted = message->submitted;
  slot.deadline = message->submitted + context_->vehicle.deadline(context_->vehicle.streams[message->stream]);
  slot.life = message->life;
  slot.n = message->n;
  if (message->outcome == record::EventKind::accept) slot.accepted_at = message->ended;
}

// No submit fits in order: says what is wrong.
Message* Matching::explain(record::Position position, const Slot& slot) {
  const record::HistoryEntry& entry = slot.entry;
  Message* overtaken = nullptr;
  const Message* repeated = nullptr;
  const Message* refused = nullptr;
  for (Message& message : submits_->of_stream(entry.stream)) {
    if (!message.carries(entry) || message.submitted > slot.first_at) continue;
    if (message.refused()) {
      refused = &message;
    } else if (message.delivered()) {
      repeated = &message;
    } else {
      overtaken = &message;
    }
  }
  const auto report = [&](Promise promise, const char* check, const std::string& what) {
    context_->breach_by(context_->sender_of(entry.stream), promise, check, slot.first_at,
                        [&]() -> CheckContext::Description {
                          return {what, context_->line(slot.first_at, slot.first_node, position, entry)};
                        });
  };
  if (overtaken != nullptr && overtaken->outcome == record::EventKind::accept &&
      overtaken->position != position) {
    report(Promise::durability, "accept-position",
           fmt::format("{} was accepted at position {}", submits_->name(*overtaken), overtaken->position));
  } else if (overtaken != nullptr) {
    report(Promise::order, "stream-order",
           fmt::format("{} is out of its stream's submit order", submits_->name(*overtaken)));
  } else if (repeated != nullptr) {
    report(Promise::agreement, "twice",
           fmt::format("{} was already delivered at position {}", submits_->name(*repeated),
                       repeated->position));
  } else if (refused != nullptr) {
    report(Promise::no_silent_failure, "refused-delivered", submits_->name(*refused) + " had been refused");
  } else {
    report(Promise::agreement, "not-submitted",
           "no message of this stream with this data was waiting to be delivered");
  }
  return overtaken;
}

}  // namespace kestrel::verify
