// When a log that has stopped moving is doubted, and when it is given up.
//
//   moving -> doubted -> carrying
//
// A computer that doubts its log stands. Once a majority has, one of them may be carrying the log on, and
// every node waits longer for that. Progress ends the stall. Otherwise the log is given up in the end.
#pragma once

#include "protocol/core/planned.hpp"

namespace kestrel::protocol::core {

class Stall : Planned {
 public:
  enum class State : std::uint8_t { moving, doubted, carrying };
  // What a node would lose with its log.
  enum class Stake : std::uint8_t { nothing, trusted_log, membership, vote };

  struct Timeouts {
    Nanos doubt = kNever;
    Nanos give_up = kNever;
  };
  // What the node has heard: see Quorum and Line.
  struct Channel {
    Nanos calm_at = kLongAgo;       // no jam explains a silence from then on
    Nanos quorum_since = kLongAgo;  // a majority of the computers can be heard,
    Nanos quorum_until = kNever;    // as far as it knows
    Nanos last_heard = kLongAgo;    // of any other node
    bool borne_alone = false;       // there is a burst, and only one computer
  };
  // What a computer that has a vote knows besides.
  struct Voter {
    Nanos in_vain_since = kNever;  // its vouch has made no majority, and another stands or has another log
    Nanos last_burst = kLongAgo;   // of errors, vetoes or urgent data
    bool beats_pass = false;       // since the last jam, and no vouch differs
  };
  // And one that stands.
  struct Stander {
    Nanos stood_at{};
    Nanos news_at = kLongAgo;     // from another that stands
    bool hopeless = false;        // its log can have no majority
    Nanos cut_off_at = kLongAgo;  // and could get no news
    Nanos lease_ends = kNever;    // if the carry makes no headway
  };

  explicit Stall(const Plan& plan) : Planned(plan) {}

  void on_progress(Nanos at) {
    moved_at_ = at;
    doubted_at_ = kNever;
    called_at_ = questioned_at_ = kLongAgo;
    standing_ = 0;
  }
  // Nothing has been confirmed, but a snapshot has had the bus until then.
  void excuse_until(Nanos at) { moved_at_ = at; }
  // A carry's heirs cannot vouch before they have had a snapshot.
  void on_carry() { anchors_ = 0; }
  void on_heirs_anchor() { ++anchors_; }
  void on_heirs_part(Nanos at) {
    if (anchors_ <= kSnapshotsForHeirs) excuse_until(at);
  }
  // False if it was in doubt already.
  bool doubt(Nanos now);
  // That computer stands with this log's confirmed prefix.
  void on_stand(Seat seat) { standing_ |= seat_bit(seat); }
  // One that stands is still at work on a carry.
  void on_call(Nanos at) { called_at_ = at; }
  // It is asked only once a majority has stood.
  void on_question(Nanos at) { called_at_ = questioned_at_ = at; }
  // These crowd out the calls, and so count as them.
  void on_probe(Nanos at) {
    if (standing_ != 0) on_call(at);
  }
  void on_answer(Nanos at) {  // a testimony or a veto
    if (is_questioned(at)) on_call(at);
  }

  // A computer without a vote has the first too. `may_yet_veto`: a doubt from an outage must then not cost it
  // its log just as the others set out to confirm theirs.
  [[nodiscard]] Timeouts timeouts(const Channel& channel, Stake stake, bool may_yet_veto = false) const;
  [[nodiscard]] Timeouts timeouts(const Channel& channel, const Voter& voter) const;
  [[nodiscard]] Timeouts timeouts(const Channel& channel, const Stander& stander) const;

  [[nodiscard]] State state() const;
  [[nodiscard]] bool is_doubted() const { return doubted_at_ != kNever; }
  [[nodiscard]] Nanos moved_at() const { return moved_at_; }
  [[nodiscard]] bool is_questioned(Nanos at) const { return at < questioned_at_ + plan_.timing.stall; }
  // A carry may follow the last question until then. This needs no log.
  [[nodiscard]] Nanos carry_by(Nanos stood_at) const;
  [[nodiscard]] bool awaits_carry(Nanos at) const { return at < called_at_ + 2 * plan_.timing.hello; }

 private:
  static constexpr int kSnapshotsForHeirs = 2;  // any node may plead for more, although the heirs are dead

  [[nodiscard]] Nanos stuck_at(const Channel& channel) const;
  // No later than it takes the computers to stand or, once a majority has, to carry.
  [[nodiscard]] Nanos at_the_latest(Nanos stuck) const;
  // It keeps a log that is stuck for as long as some computer may still carry it on.
  [[nodiscard]] Nanos after_last_call(Nanos stuck) const;
  [[nodiscard]] Timeouts once_heard(Timeouts timeouts, const Channel& channel, Stake stake) const;

  SeatSet standing_ = 0;
  int anchors_ = 0;  // since the last carry
  Nanos moved_at_{};
  Nanos doubted_at_ = kNever;
  Nanos called_at_ = kLongAgo;
  Nanos questioned_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
