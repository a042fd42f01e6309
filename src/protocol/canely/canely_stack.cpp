#include "protocol/canely/canely_stack.hpp"

namespace kestrel::protocol::canely {
namespace {

// An error-passive node cannot veto a frame, so CANELy silences a node at the warning level, before that.
constexpr int kWarningLevel = 96;
constexpr int kMostCopies = 15;
constexpr int kForgottenAtOnce = 16;  // so that a few missed messages leave nothing stale behind

// One stream's messages keep their order even where the sequence number wraps.
std::uint32_t lane_of(Identifier id) {
  id.sequence = 0;
  return id.frame().arbitration_key();
}

}  // namespace

void CanelyStack::start(Nanos now) {
  membership_.restart(now);
  finish_step();
}

void CanelyStack::on_event(Nanos now, const can::Event& event) {
  if (event.bus != kBus) return;
  outbox_.reload_after(event);
  expire(event.at);
  using enum can::EventKind;
  const bool unreliable = event.kind == overrun ||
                          (event.kind == state && event.state != can::ErrorState::active) ||
                          (event.kind == send_failed && event.transmit_errors >= kWarningLevel);
  if (unreliable) {
    abandon_messages();
    membership_.restart(now);
  } else if (event.kind == send_failed) {
    stop_clustering(event.frame);
  } else if ((event.kind == received || event.kind == sent) && well_formed(event.frame)) {
    on_frame(now, event);
  }
  finish_step();
}

bool CanelyStack::well_formed(const can::Frame& frame) const {
  const Identifier id = Identifier::of(frame);
  if (!frame.extended || id.type > Type::join || frame.remote != id.is_remote()) return false;
  if (!contains(config_.nodes, id.sender)) return false;
  if (!id.is_data() && id.type != Type::control) return true;
  return id.subject < config_.by_rank.size() &&
         (frame.remote || frame.dlc == config_.streams[config_.by_rank[id.subject]].size);
}

void CanelyStack::on_frame(Nanos now, const can::Event& event) {
  const bool sent = event.kind == can::EventKind::sent;
  const auto item = sent ? outbox_.confirm(event.frame) : std::nullopt;
  const NodeSet entrants = membership_.entrants();
  membership_.on_frame(event.at, event.frame, sent);
  // A node that joins numbers its messages from 0 again.
  forget_streams_of(membership_.entrants() & ~entrants);
  report_view();

  const Identifier id = Identifier::of(event.frame);
  if (reported_view_ == 0) {
    if (item && item->serial) listener_.on_unknown(item->stream, *item->serial);
  } else if (id.is_data()) {
    on_data_frame(now, event, item ? item->serial : std::nullopt);
  } else if (id.type == Type::control) {
    auto& copies = streams_[config_.by_rank[id.subject]].copies[id.sequence];
    if (copies.control < kMostCopies) ++copies.control;
    on_control(id, copies.control, sent);
  }
}

void CanelyStack::on_data_frame(Nanos now, const can::Event& event, std::optional<Serial> serial) {
  const Identifier id = Identifier::of(event.frame);
  const StreamId stream = config_.by_rank[id.subject];
  if (!serial && config_.streams[stream].sender == self_) {
    // Someone has relayed it before this node's own retry got through.
    for (const Outbox::Item& item : outbox_.items()) {
      if (item.serial && Identifier::of(item.frame).same_as(id)) serial = item.serial;
    }
    if (serial) withdraw(id);
  }
  auto& copies = streams_[stream].copies;
  if (copies[id.sequence].data == 0) {
    for (int i = 0; i < kForgottenAtOnce; ++i)
      copies[(id.sequence + kSequenceCount / 2 + i) % kSequenceCount] = {};
  }
  if (copies[id.sequence].data < kMostCopies) ++copies[id.sequence].data;
  on_data(event.at, {id, {event.frame.data, stream, event.frame.dlc}, serial}, copies[id.sequence].data,
          now - event.at < config_.timeouts.control / 2);
}

// If every live node sends one frame, nobody acknowledges it. So after a failure each sends its own copy.
void CanelyStack::stop_clustering(const can::Frame& frame) {
  Identifier id = Identifier::of(frame);
  if (!id.clusters() || id.sender == self_) return;
  if (std::ranges::find(outbox_.items(), frame, &Outbox::Item::frame) == outbox_.items().end()) return;
  withdraw(id);
  id.sender = self_;
  outbox_.push(id.frame());
}

void CanelyStack::on_timer(Nanos now) {
  if (now - next_timer_ > config_.timeouts.control / 16) {
    // The software was stalled. Until the receive queue has been read, everyone looks silent.
    next_timer_ = now + config_.timeouts.control / 16;
    return;
  }
  expire(now);
  const NodeSet entrants = membership_.entrants();
  membership_.on_timer(now);
  forget_streams_of(membership_.entrants() & ~entrants);
  finish_step();
}

void CanelyStack::submit(Nanos /*now*/, StreamId stream, Serial serial, ByteSpan data) {
  if (reported_view_ == 0) {
    listener_.on_refuse(stream, serial, Refusal::not_member);
    return;
  }
  const StreamSpec& spec = config_.streams[stream];
  std::uint16_t& sequence = streams_[stream].next_sequence;
  const Identifier id{spec.rank < config_.urgent_ranks ? Type::urgent_data : Type::data, spec.rank, sequence,
                      self_};
  if (outbox_.submits_waiting(stream) >= spec.queue_limit ||
      !outbox_.push({id.frame(spec.size, can::first_eight(data)), lane_of(id), serial, stream})) {
    listener_.on_refuse(stream, serial, Refusal::queue_full);
    return;
  }
  sequence = (sequence + 1) % kSequenceCount;
  outbox_.load_mailboxes();
}

void CanelyStack::stop(Nanos /*now*/) { abandon_messages(); }

Status CanelyStack::status() const {
  const bool waiting = std::ranges::any_of(
      outbox_.items(), [](const Outbox::Item& item) { return Identifier::of(item.frame).is_data(); });
  return {.member = reported_view_ != 0, .settled = !waiting && held_count_ == 0, .view = reported_view_};
}

void CanelyStack::deliver(const Message& message) {
  const Position position = next_position_++;
  listener_.on_deliver(position, {&message.entry, 1});
  if (message.serial) listener_.on_accept(message.entry.stream, *message.serial, position, false);
}

void CanelyStack::give_up(const Message& message) {
  if (message.serial) listener_.on_unknown(message.entry.stream, *message.serial);
}

void CanelyStack::relay(const Message& message) {
  Identifier id = message.id;
  id.sender = self_;
  outbox_.push({id.frame(message.entry.size, message.entry.data), lane_of(id), {}, message.entry.stream});
}

void CanelyStack::send_control(const Identifier& message) {
  outbox_.push(Identifier{Type::control, message.subject, message.sequence}.frame());
}

void CanelyStack::withdraw(const Identifier& id) {
  outbox_.cancel_if([&](const Outbox::Item& item) { return Identifier::of(item.frame).same_as(id); });
}

void CanelyStack::hold(Nanos at, const Message& message) {
  if (held_count_ == held_.size()) {
    give_up(message);
    return;
  }
  held_[held_count_++] = {message, at + config_.timeouts.control};
}

CanelyStack::Held* CanelyStack::find_held(const Identifier& id) {
  const auto found = std::ranges::find_if(held(), [&](const Held& entry) {
    return entry.message.id.subject == id.subject && entry.message.id.sequence == id.sequence;
  });
  return found == held().end() ? nullptr : &*found;
}

void CanelyStack::release(const Held& entry) {
  const auto rest = held().subspan(static_cast<std::size_t>(&entry - held_.data()));
  std::ranges::move(rest.subspan(1), rest.begin());
  --held_count_;
}

void CanelyStack::expire(Nanos until) {
  while (held_count_ > 0 && held_[0].expires <= until) {
    const Message message = held_[0].message;
    release(held_[0]);
    on_expired(message);
  }
}

void CanelyStack::abandon_messages() {
  for (const Held& entry : held()) give_up(entry.message);
  held_count_ = 0;
  for (const Outbox::Item& item : outbox_.items()) {
    if (item.serial) listener_.on_unknown(item.stream, *item.serial);
  }
  outbox_.cancel_all();
}

void CanelyStack::forget_streams_of(NodeSet senders) {
  if (senders == 0) return;
  for (std::size_t stream = 0; stream < streams_.size(); ++stream) {
    if (contains(senders, config_.streams[stream].sender)) streams_[stream] = {};
  }
}

void CanelyStack::report_view() {
  const NodeSet view = membership_.view();
  if (view == reported_view_) return;
  if (view == 0) {
    abandon_messages();
    listener_.on_excluded();
  } else {
    if ((reported_view_ & ~view) != 0) marks_.hit(Mark::removal);
    const Entry entry = Entry::view(view);
    listener_.on_deliver(next_position_++, {&entry, 1});
  }
  reported_view_ = view;
}

void CanelyStack::finish_step() {
  report_view();
  outbox_.load_mailboxes();
  next_timer_ = std::min(membership_.next_timer(), held_count_ > 0 ? held_[0].expires : kNever);
}

}  // namespace kestrel::protocol::canely
