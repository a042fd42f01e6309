// Rebuilds a state from the log, when no replica has it: the last checkpoint, and the inputs since.
// Freestanding.
//
// It *looks* for the newest receipt, and then replays the state's streams from that checkpoint. Any entry of
// any disk is agreed, so it is applied as it comes. A position that has no entry is passed only once the
// replay has shown that nothing there is or will be accepted. Until then the rebuilder is *blocked*, and only
// `patience_ms` lets it go on.
#pragma once

#include "node/state/keeper.hpp"

namespace kestrel::node {

class Rebuilder {
 public:
  // What it goes by.
  struct Outlook {
    Nanos now{};
    Position end = 0;        // of what this node has delivered
    Position held_from = 0;  // its backlog has every input from here on
    bool is_eldest = false;  // no replica can be in step unknown to it
    bool all_computers = false;
  };

  Rebuilder(Keeper& keeper, protocol::Store* disk, std::span<std::uint8_t> room)
      : keeper_(keeper), state_(keeper.state()), disk_(disk), gathered_(room) {}

  // The state or the image is about to be used for something else.
  void abandon() {
    phase_ = Phase::idle;
    must_look_ = true;
    wish_ = asked_ = std::nullopt;
    blocked_since_ = kNever;
    retry_at_ = kLongAgo;
  }
  void on_receipt(Position position, Receipt receipt) {
    if (receipt.checkpoint <= std::max(lost_, newest_)) return;
    newest_ = receipt.checkpoint;
    receipt_at_ = position;
  }
  // What was missing may be there now.
  void on_other_computers(Nanos now) {
    computers_since_ = now;
    retry_at_ = kLongAgo;
    pause_ = kLeastPause;
  }

  // Returns when to call again, unless it is done or has a wish.
  Nanos work(const Outlook& outlook);
  // The state then has every input before next().
  [[nodiscard]] bool is_done(const Outlook& outlook) const {
    return phase_ == Phase::following && !must_look_ && !asked_ && next_ >= outlook.held_from;
  }
  // It has been blocked for longer than the disks take to settle a restart, and waits for its next try.
  [[nodiscard]] bool is_resting() const { return is_stuck() && !wish_ && !asked_; }
  [[nodiscard]] Position next() const { return next_; }

  // It lasts until the next work().
  [[nodiscard]] bool has_wish() const { return wish_.has_value(); }
  // Returns whether the host has granted it.
  bool ask(Host& host);
  // `unbroken_end`: see Stack::unbroken_end.
  void on_fetched(Position position, const Entry& entry, Position unbroken_end);
  // The rest of the fetch under way is of no use.
  [[nodiscard]] bool has_enough() const { return !asked_ || has_enough_; }
  void on_fetch_done(const Outlook& outlook, Position unbroken_end);

 private:
  enum class Phase : std::uint8_t {
    idle,
    seeking,  // for the parts of a checkpoint
    following
  };

  static constexpr Nanos kLeastPause = std::chrono::milliseconds(10);
  static constexpr Nanos kLongestPause = std::chrono::milliseconds(320);
  static constexpr Nanos kLongestTry = std::chrono::seconds(5);  // that counts towards the next pause
  // With every computer there, the disks settle a hole in far less.
  static constexpr int kRejoinsToSettle = 5;

  void start_at(Position checkpoint);
  bool pass_to(Position to, Position unbroken_end);
  void finish_image();
  [[nodiscard]] bool is_stuck() const { return blocked_since_ != kNever && pause_ == kLongestPause; }
  [[nodiscard]] Nanos patience_ends(const Outlook& outlook) const;

  Keeper& keeper_;
  const vehicle::State& state_;
  protocol::Store* disk_;
  Backlog gathered_;  // the inputs among the parts
  Phase phase_ = Phase::idle;
  Position base_ = 0;    // the checkpoint that it has begun with, or 0
  Position next_ = 0;    // it has read all before this
  Position newest_ = 0;  // the checkpoint of any receipt, or 0
  Position receipt_at_ = 0;
  Position lost_ = 0;  // one that had a receipt, and yet is not whole in the log
  Position doubt_ = kNowhere;
  bool must_look_ = true;

  std::optional<Fetch> wish_;
  std::optional<Fetch> asked_;
  bool has_enough_ = false;
  bool has_missed_ = false;    // the replay under way has stopped at a hole
  bool passes_holes_ = false;  // its patience had run out when that began

  Nanos blocked_since_ = kNever;
  Nanos looked_at_ = kLongAgo;
  Nanos tried_at_ = kLongAgo;  // when its rest last ended
  Nanos computers_since_ = kLongAgo;
  Nanos retry_at_ = kLongAgo;
  Nanos pause_ = kLeastPause;
};

inline Nanos Rebuilder::work(const Outlook& outlook) {
  wish_.reset();
  if (asked_) return kNever;
  const Nanos patience_end = patience_ends(outlook);
  const Nanos retry_at = tried_at_ < patience_end ? std::min(retry_at_, patience_end) : retry_at_;
  if (outlook.now < retry_at) return retry_at;
  if (std::exchange(retry_at_, kLongAgo) != kLongAgo) tried_at_ = outlook.now;
  // A computer that has come back may have a newer checkpoint, or retention have dropped this one.
  passes_holes_ = outlook.now >= patience_end;
  must_look_ |=
      blocked_since_ != kNever && (looked_at_ < computers_since_ || (is_stuck() && looked_at_ < tried_at_) ||
                                   (passes_holes_ && looked_at_ < blocked_since_));
  if (must_look_) {
    wish_.emplace();
    return kNever;
  }
  if (receipt_at_ >= outlook.end) return kNever;  // a disk can be ahead of the deliveries
  if (phase_ == Phase::idle) doubt_ = lost_ != 0 ? lost_ : kNowhere;
  if (phase_ == Phase::idle || newest_ > base_) start_at(newest_);
  if (phase_ == Phase::seeking && next_ >= outlook.end) {  // more disks were lost than the vehicle tolerates
    doubt_ = lost_ = std::exchange(newest_, 0);
    start_at(0);
  }
  // A checkpoint that began before it joined may end after that.
  const Position end = phase_ == Phase::seeking ? outlook.end : outlook.held_from;
  if (next_ < end) wish_ = {Range{next_, end}};
  return kNever;
}

inline void Rebuilder::start_at(Position checkpoint) {
  phase_ = checkpoint == 0 ? Phase::following : Phase::seeking;
  next_ = base_ = checkpoint;
  gathered_.clear();
  blocked_since_ = kNever;
  passes_holes_ = false;
  if (checkpoint != 0) {
    doubt_ = kNowhere;
    return keeper_.image().await(checkpoint);
  }
  keeper_.reset();
  keeper_.doubt(doubt_);
}

inline bool Rebuilder::ask(Host& host) {
  StreamSet streams;
  Range own{state_.first_stream, state_.first_stream};
  for (; state_.has_stream(own.end); ++own.end) streams.add(own.end);
  for (const StreamId input : state_.inputs) streams.add(input);
  if (!(wish_->range ? wish_->begin(host, streams) : host.fetch_latest_of(own))) return false;
  asked_ = std::exchange(wish_, std::nullopt);
  has_enough_ = has_missed_ = false;
  return true;
}

// The replay has given all that it will before there. False if it may have missed something.
inline bool Rebuilder::pass_to(Position to, Position unbroken_end) {
  const bool was_waited_for = passes_holes_ && (doubt_ != kNowhere || unbroken_end <= asked_->range->first);
  if (unbroken_end < to && !was_waited_for) {
    to = std::max(next_, unbroken_end);
    has_enough_ = has_missed_ = true;
  } else if (unbroken_end < to) {
    doubt_ = std::min(doubt_, std::max(next_, unbroken_end));
    if (phase_ == Phase::following) keeper_.doubt(doubt_);
  }
  if (to > next_ && doubt_ == kNowhere) {
    blocked_since_ = kNever;
    pause_ = kLeastPause;
  }
  next_ = to;
  return !has_missed_;
}

inline void Rebuilder::on_fetched(Position position, const Entry& entry, Position unbroken_end) {
  if (state_.is(vehicle::State::kReceipt, entry.stream)) on_receipt(position, Receipt::read(entry.bytes()));
  if (has_enough() || !asked_->range) return;
  if (newest_ > base_) {  // the look was too early, and there may be any number more
    has_enough_ = must_look_ = true;
    return;
  }
  if (!pass_to(position + 1, unbroken_end)) return;
  if (state_.has_input(entry.stream))
    phase_ == Phase::seeking ? gathered_.push(position, entry) : keeper_.apply(position, entry);
  if (phase_ == Phase::seeking && state_.is(vehicle::State::kPart, entry.stream) &&
      keeper_.image().take(position, entry.bytes()))
    finish_image();
}

inline void Rebuilder::finish_image() {
  phase_ = Phase::following;
  keeper_.load();
  keeper_.doubt(doubt_);
  gathered_.for_each([this](Position position, const Entry& input) { keeper_.apply(position, input); });
  has_enough_ = gathered_.overflowed();
  next_ = std::min(next_, gathered_.full_at());
}

inline Nanos Rebuilder::patience_ends(const Outlook& outlook) const {
  if (!state_.patience || !outlook.is_eldest || blocked_since_ == kNever) return kNever;
  const Nanos least =
      outlook.all_computers ? kRejoinsToSettle * keeper_.vehicle().hardware.rejoin_time() : Nanos{0};
  return std::max(blocked_since_ + *state_.patience, std::max(blocked_since_, computers_since_) + least);
}

inline void Rebuilder::on_fetch_done(const Outlook& outlook, Position unbroken_end) {
  if (asked_ && asked_->range && !has_enough_) pass_to(asked_->range->end, unbroken_end);
  const std::optional<Fetch> asked = std::exchange(asked_, std::nullopt);
  if (asked && !asked->range) {
    if (disk_ != nullptr)
      for_each_receipt(state_, *disk_, [this](Position position, Receipt one) { on_receipt(position, one); });
    looked_at_ = outlook.now;
    must_look_ = false;
  } else if (asked && has_missed_) {
    blocked_since_ = std::min(blocked_since_, outlook.now);
    // The program's own replay needs about as long as that try to get anywhere.
    const Nanos took = is_stuck() ? std::min(outlook.now - tried_at_, kLongestTry) : Nanos{0};
    retry_at_ = outlook.now + std::max(pause_, took);
    pause_ = std::min(2 * pause_, kLongestPause);
  }
}

}  // namespace kestrel::node
