#include "verify/local_orders.hpp"

#include <algorithm>
#include <ranges>

namespace kestrel::verify {
namespace {

using Description = CheckContext::Description;

// A message that one node has and another lacks this much later will never arrive.
constexpr Nanos kSpreadTime = std::chrono::milliseconds(400);
// The run ends when senders have their outcomes, which here may be before their last messages have spread.
constexpr Nanos kCutOffByEnd = std::chrono::milliseconds(10);
// How far these protocols can reorder one stream.
constexpr int kLookBack = 4;

}  // namespace

LocalOrders::LocalOrders(CheckContext& context, Submits& submits, Membership& membership, bool repeats)
    : context_(context), submits_(submits), membership_(membership), repeats_(repeats) {}

void LocalOrders::on_delivery(const record::Delivery& delivery) {
  if (delivery.at != instant_) end_instant();
  instant_ = delivery.at;
  Situation& situation = context_.situation;
  if (const NodeSet joining = delivery.nodes & ~joined_; joining != 0) {
    joined_ |= joining;
    situation.on_joined(joining);
  }
  for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
    if (entry.is_view()) {
      membership_.on_view(delivery.nodes, entry.members());
      // Views are not ordered here, so the latest that a correct node installed stands for all.
      if (entry.members() != situation.view() && (delivery.nodes & situation.health().correct) != 0) {
        ++context_.verdict.tally.views;
        situation.on_new_view(entry.members());
      }
      membership_.update();
    } else {
      for_each_node(delivery.nodes, [&](NodeId node) { arrivals_.push_back({node, position, entry}); });
    }
    ++position;
  }
}

LocalOrders::Spread* LocalOrders::spread_of(const Message& message) {
  return message.delivered() && message.position >= first_rank_ ? &spreads_[message.position - first_rank_]
                                                                : nullptr;
}

// Its sender had yet to get it through, and so to begin on the next. One that is paused says so only later.
bool LocalOrders::is_sent_again(const Message& message, NodeId node) {
  const NodeId sender = context_.vehicle.streams[message.stream].sender;
  const Conditions since = context_.situation.timeline().throughout(message.first_delivered, instant_);
  const Spread* spread = spread_of(message);
  return repeats_ && node != sender && spread != nullptr && spread->sent_at >= instant_ &&
         contains(since.alive & since.unpaused, sender);
}

LocalOrders::Candidates LocalOrders::candidates(const Arrival& arrival) {
  Candidates found;
  const Message* oldest = nullptr;
  int had = 0;
  for (Message& message : std::views::reverse(submits_.of_stream(arrival.entry.stream))) {
    if (message.submitted > instant_) continue;
    const Spread* spread = spread_of(message);
    const bool has = message.delivered() && (spread == nullptr || contains(spread->delivered, arrival.node));
    const bool same = message.carries(arrival.entry);
    if (has && same) {
      found.had = &message;
      break;
    }
    if (oldest != nullptr && ((has && ++had == kLookBack) || message.life != oldest->life)) break;
    if (has || !same || message.refused()) continue;
    oldest = (message.first_delivered < instant_ ? found.missed : found.next) = &message;
    found.just_come += message.first_delivered == instant_ ? 1 : 0;
  }
  return found;
}

// With equal payloads, a node has either skipped what the others had earlier, or gets it now by itself.
Message* LocalOrders::match(const Arrival& arrival) {
  const auto [had, missed, next, just_come] = candidates(arrival);
  if (next == nullptr) return missed != nullptr ? missed : had;
  if (had != nullptr && is_sent_again(*had, arrival.node)) return had;
  const auto is_like = [&](const Arrival& other) {
    return other.node == arrival.node && other.entry.same_content(arrival.entry);
  };
  const auto rest = std::span(arrivals_).subspan(static_cast<std::size_t>(&arrival - arrivals_.data()));
  if (next->delivered() && (missed == nullptr || std::ranges::count_if(rest, is_like) <= just_come))
    return next;
  const bool from_its_queue =
      !contains(context_.situation.timeline().at(instant_ - Nanos{1}).unpaused, arrival.node);
  return missed != nullptr ? missed : from_its_queue && had != nullptr ? had : next;
}

// Those that have missed nothing go first, and so show which messages this instant has brought.
void LocalOrders::end_instant() {
  NodeSet lagging = 0;
  for (const Arrival& one : arrivals_) lagging |= candidates(one).missed != nullptr ? only(one.node) : 0;
  std::ranges::stable_partition(arrivals_, [&](const Arrival& one) { return !contains(lagging, one.node); });
  for (const Arrival& one : arrivals_) on_message(one);
  arrivals_.clear();
}

void LocalOrders::on_message(const Arrival& arrival) {
  const Nanos at = instant_;
  const NodeId node = arrival.node;
  const record::Position position = arrival.position;
  const record::HistoryEntry& entry = arrival.entry;
  Message* message = match(arrival);
  if (message == nullptr) {
    context_.breach(Promise::agreement, "not-submitted", at, [&]() -> Description {
      return {"no message of this stream with this data was waiting to be delivered",
              context_.line(at, node, position, entry)};
    });
    return;
  }
  if (!message->delivered()) {
    ++context_.verdict.tally.delivered;
    message->first_delivered = at;
    message->position = first_rank_ + spreads_.size();
    spreads_.push_back({*message});
  }
  Spread* spread = spread_of(*message);
  if (spread == nullptr) return;
  if (contains(spread->delivered, node)) {
    if (spread->repeated == 0 || node < lowest(spread->repeated)) {
      spread->repeated_at = at;
      spread->repeated_position = position;
    }
    spread->repeated |= only(node);
    return;
  }
  spread->delivered |= only(node);
  if (node == context_.vehicle.streams[entry.stream].sender) spread->sent_at = at;
  context_.latencies(entry.stream).raise_worst_anywhere(at - message->submitted);
  if (contains(context_.situation.timeline().throughout(message->submitted, at).members(), node))
    spread->last_at = at;
  if (message->position < highest_[node]) {
    spread->inverted |= only(node);
    spread->overtaken_by = highest_[node];
  }
  highest_[node] = std::max(highest_[node], message->position);
}

void LocalOrders::judge(const Spread& spread) {
  const Message& message = spread.message;
  const vehicle::Stream& stream = context_.vehicle.streams[message.stream];
  const Situation& situation = context_.situation;
  const Nanos until = std::min(message.first_delivered + kSpreadTime, situation.now());
  const NodeSet members = situation.timeline().throughout(message.submitted, until).members();

  const NodeSet lacking = members & ~spread.delivered;
  if (lacking != 0 && lacking != members && message.first_delivered + kCutOffByEnd <= until) {
    context_.breach(Promise::agreement, "some-not-all", message.first_delivered, [&]() -> Description {
      return {fmt::format("{} delivered {}, but {} never did", context_.names(members & spread.delivered),
                          submits_.name(message), context_.names(lacking)),
              submits_.line(message)};
    });
  }
  if ((spread.repeated & members) != 0) {
    context_.breach(Promise::agreement, "twice", spread.repeated_at, [&]() -> Description {
      return {fmt::format("{} delivered {} twice", context_.names(spread.repeated), submits_.name(message)),
              context_.line(spread.repeated_at, lowest(spread.repeated), spread.repeated_position,
                            message.content())};
    });
  }
  if (const NodeSet inverted = spread.inverted & members; inverted != 0) {
    const Spread& other = spreads_[spread.overtaken_by - first_rank_];
    const NodeSet in_rank = spread.delivered & other.delivered & members & ~spread.inverted;
    if (in_rank != 0) {
      context_.breach(Promise::order, "total-order", spread.last_at, [&]() -> Description {
        return {fmt::format("{} delivered {} before {}, but {} after it", context_.names(in_rank),
                            submits_.name(message), submits_.name(other.message), context_.names(inverted)),
                submits_.line(message)};
      });
    }
  }

  const Nanos latency = std::max(message.first_delivered, spread.last_at) - message.submitted;
  const TimedMessage timed{message.submitted, latency, message.n, message.stream};
  context_.on_settled(timed);
  if (spread.last_at == kLongAgo) return;
  if (!contains(situation.timeline().throughout(message.submitted, spread.last_at).unhindered, stream.sender))
    return;
  const bool timely = context_.timely(message.stream, message.submitted, spread.last_at);
  context_.latencies(timed.stream).add(latency);
  context_.raise_worst(timed);
  if (timely) {
    ++context_.verdict.tally.judged;
    context_.raise_worst_within_bound(timed);
  }
  if (timely && latency > context_.vehicle.deadline(stream)) {
    context_.breach(Promise::timeliness, "deadline", spread.last_at, [&]() -> Description {
      return {fmt::format("{} took {}, past its deadline of {}", submits_.name(message), millis(latency),
                          millis(context_.vehicle.deadline(stream))),
              submits_.line(message)};
    });
  }
}

void LocalOrders::settle(Nanos before) {
  end_instant();
  for (; !spreads_.empty() && spreads_.front().message.first_delivered < before;
       spreads_.pop_front(), ++first_rank_) {
    judge(spreads_.front());
  }
}

void LocalOrders::sweep() { settle(context_.situation.now() - kSpreadTime); }

void LocalOrders::end_part(bool /*finished*/) { settle(kNever); }

void LocalOrders::finish(const RecoveredLog& /*log*/) { settle(kNever); }

}  // namespace kestrel::verify
