// The commands of one segment, as either gateway keeps them. Freestanding.
//
// The log says which gateway is the *writer*. It writes a command without `repeat` only once the log has a
// *licence* for it. So its heir knows from the log alone which commands cannot have been written. The others
// are *tried*: the heir leaves out those that it has heard, and goes by `if_uncertain` for the rest.
// No timer bears on that. Timers only say when to give up.
#pragma once

#include "node/gateway_slot.hpp"
#include "node/segment_mailbox.hpp"

namespace kestrel::node {

class SegmentWriter {
 public:
  // One that it has delivered, and whose fate is not yet in the log.
  struct Command {
    can::Bytes data{};
    Position position = 0;
    Nanos given{};  // kLongAgo if it came late
    Nanos expires{};
    std::uint16_t lane = 0;
    std::optional<Fate> fate{};  // as far as this gateway knows
    bool tried = false;          // an earlier attempt may have succeeded, or may yet
    bool loaded = false;         // this gateway has made one
  };
  static constexpr std::size_t kLeastRoom = 2 * vehicle::kMaxWaitingCommands;

  SegmentWriter(const vehicle::Vehicle& vehicle, SegmentId id, SegmentControllers& controllers,
                std::span<GatewaySlot> slots, std::span<Command> lent)
      : vehicle_(vehicle),
        segment_(vehicle.segments[id]),
        slots_(slots),
        room_(lent.size() > own_.size() ? lent : own_),
        mailbox_(vehicle, id, controllers),
        longest_wait_(vehicle.longest_command_wait(segment_)) {}

  // Since when the other gateway has owed a command that this one has not heard, or kNever.
  [[nodiscard]] Nanos owed_since() const {
    const auto first =
        std::ranges::find_if(waiting(), [](const Command& one) { return one.given != kLongAgo; });
    return writes_ || first == waiting().end() ? kNever : first->given;
  }

  // The log, in its order.

  // It knows nothing of the commands before that. Without `logged`, the nodes do not agree on positions, so
  // there are no licences or fates.
  void on_joining(Position position, bool writes, bool logged);
  // The other gateway has joined there, and so holds no earlier command.
  void on_standby_joining(Position position) { shared_from_ = position; }
  // The other gateway is gone without a word.
  void inherit(Nanos now);
  // The other gateway has taken this one for gone.
  void resign() { despairs_ = writes_ = inherits_ = gives_up_ = yielded_ = false; }
  // It writes nothing more, and forgets what it holds.
  void stand_down();
  void on_command(Position position, std::uint16_t lane, const Entry& message, Nanos now);
  void on_report(const SegmentReport& report, bool own, bool paired);

  // Its own reports.

  [[nodiscard]] Wish wish(const Standing& standing) const;
  void on_submitted(const SegmentReport& report, Nanos now);
  void on_refused();
  // It is to yield as soon as it can.
  void shed() { gives_up_ = writes_; }

  // How many commands have been told as written, since the last call, whose frames a full queue may have
  // lost.
  std::uint32_t take_unheard() { return std::exchange(unheard_, 0); }

  void on_segment(const can::Event& event, Nanos now);
  // Call after any of those, and again at the time that it returns.
  Nanos act(Nanos now, const Standing& standing);

 private:
  static constexpr int kMostChanges = 3;
  static constexpr Nanos kLookAgain = std::chrono::milliseconds(1);  // at what no event tells it of

  void hear(const can::Frame& frame, Nanos now);
  void take(const std::optional<SegmentMailbox::Outcome>& outcome);
  void count_licence_wait(Nanos now);
  void give_up_on_expired(Nanos now);
  Nanos watch_mailbox(Nanos now, const Standing& standing);
  Nanos write_next(Nanos now, const Standing& standing);
  void forget_through(Position last);
  void move_set_points(SetPoint::State from, SetPoint::State to);
  [[nodiscard]] Nanos expiry(const Command& one) const;
  [[nodiscard]] Nanos keeps_job_until() const;
  [[nodiscard]] bool wants_to_yield() const { return gives_up_ || despairs_; }

  [[nodiscard]] const vehicle::Mapping& mapping_of(const Command& one) const {
    return segment_.mappings[one.lane];
  }
  [[nodiscard]] can::Frame frame_of(const Command& one) const {
    return vehicle_.streams[mapping_of(one).stream].frame_with(one.data);
  }
  [[nodiscard]] bool is_licensed(const Command& one) const {
    return !logged_ || mapping_of(one).repeat || one.position <= licence_;
  }
  [[nodiscard]] SetPoint* set_point_of(const Command& one) const {
    std::optional<SetPoint>& newest = slots_[one.lane].set_point;
    return newest && newest->position == one.position ? &*newest : nullptr;
  }
  [[nodiscard]] std::span<Command> commands() const { return room_.first(size_); }
  // From the first that has no fate.
  [[nodiscard]] std::span<Command> waiting() const {
    return {std::ranges::find(commands(), std::optional<Fate>{}, &Command::fate), commands().end()};
  }
  [[nodiscard]] Command* find(Position position) const {
    const auto found = std::ranges::find(commands(), position, &Command::position);
    return found == commands().end() ? nullptr : &*found;
  }
  // For so long its controller may fail before it yields.
  [[nodiscard]] Nanos patience() const {
    return std::max(std::min(vehicle_.bound.removal, segment_.command_timeout), segment_.least_timeout()) / 2;
  }

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  std::span<GatewaySlot> slots_;
  std::array<Command, kLeastRoom> own_{};
  std::span<Command> room_;
  std::size_t size_ = 0;
  SegmentMailbox mailbox_;
  Nanos longest_wait_;
  // Commands up to that position which it does not hold may still lack their fate, which is that one.
  std::optional<std::pair<Position, Fate>> forgotten_;
  Position licence_ = 0;
  Position shared_from_ = 0;
  Position told_ = 0;  // the log has the fates up to there
  Nanos reported_at_ = kLongAgo;
  Nanos unlicensed_since_ = kNever;  // the next command
  Nanos quiet_at_ = kLongAgo;        // until then the other gateway may still be writing
  Nanos restores_until_ = kLongAgo;  // the set point in the mailbox
  Nanos run_ends_ = kNever;
  Nanos overrun_at_ = kLongAgo;
  std::uint32_t unheard_ = 0;
  bool logged_ = true;
  bool writes_ = false;
  bool inherits_ = false;  // it has yet to catch up with what it has inherited
  bool gives_up_ = false;  // it is leaving
  bool despairs_ = false;  // its controller fails, and a report would go at once
  bool yielded_ = false;   // in a report that is under way
};

inline void SegmentWriter::on_joining(Position position, bool writes, bool logged) {
  licence_ = told_ = position;
  shared_from_ = 0;
  writes_ = writes;
  logged_ = logged;
  // On stock adapters it reports even if there can be none, which shows the checker that it makes reports.
  const bool may_be_open =
      position != 0 && std::ranges::any_of(segment_.mappings, &vehicle::Mapping::command);
  if (logged && (may_be_open || vehicle_.hardware.is_stock())) forgotten_ = {position, Fate::uncertain};
}

// The newest set points are written again even if they were heard, since that does no harm.
inline void SegmentWriter::inherit(Nanos now) {
  gives_up_ = false;
  if (std::exchange(writes_, true)) return;
  inherits_ = true;
  quiet_at_ = now + mailbox_.attempt_time() + 2 * vehicle_.hardware.reaction;
  for (GatewaySlot& slot : slots_) {
    if (slot.set_point) slot.set_point->state = SetPoint::State::to_restore;
  }
  for (Command& one : commands()) {
    one.tried |= is_licensed(one);
    if (mapping_of(one).repeat && set_point_of(one) == nullptr) one.fate = one.fate.value_or(Fate::uncertain);
  }
}

inline void SegmentWriter::stand_down() {
  despairs_ = writes_ = inherits_ = gives_up_ = yielded_ = false;
  size_ = 0;
  for (GatewaySlot& slot : slots_) slot.set_point.reset();
}

inline void SegmentWriter::on_command(Position position, std::uint16_t lane, const Entry& message,
                                      Nanos now) {
  if (size_ == room_.size()) {
    const Command& oldest = room_[0];
    const Fate fate = oldest.fate.value_or(Fate::uncertain);
    if (logged_ && oldest.position > told_)
      forgotten_ = {oldest.position, forgotten_ && forgotten_->second != fate ? Fate::uncertain : fate};
    forget_through(oldest.position);
  }
  const Nanos given = message.late ? kLongAgo : now;
  const Command& one =
      room_[size_++] = {message.data, position, given, given + segment_.command_timeout, lane};
  const can::Frame frame = frame_of(one);
  for (GatewaySlot& slot : slots_) {
    if (slot.set_point && slot.set_point->frame.arbitration_key() == frame.arbitration_key())
      slot.set_point.reset();
  }
  if (mapping_of(one).repeat && !message.late) slots_[lane].set_point = {frame, position};
}

inline void SegmentWriter::on_report(const SegmentReport& report, bool own, bool paired) {
  if (own != writes_) return;  // it was under way as the job was taken
  if (logged_ && report.has_fate()) {
    told_ = report.through;
    if (forgotten_ && forgotten_->first <= told_) forgotten_.reset();
    for (GatewaySlot& slot : slots_) {
      if (!slot.set_point || slot.set_point->position > told_) continue;
      if (!std::exchange(slot.set_point->told, true) && report.fate() == Fate::dropped)
        slot.set_point.reset();
    }
    // The frames of the written ones may still be in the controller's queue.
    for (Command& one : commands()) {
      if (one.position <= told_ && report.fate() != Fate::written) one.fate = report.fate();
    }
  }
  licence_ = report.licence;
  if (own) move_set_points(SetPoint::State::reported, SetPoint::State::to_restore);
  if (!report.yields) return;
  writes_ = !(own && paired);
  inherits_ = gives_up_ = yielded_ = false;
  mailbox_.forget_failures();
  for (Command& one : commands()) {
    one.tried |= !logged_ || one.position <= licence_;
    if (logged_ && one.position > told_ && one.fate == Fate::dropped) one.fate.reset();  // the heir decides
  }
}

inline Wish SegmentWriter::wish(const Standing& standing) const {
  // The next report that the rate allows is kept for the yield.
  if (!writes_ || !standing.caught_up || (wants_to_yield() && !mailbox_.is_empty())) return {};
  const std::span<Command> decided = commands().first(size_ - waiting().size());
  SegmentReport report{.licence = wants_to_yield() || standing.holds_back ? licence_ : standing.seen};
  const auto tell = [&](Position position, Fate fate) {
    if (report.has_fate() && report.fate() != fate) return false;
    report.kind = SegmentReport::kind_of(fate);
    report.through = position;
    return true;
  };
  // A report has one fate. If fates change faster than reports can go, it says less so as to keep up.
  int changes = 0;
  for (std::size_t place = 1; place < decided.size(); ++place)
    changes += decided[place].fate != decided[place - 1].fate ? 1 : 0;
  const bool folds = changes > kMostChanges;
  if (forgotten_) tell(forgotten_->first, folds ? Fate::uncertain : forgotten_->second);
  const auto untold = std::ranges::find_if_not(
      decided, [&](const Command& one) { return tell(one.position, folds ? Fate::uncertain : *one.fate); });
  // The heir finds the other fates out for itself, but might write such a command again.
  report.yields = wants_to_yield() && std::none_of(untold, decided.end(), [&](const Command& one) {
                    return one.fate == Fate::written && !mapping_of(one).repeat;
                  });
  if (report.yields) {
    // It takes its licence back, for all that it knows to be untouched.
    report.licence = told_;
    for (const Command& one : commands()) {
      if (one.tried || one.fate.value_or(Fate::dropped) != Fate::dropped) report.licence = one.position;
    }
  }
  const auto is_plain = [&](const Command& one) {
    return mapping_of(one).repeat && one.fate == Fate::written;
  };
  const auto needs_licence = [&](const Command& one) {
    return !is_licensed(one) && one.position <= report.licence;
  };
  const auto is_overwritten = [](const GatewaySlot& slot) {
    return slot.set_point && slot.set_point->state == SetPoint::State::overwritten;
  };
  if (report.yields || std::ranges::any_of(waiting(), needs_licence) ||
      std::ranges::any_of(slots_, is_overwritten))
    return {report, kLongAgo};
  if (!report.has_fate()) return {};
  // Set points come often, and one report does for many.
  const bool may_wait = !wants_to_yield() && !standing.going && std::ranges::all_of(decided, is_plain) &&
                        decided.size() < vehicle::kMaxWaitingCommands;
  return {report, may_wait ? reported_at_ + vehicle_.hardware.report_interval() : kLongAgo};
}

inline void SegmentWriter::on_submitted(const SegmentReport& report, Nanos now) {
  reported_at_ = now;
  yielded_ = report.yields;
  despairs_ = false;
  move_set_points(SetPoint::State::overwritten, SetPoint::State::reported);
}

inline void SegmentWriter::on_refused() {
  yielded_ = false;
  move_set_points(SetPoint::State::reported, SetPoint::State::overwritten);
}

inline void SegmentWriter::on_segment(const can::Event& event, Nanos now) {
  if (event.kind == can::EventKind::overrun) overrun_at_ = now;
  take(mailbox_.on_event(event, now));
  if (event.kind == can::EventKind::received) hear(event.frame, now);
}

inline void SegmentWriter::take(const std::optional<SegmentMailbox::Outcome>& outcome) {
  using enum SegmentMailbox::Outcome::Kind;
  Command* one = outcome ? find(outcome->position) : nullptr;
  if (one == nullptr || outcome->kind == withdrawn) return;
  one->loaded = true;
  if (outcome->kind == unknown) {
    one->tried = true;
  } else if (!one->fate || !mapping_of(*one).repeat) {
    one->fate = one->tried && !mapping_of(*one).repeat ? Fate::uncertain : Fate::written;
    if (SetPoint* newest = set_point_of(*one)) newest->state = SetPoint::State::in_place;
  }
}

// The other gateway writes in order, so the frame is the first command with those bytes, and none before that
// is still to come. If another has the same bytes, the frame may as well be that one's.
inline void SegmentWriter::hear(const can::Frame& frame, Nanos now) {
  for (GatewaySlot& slot : slots_) {
    if (writes_ && slot.set_point && slot.set_point->state == SetPoint::State::in_place &&
        slot.set_point->frame.arbitration_key() == frame.arbitration_key() && slot.set_point->frame != frame)
      slot.set_point->state = SetPoint::State::overwritten;
  }
  bool sure = !forgotten_;
  for (Command& one : commands()) {
    if (frame_of(one) != frame) continue;
    if (one.fate) {
      sure = false;
      continue;
    }
    if (writes_ ? !one.tried : !is_licensed(one)) return;
    quiet_at_ = now + 2 * (mailbox_.attempt_time() + vehicle_.hardware.reaction);
    sure &= !one.loaded && (mailbox_.is_empty() || mailbox_.position() != one.position);
    one.fate = sure ? Fate::written : Fate::uncertain;
    if (mapping_of(one).repeat) return;
    for (Command& earlier : std::span(room_.data(), &one))
      earlier.fate = earlier.fate.value_or(Fate::uncertain);
    return;
  }
}

inline Nanos SegmentWriter::act(Nanos now, const Standing& standing) {
  take(mailbox_.poll(now));
  if (standing.caught_up && logged_) {
    for (const Command& one : commands()) {
      if (one.position > told_) break;
      unheard_ += one.fate || one.given > overrun_at_ + vehicle_.bound.removal ? 0 : 1;
    }
    forget_through(told_);
  }
  if (!logged_) {
    const auto is_over = [&](const Command& one) { return one.fate || one.given + longest_wait_ <= now; };
    while (size_ != 0 && is_over(room_[0])) forget_through(room_[0].position);
  }
  if (!writes_) {
    mailbox_.withdraw(now);
    mailbox_.forget_failures();
    // It may yet have to write them, so the node has work left.
    const Nanos needed_until = size_ == 0 ? kLongAgo : commands().back().given + longest_wait_;
    return std::min(mailbox_.due(), needed_until > now ? needed_until : kNever);
  }
  if (!standing.caught_up) return mailbox_.due();
  // It goes on trying for as long as it could not yield anyway.
  despairs_ = standing.paired && standing.may_report &&
              (despairs_ || (mailbox_.failing_for(now) >= patience() && now >= keeps_job_until()));
  gives_up_ &= standing.paired;
  run_ends_ = standing.run_ends;
  count_licence_wait(now);
  const Nanos next = write_next(now, standing);
  return std::min(next, mailbox_.due());
}

// To yield is to lose the commands that only this gateway holds. So it goes on trying those, for as long as
// that leaves the other gateway time for the ones that both hold.
inline Nanos SegmentWriter::keeps_job_until() const {
  bool holds_alone = false;
  for (const Command& one : waiting()) {
    if (one.fate || (mapping_of(one).repeat && set_point_of(one) == nullptr)) continue;
    if (one.position > shared_from_)
      return holds_alone ? one.given + segment_.command_timeout - 2 * patience() : kLongAgo;
    holds_alone = true;
  }
  return holds_alone ? kNever : kLongAgo;
}

// A command's timeout is for the segment, so it does not run while the log is awaited.
inline void SegmentWriter::count_licence_wait(Nanos now) {
  if (!waiting().empty() && !is_licensed(waiting()[0])) {
    unlicensed_since_ = std::min(unlicensed_since_, now);
  } else if (const Nanos since = std::exchange(unlicensed_since_, kNever); since != kNever) {
    for (Command& one : waiting()) one.expires += now - std::max(since, one.given);
  }
}

inline Nanos SegmentWriter::expiry(const Command& one) const {
  const Nanos latest = std::min(one.given + longest_wait_, run_ends_);
  return inherits_ || !is_licensed(one) ? latest : std::min(one.expires, latest);
}

inline void SegmentWriter::give_up_on_expired(Nanos now) {
  for (Command& one : waiting()) {
    if (one.fate) continue;
    if (expiry(one) > now && !(one.tried && mapping_of(one).at_most_once)) return;
    one.fate = one.tried ? Fate::uncertain : Fate::dropped;
    if (!one.tried && set_point_of(one) != nullptr) slots_[one.lane].set_point.reset();
  }
  inherits_ = false;
}

inline Nanos SegmentWriter::watch_mailbox(Nanos now, const Standing& standing) {
  const Command* one = find(mailbox_.position());
  const Nanos expires = std::max(one != nullptr && !one->fate ? expiry(*one) : kLongAgo, restores_until_);
  if (expires <= now || wants_to_yield() || !standing.in_group) mailbox_.withdraw(now);
  if (!mailbox_.is_trying()) return kNever;
  return std::min(expires, now + std::max(patience() - mailbox_.failing_for(now), kLookAgain));
}

inline Nanos SegmentWriter::write_next(Nanos now, const Standing& standing) {
  if (yielded_) return kNever;
  if (!mailbox_.is_empty()) return watch_mailbox(now, standing);
  give_up_on_expired(now);
  count_licence_wait(now);
  if (wants_to_yield()) return kNever;
  const Command* head = waiting().empty() ? nullptr : waiting().data();
  // In the agreed order, and so before a command that came after it.
  SetPoint* restored = nullptr;
  for (GatewaySlot& slot : slots_) {
    if (!slot.set_point || slot.set_point->state != SetPoint::State::to_restore) continue;
    const Position before = restored != nullptr ? restored->position
                            : head != nullptr   ? head->position
                                                : ~Position{0};
    if (slot.set_point->position < before) restored = &*slot.set_point;
  }
  if (restored == nullptr && (head == nullptr || !is_licensed(*head)))
    return head != nullptr ? expiry(*head) : kNever;
  if (now < quiet_at_) return quiet_at_;
  if (!standing.in_group || !standing.sure) return now + kLookAgain;
  if (restored != nullptr) {
    restored->state = SetPoint::State::in_place;
    restores_until_ = now + segment_.command_timeout;
    mailbox_.load(restored->frame, restored->position, now);
  } else {
    restores_until_ = kLongAgo;
    mailbox_.load(frame_of(*head), head->position, now);
  }
  return watch_mailbox(now, standing);
}

inline void SegmentWriter::forget_through(Position last) {
  const auto gone = std::ranges::upper_bound(commands(), last, {}, &Command::position) - commands().begin();
  size_ = std::shift_left(commands().begin(), commands().end(), gone) - commands().begin();
}

inline void SegmentWriter::move_set_points(SetPoint::State from, SetPoint::State to) {
  for (GatewaySlot& slot : slots_) {
    if (slot.set_point && slot.set_point->state == from) slot.set_point->state = to;
  }
}

}  // namespace kestrel::node
