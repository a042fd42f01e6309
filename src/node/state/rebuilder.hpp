// Rebuilds a state from the log, when no replica has it: the last checkpoint, and the inputs since.
// Freestanding.
//
// Any entry of any disk is agreed, so it can be applied. A position that has no entry is passed only once a
// final replay has shown that nothing there is or will be accepted. Until then the rebuilder is *blocked*,
// and only `patience_ms` lets it go on. A computer reads its own disk, and asks the others only for the gaps.
// Its replays are of the state's streams alone.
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
    // Until then it fetches little, since another replica may need only that, and they share the spare time.
    Nanos defers_until = kLongAgo;
  };

  Rebuilder(Keeper& keeper, protocol::Store* disk, std::span<std::uint8_t> room)
      : keeper_(keeper),
        state_(keeper.state()),
        disk_(disk),
        gathered_(room),
        was_blank_(disk != nullptr && disk->blank()) {}

  // The state or the image is about to be used for something else.
  void abandon() {
    phase_ = Phase::idle;
    asked_.reset();
    was_blank_ = false;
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

  // Does a slice of the work. Returns when to call again, unless it is done or has a wish.
  Nanos work(const Outlook& outlook);
  // The state then has every input before next().
  [[nodiscard]] bool is_done(const Outlook& outlook) const {
    return phase_ == Phase::following && !asked_ && next_ >= outlook.held_from;
  }
  // It has been blocked for longer than the disks take to settle a restart.
  [[nodiscard]] bool is_stuck() const { return blocked_since_ != kNever && pause_ == kLongestPause; }
  // It leaves the work to a replica with a better disk, for now.
  [[nodiscard]] bool is_deferring() const { return is_deferring_; }
  [[nodiscard]] Position next() const { return next_; }

  // It lasts until the next work(). Call on_asked if it is granted.
  [[nodiscard]] std::optional<Fetch> wish() const { return phase_ == Phase::idle ? std::nullopt : wish_; }
  void on_asked() { asked_ = std::exchange(wish_, std::nullopt); }
  // Those of its replays.
  [[nodiscard]] StreamSet streams() const;
  void on_fetched(Position position, const Entry& entry);
  // The rest of the fetch under way is of no use.
  [[nodiscard]] bool has_enough() const {
    return !asked_ || (gathered_.overflowed() && (phase_ != Phase::seeking || keeper_.image().is_whole()));
  }
  // See Stack::unbroken_end.
  void on_fetch_done(const Outlook& outlook, Position unbroken_end);

 private:
  enum class Phase : std::uint8_t {
    idle,
    locating,  // it knows of no checkpoint, and has yet to ask
    seeking,   // for the parts of one
    following
  };

  // Of a *near* replay, which is enough for what a restart leaves on other disks alone.
  static constexpr Position kNearPositions = 192;
  // Of its own disk, so that no callback is long. That is over ten times as fast as any bus adds to it.
  static constexpr int kEntriesInASlice = 64;
  static constexpr Nanos kBetweenSlices = std::chrono::microseconds(200);
  static constexpr Nanos kLeastPause = std::chrono::milliseconds(10);
  static constexpr Nanos kLongestPause = std::chrono::milliseconds(320);
  // A newer checkpoint may make the rest needless, or retention have dropped it.
  static constexpr int kReplaysBetweenLooks = 8;
  // With every computer there, the disks settle a hole in far less.
  static constexpr int kRejoinsToSettle = 5;

  Nanos defer(const Outlook& outlook) {
    is_deferring_ = true;
    return outlook.now + kLeastPause;
  }
  void start_at(Position checkpoint);
  void take(Position position, const Entry& entry);
  void advance(Position to);
  [[nodiscard]] Range own_from(Position from) const;
  [[nodiscard]] Position own_hole_end(Position from) const;
  bool read_own_disk(Position end);
  [[nodiscard]] Range next_window(Position end) const;
  [[nodiscard]] bool is_out_of_patience(const Outlook& outlook) const;

  Keeper& keeper_;
  const vehicle::State& state_;
  protocol::Store* disk_;
  Backlog gathered_;  // the inputs that it has read, and not yet applied
  bool was_blank_;    // its disk, at the start. That counts only until the first checkpoint.
  Phase phase_ = Phase::idle;
  Position next_ = 0;    // it has read all before this
  Position newest_ = 0;  // the checkpoint of any receipt, or 0
  Position receipt_at_ = 0;
  Position lost_ = 0;  // one that had a receipt, and yet is not whole in the log
  Position doubt_ = kNowhere;
  bool is_deferring_ = false;
  bool is_far_ = false;  // a near replay has not been enough

  std::optional<Fetch> wish_;
  std::optional<Fetch> asked_;
  int replays_ = 0;  // since it last looked for a checkpoint

  Nanos blocked_since_ = kNever;
  Nanos looked_at_ = kLongAgo;
  Nanos computers_since_ = kLongAgo;
  Nanos retry_at_ = kLongAgo;
  Nanos pause_ = kLeastPause;
};

inline Nanos Rebuilder::work(const Outlook& outlook) {
  wish_.reset();
  is_deferring_ = false;
  if (asked_) return kNever;
  if (disk_ != nullptr)
    for_each_receipt(state_, *disk_, [this](Position position, Receipt one) { on_receipt(position, one); });
  if (receipt_at_ >= outlook.end) return kNever;  // a disk can be ahead of the deliveries
  if (phase_ == Phase::idle) {
    phase_ = Phase::locating;
    doubt_ = lost_ != 0 ? lost_ : kNowhere;
  }
  const Position begun = phase_ == Phase::locating  ? 0
                         : phase_ == Phase::seeking ? keeper_.image().mark()
                                                    : next_;
  if (newest_ > begun) start_at(newest_);
  if (phase_ == Phase::locating && (own_from(0).first == 0 || own_hole_end(0) != 0)) start_at(0);
  const bool defers = outlook.now < outlook.defers_until;
  if (phase_ == Phase::locating) {
    if (defers) return defer(outlook);  // its disk may yet show where the log begins
    wish_.emplace();
    return kNever;
  }
  // A checkpoint that began before it joined may end after that.
  const Position end = phase_ == Phase::seeking ? outlook.end : outlook.held_from;
  if (next_ >= end && phase_ == Phase::seeking) {  // more disks were lost than the vehicle tolerates
    doubt_ = lost_ = std::exchange(newest_, 0);
    start_at(0);
    return outlook.now;
  }
  if (next_ >= end) return kNever;
  if (read_own_disk(end)) return outlook.now + kBetweenSlices;
  if (outlook.now < retry_at_) return retry_at_;
  // A far replay is as long as all that has followed the checkpoint, and there may be a newer one.
  is_far_ &= own_hole_end(next_) == next_;
  // A new disk is still being refilled, so it may have any number of gaps before the end.
  if (defers && (is_far_ || (was_blank_ && newest_ != 0))) return defer(outlook);
  const bool must_look = (is_far_ && looked_at_ < computers_since_) ||
                         (is_out_of_patience(outlook) && looked_at_ < blocked_since_);
  wish_ = (replays_ >= kReplaysBetweenLooks && !defers) || must_look ? Fetch{} : Fetch{next_window(end)};
  return kNever;
}

inline void Rebuilder::start_at(Position checkpoint) {
  phase_ = checkpoint == 0 ? Phase::following : Phase::seeking;
  next_ = checkpoint;
  gathered_.clear();
  is_far_ = false;
  replays_ = 0;
  blocked_since_ = kNever;
  if (checkpoint != 0) {
    doubt_ = kNowhere;
    return keeper_.image().await(checkpoint);
  }
  keeper_.reset();
  advance(0);
}

inline void Rebuilder::take(Position position, const Entry& entry) {
  if (state_.has_input(entry.stream)) gathered_.push(position, entry);
  if (phase_ == Phase::seeking && state_.is(vehicle::State::kPart, entry.stream))
    keeper_.image().take(position, entry.bytes());
}

// It has taken all that there is before `to`.
inline void Rebuilder::advance(Position to) {
  if (to > next_ && doubt_ == kNowhere) blocked_since_ = kNever;
  gathered_.cut(next_ = to);
  if (phase_ == Phase::seeking) {
    if (!keeper_.image().is_whole()) return;
    keeper_.load();
    phase_ = Phase::following;
  }
  if (doubt_ != kNowhere) keeper_.doubt(doubt_);
  gathered_.for_each([this](Position position, const Entry& input) { keeper_.apply(position, input); });
  next_ = std::min(next_, gathered_.full_at());
  gathered_.clear();
}

// The first entries that its own disk holds. Those whose place it has closed are left to a replay to judge.
inline Range Rebuilder::own_from(Position from) const {
  constexpr Range kNone{kNowhere, kNowhere};
  for (Range held; disk_ != nullptr && (held = disk_->held_from(from).value_or(kNone)).first != kNowhere;) {
    const Range closed = disk_->closed_from(held.first).value_or(kNone);
    if (closed.first > held.first) return {held.first, std::min(held.end, closed.first)};
    from = closed.end;
  }
  return kNone;
}

// Returns whether it has got on.
inline bool Rebuilder::read_own_disk(Position end) {
  const Range own = own_from(next_);
  if (own.first != next_) return false;
  end = std::min({end, own.end, next_ + kEntriesInASlice});
  Position position = next_;
  for (protocol::Entry stored; position < end && disk_->read(position, {&stored, 1}) == 1; ++position) {
    Entry entry = Entry::from(stored);
    entry.stream = keeper_.vehicle().original(entry.stream);
    take(position, entry);
  }
  if (position == next_) return false;
  is_far_ = false;
  advance(position);
  return true;
}

// Of what its own disk has closed from there on.
inline Position Rebuilder::own_hole_end(Position from) const {
  const Range closed = disk_ != nullptr ? disk_->closed_from(from).value_or(Range{}) : Range{};
  return closed.first == from ? std::max(closed.end, from) : from;
}

inline Range Rebuilder::next_window(Position end) const {
  Position limit = own_hole_end(next_);
  if (limit == next_) limit = is_far_ ? end : next_ + kNearPositions;
  return {next_, std::min({limit, end, own_from(next_ + 1).first})};
}

inline StreamSet Rebuilder::streams() const {
  StreamSet found;
  for (const StreamId input : state_.inputs) found.add(input);
  for (StreamId id = state_.first_stream; state_.has_stream(id); ++id) found.add(id);
  return found;
}

inline void Rebuilder::on_fetched(Position position, const Entry& entry) {
  if (state_.is(vehicle::State::kReceipt, entry.stream)) on_receipt(position, Receipt::read(entry.bytes()));
  if (asked_ && asked_->range) take(position, entry);
}

inline bool Rebuilder::is_out_of_patience(const Outlook& outlook) const {
  if (!state_.patience || !outlook.is_eldest || blocked_since_ == kNever) return false;
  const Nanos least =
      outlook.all_computers ? kRejoinsToSettle * keeper_.vehicle().hardware.rejoin_time() : Nanos{0};
  return outlook.now >= blocked_since_ + *state_.patience &&
         outlook.now >= std::max(blocked_since_, computers_since_) + least;
}

inline void Rebuilder::on_fetch_done(const Outlook& outlook, Position unbroken_end) {
  const std::optional<Fetch> asked = std::exchange(asked_, std::nullopt);
  if (!asked) return;
  if (!asked->range) {
    replays_ = 0;
    looked_at_ = outlook.now;
    if (phase_ == Phase::locating && newest_ == 0) start_at(0);
    return;
  }
  ++replays_;
  const Position end = asked->range->end;
  Position sure_to = std::clamp(unbroken_end, next_, end);
  if (sure_to == next_ && is_out_of_patience(outlook) && looked_at_ >= blocked_since_) {
    doubt_ = std::min(doubt_, sure_to);
    sure_to = end;
  } else if (sure_to == next_) {
    blocked_since_ = std::min(blocked_since_, outlook.now);
    retry_at_ = outlook.now + std::exchange(pause_, std::min(2 * pause_, kLongestPause));
  }
  is_far_ = (sure_to == end && own_hole_end(end - 1) != end) || gathered_.full_at() < sure_to;
  advance(sure_to);
}

}  // namespace kestrel::node
