#include "protocol/canely/membership.hpp"

namespace kestrel::protocol::canely {

void Membership::restart(Nanos now) {
  state_ = {};
  state_.announce_at = now + config_.timeouts.detection();
}

void Membership::on_frame(Nanos at, const can::Frame& frame, bool sent) {
  const Identifier id = Identifier::of(frame);
  if (sent && view() != 0 && !id.clusters()) {
    state_.announce_at = at + config_.timeouts.heartbeat;
    cancel(Type::life_sign);
  }
  switch (id.type) {
    case Type::failure_sign:
      if (id.subject < kMaxNodes) on_failure_sign(at, static_cast<NodeId>(id.subject));
      break;
    case Type::control:  // anonymous
      break;
    case Type::rha_vector:
      on_vector(at, id.sender, std::bit_cast<NodeSet>(frame.data));
      break;
    case Type::join:
      on_join(at, id.sender);
      break;
    case Type::urgent_data:
    case Type::data:
    case Type::life_sign:
      on_life_sign(at, id.sender);
      break;
  }
}

void Membership::on_life_sign(Nanos at, NodeId node) {
  // Its timer has ended the round a little before ours.
  if (contains(entrants(), node) && state_.round->voting && state_.round->ends != kNever) end_round(at);
  heard_[node] = state_.group_heard = at;
  // It missed its own removal, and must be told.
  if (view() != 0 && !contains(view(), node)) request_failure_sign(node);
}

void Membership::request_failure_sign(NodeId node) {
  if (contains(state_.suspects, node)) return;
  state_.suspects |= only(node);
  failure_signs_[node] = 0;
  outbox_.push(Identifier{Type::failure_sign, node}.frame());
}

void Membership::on_failure_sign(Nanos at, NodeId node) {
  if (state_.round) state_.round->failed |= only(node);
  if (node == self_ && view() != 0) {
    restart(at);
    return;
  }
  if (contains(view(), node)) {
    request_failure_sign(node);  // the echo, unless this node has asked already
    state_.view &= ~only(node);
  }
  if (++failure_signs_[node] > kInconsistentOmissions) cancel(Type::failure_sign, node);
  state_.suspects &= ~only(node);
}

void Membership::on_join(Nanos at, NodeId node) {
  if (contains(view(), node)) return;  // it has restarted; its silence will remove it first
  state_.joiners |= only(node);
  state_.cycle_ends = std::min(state_.cycle_ends, at + config_.timeouts.cycle);
}

void Membership::on_vector(Nanos at, NodeId sender, NodeSet vector) {
  if (view() != 0 && !contains(view(), sender)) return;
  heard_[sender] = at;
  if (!state_.round) begin_round(at);
  Round& round = *state_.round;
  round.ends = std::min(round.ends, at + config_.timeouts.margin);
  if ((round.vector & vector) != round.vector) {
    round.vector &= vector;
    send_vector();
  }
  if (vector == round.vector && ++round.copies > kInconsistentOmissions) cancel(Type::rha_vector);
}

void Membership::begin_round(Nanos now) {
  // With no group to be heard, the nodes that have asked to join form one.
  const bool founding =
      contains(state_.joiners, self_) && now - state_.group_heard > config_.timeouts.detection();
  const bool voting = view() != 0 || founding;
  state_.round = Round{.vector = voting ? view() | state_.joiners : config_.nodes, .voting = voting};
  if (view() == 0) state_.founder = founding;
  state_.cycle_ends = kNever;
  send_vector();
}

void Membership::send_vector() {
  Round& round = *state_.round;
  round.copies = 0;
  if (!round.voting) return;
  cancel(Type::rha_vector);
  const Identifier id{Type::rha_vector, static_cast<std::uint16_t>(std::popcount(round.vector)), 0, self_};
  outbox_.push(id.frame(sizeof(NodeSet), std::bit_cast<can::Bytes>(round.vector)));
}

void Membership::end_round(Nanos now) {
  const NodeSet agreed = state_.round->vector & ~state_.round->failed;
  const bool asked = contains(state_.joiners, self_);
  state_.round.reset();
  state_.joiners = 0;  // any that were left out ask again
  state_.cycle_ends = kNever;
  cancel(Type::rha_vector);
  if (view() != 0 && !contains(agreed, self_)) restart(now);
  if (!contains(agreed, self_) || (view() == 0 && !asked)) return;
  if (view() == 0) {
    cancel(Type::join);
    // Spread over one period, so that the life-signs of a new group do not all fall due together.
    state_.announce_at = now + config_.timeouts.heartbeat * self_ / std::popcount(config_.nodes);
  }
  for_each_node(agreed & ~view(), [&](NodeId node) { heard_[node] = now; });
  state_.view = agreed;
  state_.check_at = std::min(state_.check_at, now + config_.timeouts.detection());
}

void Membership::check_silences(Nanos now) {
  state_.check_at = now + config_.timeouts.detection();
  for_each_node(view() & ~only(self_), [&](NodeId node) {
    const Nanos due = heard_[node] + config_.timeouts.detection();
    if (due <= now) {
      request_failure_sign(node);
    } else {
      state_.check_at = std::min(state_.check_at, due);
    }
  });
}

void Membership::announce(Nanos now) {
  const Type type = view() != 0 ? Type::life_sign : Type::join;
  cancel(type);
  outbox_.push(Identifier{.type = type, .sender = self_}.frame());
  state_.announce_at = view() != 0 ? kNever : now + config_.timeouts.cycle + 3 * config_.timeouts.margin;
}

void Membership::on_timer(Nanos now) {
  if (state_.round && state_.round->ends <= now) end_round(now);
  if (state_.cycle_ends <= now) {
    state_.cycle_ends = kNever;
    if (!state_.round) begin_round(now);
  }
  if (state_.check_at <= now) check_silences(now);
  if (state_.announce_at <= now) announce(now);
}

Nanos Membership::next_timer() const {
  return std::min(
      {state_.announce_at, state_.cycle_ends, state_.check_at, state_.round ? state_.round->ends : kNever});
}

void Membership::cancel(Type type, std::optional<NodeId> subject) {
  outbox_.cancel_if([&](const Outbox::Item& item) {
    const Identifier id = Identifier::of(item.frame);
    return id.type == type && (!subject || id.subject == *subject);
  });
}

}  // namespace kestrel::protocol::canely
