#include "verify/submits.hpp"

#include <algorithm>

namespace kestrel::verify {
namespace {

using record::EventKind;

// Long enough to recognise a second outcome or a repeated delivery for what it is.
constexpr Nanos kKept = std::chrono::milliseconds(500);

}  // namespace

Submits::Submits(CheckContext& context) : context_(context), streams_(context.vehicle.streams.size()) {}

std::string Submits::name(const Message& message) const {
  return fmt::format("{} #{}", context_->vehicle.streams[message.stream].name, message.n);
}

std::string Submits::line(const Message& message) const {
  return context_->line(record::Event{.at = message.submitted,
                                      .data = message.data,
                                      .life = message.life,
                                      .n = message.n,
                                      .stream = message.stream,
                                      .node = context_->vehicle.streams[message.stream].sender,
                                      .size = message.size});
}

void Submits::on_submit(const record::Event& event) {
  ++context_->verdict.tally.submitted;
  context_->verdict.streams[event.stream].submitted = true;
  Stream& stream = streams_[event.stream];
  const std::uint64_t expected = event.life == stream.life ? stream.next_n : 0;
  // In records of 0.5.0 and earlier, the number wraps at 32 bits.
  const bool follows = event.n == expected || (event.n == 0 && expected == std::uint64_t{1} << 32);
  if (!follows || event.node != context_->vehicle.streams[event.stream].sender) {
    context_->breach(Promise::order, "submit-number", event.at, [&]() -> CheckContext::Description {
      return {fmt::format("the stream's next submit should be #{}, by its own sender", expected),
              context_->line(event)};
    });
  }
  stream.life = event.life;
  stream.next_n = event.n + 1;
  // A crash line comes first within its instant, ahead of the last lines of the life that it ends.
  stream.messages.push_back({.submitted = event.at,
                             .member_since = context_->situation.member_since(event.node).value_or(event.at),
                             .ended = event.at == stream.crashed_at ? event.at : kNever,
                             .data = event.data,
                             .life = event.life,
                             .n = event.n,
                             .stream = event.stream,
                             .size = event.size,
                             .of_member = context_->situation.member_since(event.node).has_value()});
}

Message* Submits::find(StreamId stream, std::uint32_t life, std::uint64_t n) {
  std::vector<Message>& messages = of_stream(stream);
  const auto key = [](const Message& message) { return std::pair(message.life, message.n); };
  // Recent messages have no gaps between them.
  const std::size_t back = messages.empty() ? 0 : messages.back().n - n;
  if (back < messages.size() &&
      key(messages.rbegin()[static_cast<std::ptrdiff_t>(back)]) == std::pair(life, n)) {
    return &messages[messages.size() - 1 - back];
  }
  const auto found = std::ranges::lower_bound(messages, std::pair(life, n), {}, key);
  return found != messages.end() && key(*found) == std::pair(life, n) ? &*found : nullptr;
}

Message* Submits::on_outcome(const record::Event& event) {
  Tally& tally = context_->verdict.tally;
  ++(event.kind == EventKind::accept   ? tally.accepted
     : event.kind == EventKind::refuse ? tally.refused
                                       : tally.unknown);
  Message* message = find(event.stream, event.life, event.n);
  if (message == nullptr || message->outcome || event.at < message->submitted ||
      event.node != context_->vehicle.streams[event.stream].sender) {
    context_->breach(Promise::no_silent_failure, "one-outcome", event.at, [&]() -> CheckContext::Description {
      return {"an outcome for a message that this node had not submitted, or that already had one",
              context_->line(event)};
    });
    return nullptr;
  }
  message->outcome = event.kind;
  message->ended = event.at;
  if (message->refused() && message->delivered()) {
    context_->breach_by(only(event.node), Promise::no_silent_failure, "refused-delivered", event.at,
                        [&]() -> CheckContext::Description {
                          return {fmt::format("{} was refused, but had been delivered at {}", name(*message),
                                              millis(message->first_delivered)),
                                  context_->line(event)};
                        });
  }
  return message;
}

void Submits::end_lives(NodeSet nodes, Nanos crashed_at) {
  for (StreamId id = 0; Stream & stream : streams_) {
    if (!contains(nodes, context_->vehicle.streams[id++].sender)) continue;
    stream.crashed_at = crashed_at;
    for (Message& message : stream.messages)
      message.ended = std::min(message.ended, context_->situation.now());
  }
}

bool Submits::any_open(NodeId node, Nanos readings_until) const {
  const auto open = [&](const Message& message) {
    const vehicle::Vehicle& vehicle = context_->vehicle;
    return message.ended == kNever && vehicle.streams[message.stream].sender == node &&
           (message.submitted <= readings_until || !vehicle.is_from_device(vehicle.original(message.stream)));
  };
  return std::ranges::any_of(
      streams_, [&](const Stream& stream) { return std::ranges::any_of(stream.messages, open); });
}

Nanos Submits::oldest_open() const {
  Nanos oldest = kNever;
  for (const Stream& stream : streams_) {
    const auto open = std::ranges::find(stream.messages, kNever, &Message::ended);
    if (open != stream.messages.end()) oldest = std::min(oldest, open->submitted);
  }
  return oldest;
}

std::map<NodeId, Nanos> Submits::open_before(Nanos time) const {
  std::map<NodeId, Nanos> oldest;
  for (const Stream& stream : streams_) {
    const auto open = std::ranges::find_if(
        stream.messages, [&](const Message& one) { return one.ended == kNever || one.submitted >= time; });
    if (open == stream.messages.end() || open->submitted >= time) continue;
    Nanos& since = oldest.try_emplace(context_->vehicle.streams[open->stream].sender, kNever).first->second;
    since = std::min(since, open->submitted);
  }
  return oldest;
}

void Submits::sweep() {
  judge_owed();
  const Nanos horizon = context_->situation.now() - kKept;
  // A stalled node may still deliver what nobody else did, or have done so just before it crashed.
  const Timeline& timeline = context_->situation.timeline();
  const Conditions then = timeline.throughout(horizon, horizon);
  const NodeSet stalled =
      context_->vehicle.all_nodes() & then.alive & ~timeline.throughout(horizon, kNever).correct;
  for_each_node(then.correct, [&](NodeId node) { correct_at_[node] = horizon; });
  // That is only what was under way as it stalled. Otherwise a lasting fault would keep messages without end.
  const auto is_at_stalled_node = [&](const Message& message) {
    bool found = stalled != 0 && message.ended > horizon - kRemembered;
    for_each_node(stalled, [&](NodeId node) {
      found |= message.submitted - kRemembered < correct_at_[node] &&
               correct_at_[node] < message.ended + kRemembered;
    });
    return found;
  };
  for (Stream& stream : streams_) {
    std::vector<Message>& messages = stream.messages;
    const auto last = std::find_if(messages.rbegin(), messages.rend(),
                                   [&](const Message& message) { return message.first_delivered < horizon; });
    const Nanos overtaken = last == messages.rend() ? kLongAgo : last->submitted;
    std::erase_if(messages, [&](const Message& message) {
      if (message.ended >= horizon) return false;
      if (message.delivered()) return message.first_delivered < horizon;
      return message.refused() || (message.submitted < overtaken && !is_at_stalled_node(message));
    });
  }
}

void Submits::end_part() {
  for (const Stream& stream : streams_) {
    for (const Message& message : stream.messages) {
      if (message.ended == kNever) owed_.push_back(message);
    }
  }
}

void Submits::judge_owed() {
  for (const Message& owed : std::exchange(owed_, {})) {
    if (const Message* now = find(owed.stream, owed.life, owed.n); now != nullptr && now->outcome) continue;
    context_->breach_by(
        context_->sender_of(owed.stream), Promise::no_silent_failure, "no-outcome", owed.submitted,
        [&]() -> CheckContext::Description {
          return {fmt::format("{} never got an outcome, and its sender did not crash", name(owed)),
                  line(owed)};
        });
  }
}

void Submits::finish(bool ended) {
  if (ended) end_part();
  judge_owed();
}

}  // namespace kestrel::verify
