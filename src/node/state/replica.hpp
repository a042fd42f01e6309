// One node's replica of one [[state]]. Freestanding.
//
// Agreement rests on the order alone: the latest mark voids any earlier checkpoint, and every replica that
// delivers one from its mark to its last part takes it. So no belief about who has the state can do harm.
// Those only choose who sends. The last author, or else the first replica in step, sends a checkpoint now
// and then, and when another joins. If none is in step, one rebuilds the state from the log, and sends that
// as a *seed*. A member may be unable to send, so a belief lapses when the message that it expects does not
// come.
#pragma once

#include "node/state/rebuilder.hpp"

namespace kestrel::node {

class Replica {
 public:
  static constexpr std::size_t memory_for(const vehicle::Vehicle& vehicle, const vehicle::State& state) {
    return Image::memory_for(state) + 2 * vehicle.backlog_bytes(state);
  }

  // `disk` is null unless the node is a computer. In firmware, too little `memory` traps.
  Replica(const vehicle::Vehicle& vehicle, const vehicle::State& state, protocol::Store* disk,
          std::span<std::uint8_t> memory)
      : state_(state),
        keeper_(vehicle, state, memory.first(Image::memory_for(state))),
        backlog_(memory.subspan(Image::memory_for(state), vehicle.backlog_bytes(state))),
        rebuilder_(keeper_, disk, memory.last(vehicle.backlog_bytes(state))) {
    if (memory.size() < memory_for(vehicle, state)) __builtin_trap();
  }
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  ~Replica() = default;

  // Before the node joins.
  void attach(Machine& machine, StateWitness* witness = nullptr) { keeper_.attach(machine, witness); }
  [[nodiscard]] const vehicle::State& state() const { return state_; }

 private:
  friend class Replicas;
  using enum vehicle::State::Message;

  // One of its own streams.
  struct Outlet {
    StreamId stream = 0;
    Nanos gap{};
    Nanos free_at = kLongAgo;
  };

  void start(Host& host);
  void on_input(Position position, const Entry& input);
  void on_view(Position position, NodeSet members);
  void on_message(Position position, const Entry& message);
  void on_excluded();
  void on_accept(Position position);
  void on_refuse(StreamId stream);
  // Returns when to call again.
  Nanos work();

  void on_mark(Position position, Mark mark, NodeSet author);
  void give_up_checkpoint(std::size_t size);
  void on_last_part(Position position);
  void on_receipt(Position position, Receipt receipt, NodeSet sender);
  void hold_from(Position position);
  void apply_backlog(Position from);
  void doubt_the_silent();
  void rebuild();
  void publish();
  bool may_send(vehicle::State::Message kind, Nanos earliest = kLongAgo);
  void send_mark(Mark mark, Nanos earliest = kLongAgo);
  void send_part();
  [[nodiscard]] Rebuilder::Outlook outlook() const;
  [[nodiscard]] bool has_wish() const { return rebuilds_ && rebuilder_.has_wish(); }
  [[nodiscard]] bool is_awaited() const { return (state_.replicas & members_ & ~holders_) != 0; }
  [[nodiscard]] bool may_rebuild() const { return !has_state_ && author_ == 0 && (holders_ & ~me_) == 0; }
  // A long one of the program's would hold that up.
  [[nodiscard]] bool reserves_fetch() const { return may_rebuild() && !rebuilder_.is_resting(); }

  const vehicle::State& state_;
  Keeper keeper_;
  Backlog backlog_;
  Rebuilder rebuilder_;
  Host* host_ = nullptr;
  std::array<Outlet, kMessages> outlets_{};
  NodeSet me_ = 0;
  NodeSet computers_ = 0;
  Nanos silence_{};         // a replica in step that sees a joiner is heard within this
  std::size_t window_ = 0;  // of parts under way

  // As of the last delivery.
  NodeSet members_ = 0;
  NodeSet elders_ = 0;       // the replicas that have been members for longer
  NodeSet holders_ = 0;      // those that it takes to be in step, or about to be
  NodeSet last_author_ = 0;  // of a whole checkpoint
  Position end_ = 0;
  Position held_from_ = 0;
  Position receipted_ = 0;  // the checkpoint of the last receipt in this membership
  bool has_state_ = false;  // it is in step, or has a seed
  bool has_seen_mark_ = false;
  std::size_t marks_in_a_row_ = 0;  // since a checkpoint was last whole

  // Of the checkpoint under way.
  NodeSet author_ = 0;
  NodeSet witnesses_ = 0;  // replicas that have been members since its mark
  bool is_seed_ = false;
  std::size_t sent_ = 0;

  Position unaccepted_ = kNowhere;  // its own last part
  std::optional<Receipt> receipt_;  // for that
  bool marking_ = false;            // its mark is on the way
  bool rebuilds_ = false;
  Nanos joined_at_{};
  Nanos due_at_{};
  Nanos expects_since_ = kNever;  // another's mark or part
  Nanos next_work_ = kNever;
};

inline void Replica::start(Host& host) {
  host_ = &host;
  me_ = only(host.self());
  const vehicle::Vehicle& vehicle = keeper_.vehicle();
  for (StreamId id = state_.first_stream; state_.has_stream(id); ++id) {
    if (vehicle.streams[id].sender == host.self())
      outlets_[state_.message_of(id)] = {id, vehicle.paced_gap(id)};
  }
  for (NodeId id = 0; id < vehicle.nodes.size(); ++id)
    computers_ |= vehicle.nodes[id].is_computer() ? only(id) : 0;
  const Nanos deadline = vehicle.deadline(vehicle.streams[outlets_[kMark].stream]);
  silence_ = std::max(outlets_[kMark].gap, outlets_[kPart].gap) + deadline + vehicle.bound.removal;
  window_ = deadline / outlets_[kPart].gap + 2;
}

inline void Replica::on_input(Position position, const Entry& input) {
  end_ = position + 1;
  if (has_state_) keeper_.apply(position, input);
  if (has_state_ && author_ == 0) return;
  backlog_.push(position, input);
  if (backlog_.overflowed() && author_ == 0) hold_from(end_);
}

inline void Replica::hold_from(Position position) {
  held_from_ = position;
  backlog_.clear();
}

inline void Replica::on_view(Position position, NodeSet members) {
  end_ = position + 1;
  const NodeSet before = std::exchange(members_, members);
  if (before == 0) {
    joined_at_ = host_->own_time();
    due_at_ = joined_at_ + state_.every;
    elders_ = host_->elders() & state_.replicas & ~me_;
    hold_from(position);
  }
  if (((before ^ members) & computers_) != 0) rebuilder_.on_other_computers(host_->own_time());
  for (NodeSet* nodes : {&elders_, &holders_, &witnesses_, &author_, &last_author_}) *nodes &= members;
  if (author_ == 0 && backlog_.overflowed()) hold_from(position);
  if (position != 0) return;
  holders_ = state_.replicas & members;  // nothing came before, and all of these know it
  has_state_ = true;
  keeper_.reset();
  keeper_.enter_step(position);
}

inline void Replica::on_message(Position position, const Entry& message) {
  end_ = position + 1;
  const NodeSet sender = only(keeper_.vehicle().streams[message.stream].sender);
  const vehicle::State::Message kind = state_.message_of(message.stream);
  if (kind == kReceipt) return on_receipt(position, Receipt::read(message.bytes()), sender);
  expects_since_ = kNever;
  if (kind == kMark) return on_mark(position, static_cast<Mark>(message.data[0]), sender);
  if (!has_seen_mark_) holders_ |= sender;  // its checkpoint began before this node joined
  if (sender == author_ && keeper_.image().take(position, message.bytes())) on_last_part(position);
}

inline void Replica::on_mark(Position position, Mark mark, NodeSet author) {
  marking_ &= author != me_;
  has_seen_mark_ = true;
  ++marks_in_a_row_;
  holders_ = mark == Mark::in_step ? holders_ | author : holders_ & ~author;
  author_ = mark == Mark::withdrawn ? 0 : author;
  witnesses_ = state_.replicas & members_;
  is_seed_ = mark == Mark::seed;
  sent_ = 0;
  due_at_ = host_->own_time() + state_.every;
  // The last author may have sent a part just now, and the analysis counts all authors' as one stream.
  outlets_[kPart].free_at = host_->own_time() + outlets_[kPart].gap;
  hold_from(position);
  rebuilder_.abandon();
  keeper_.image().await(position);
  if (const std::size_t size = has_state_ ? keeper_.save() : 0; size > keeper_.image().room().size())
    return give_up_checkpoint(size);
  if (keeper_.in_step()) host_->check_state(state_.name, position, std::as_bytes(keeper_.image().bytes()));
}

// All that have the state find it too large at the same mark. To stop would stop them all, so they fly on
// without checkpoints, and nobody comes into step until it fits again.
inline void Replica::give_up_checkpoint([[maybe_unused]] std::size_t size) {
  author_ = 0;
#ifdef KESTREL_FIRMWARE
  host_->check(false, "its state needs more than the `bytes` of its [[state]]");
#else
  host_->check(false, "the state " + state_.name +
                          " needs more than the `bytes` of its [[state]]: at least " + std::to_string(size));
#endif
}

// Every witness has the same backlog, so all know whether the joiners have come into step.
inline void Replica::on_last_part(Position position) {
  marks_in_a_row_ = 0;
  holders_ = backlog_.overflowed() ? author_ : witnesses_;
  last_author_ = std::exchange(author_, 0);
  if (last_author_ == me_ && (!receipt_ || receipt_->floor == receipt_->checkpoint)) {
    unaccepted_ = position;
    receipt_ = {keeper_.image().mark(), receipted_};
  }
  if (!has_state_ || keeper_.image().differs()) {
    if (!keeper_.has_witness())  // the simulator has compared them already
      host_->check(!keeper_.in_step() || is_seed_, "its replicated state differs from another replica's");
    keeper_.leave_step();
    has_state_ = !backlog_.overflowed();
    if (has_state_) {
      keeper_.load();
      apply_backlog(0);
    }
  }
  hold_from(position);
  if (has_state_ && !keeper_.in_step()) keeper_.enter_step(position);
}

// The first of a membership knows of no earlier one to name. The next may never come, so it is sent again
// once it is accepted, and then names itself.
inline void Replica::on_receipt(Position position, Receipt receipt, NodeSet sender) {
  receipted_ = std::max(receipted_, receipt.checkpoint);
  rebuilder_.on_receipt(position, receipt);
  if (sender != me_ || receipt.floor != 0 || receipt_) return;
  unaccepted_ = position;
  receipt_ = {receipt.checkpoint, receipt.checkpoint};
}

inline void Replica::apply_backlog(Position from) {
  backlog_.for_each([&](Position position, const Entry& input) {
    if (position >= from) keeper_.apply(position, input);
  });
}

// What it has delivered may not be in the log, so it starts again from a checkpoint. A rebuild can go on.
inline void Replica::on_excluded() {
  members_ = holders_ = author_ = last_author_ = 0;
  expects_since_ = kNever;
  receipted_ = 0;
  has_state_ = has_seen_mark_ = marking_ = rebuilds_ = false;
  receipt_.reset();
  keeper_.leave_step();
}

// That shows that all before it in the era is accepted too.
inline void Replica::on_accept(Position position) {
  if (position == unaccepted_) unaccepted_ = kNowhere;
}

inline void Replica::on_refuse(StreamId stream) {
  if (stream == outlets_[kMark].stream) marking_ = false;
  if (stream == outlets_[kPart].stream) sent_ = 0;
}

inline Rebuilder::Outlook Replica::outlook() const {
  return {host_->own_time(), end_, held_from_, members_ != 0 && elders_ == 0, (computers_ & ~members_) == 0};
}

inline Nanos Replica::work() {
  next_work_ = kNever;
  rebuilds_ = false;
  if (members_ == 0) return kNever;
  doubt_the_silent();
  if (may_rebuild()) rebuild();
  if (has_state_) publish();
  if (!has_state_ && author_ == me_) send_mark(Mark::withdrawn);
  if (receipt_ && unaccepted_ == kNowhere && may_send(kReceipt))
    host_->submit(outlets_[kReceipt].stream, std::bit_cast<Receipt::Bytes>(*std::exchange(receipt_, {})));
  return next_work_;
}

// The wait doubles with each mark that comes to nothing, so that a bus which is merely late ends a
// checkpoint.
inline void Replica::doubt_the_silent() {
  constexpr std::size_t kMostDoublings = 6;
  const Nanos now = host_->own_time();
  const bool trusts_another = author_ != me_ && (author_ != 0 || (holders_ & ~me_) != 0);
  const bool is_due = author_ != 0 || !keeper_.in_step() || is_awaited() || now >= due_at_;
  expects_since_ = trusts_another && is_due ? std::min(expects_since_, now) : kNever;
  if (!trusts_another) return;
  const Nanos wait = silence_ * (1 << std::min(marks_in_a_row_, kMostDoublings));
  if (const Nanos until = is_due ? expects_since_ + wait : due_at_; now < until) {
    next_work_ = until;
    return;
  }
  holders_ &= me_;
  author_ = 0;
  expects_since_ = kNever;
  if (backlog_.overflowed()) hold_from(end_);
}

// The eldest has seen all the others join, and so knows that none is in step.
inline void Replica::rebuild() {
  const Rebuilder::Outlook seen = outlook();
  if (!seen.is_eldest && seen.now < joined_at_ + silence_) {
    next_work_ = joined_at_ + silence_;
    return;
  }
  rebuilds_ = true;
  next_work_ = rebuilder_.work(seen);
  if (!rebuilder_.is_done(seen)) return;
  apply_backlog(rebuilder_.next());
  rebuilder_.abandon();
  has_state_ = true;
}

inline void Replica::publish() {
  const NodeSet others = holders_ & ~me_;
  if (author_ == me_) {
    // A joiner need not wait for the end of one that nobody waits for. But one that keeps restarting must not
    // keep all from their end.
    const bool begins_again = keeper_.in_step() && marks_in_a_row_ == 1 && (witnesses_ & ~holders_) == 0 &&
                              (state_.replicas & members_ & ~witnesses_) != 0;
    return begins_again ? send_mark(Mark::in_step) : send_part();
  }
  if (!keeper_.in_step()) {
    if (author_ == 0 && others == 0) send_mark(Mark::seed);
    return;
  }
  const NodeSet leader = (holders_ & last_author_) != 0 ? last_author_ : holders_ & -holders_;
  if ((others != 0 && leader != me_) || (author_ != 0 && !is_seed_)) return;
  send_mark(Mark::in_step, author_ != 0 || is_awaited() ? kLongAgo : due_at_);
}

inline bool Replica::may_send(vehicle::State::Message kind, Nanos earliest) {
  Outlet& outlet = outlets_[kind];
  const Nanos now = host_->own_time();
  const Nanos at = std::max(earliest, outlet.free_at);
  if (now >= at) outlet.free_at = now + outlet.gap;
  next_work_ = std::min(next_work_, now >= at ? outlet.free_at : at);
  return now >= at;
}

inline void Replica::send_mark(Mark mark, Nanos earliest) {
  if (marking_ || !may_send(kMark, earliest)) return;
  marking_ = true;
  host_->submit(outlets_[kMark].stream, std::array{static_cast<std::uint8_t>(mark)});
}

inline void Replica::send_part() {
  const Image& image = keeper_.image();
  sent_ = std::max(sent_, image.taken());
  if (sent_ >= std::min(image.parts(), image.taken() + window_) || !may_send(kPart)) return;
  std::array<std::uint8_t, vehicle::State::kLargestPart> room;
  host_->submit(outlets_[kPart].stream, image.part(sent_++, room));
}

}  // namespace kestrel::node
