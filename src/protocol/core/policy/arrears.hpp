// Whether a member that owes its application deliveries should give up. It can always fetch them from a log,
// so as a rule it stays. But one that was stalled or cut off while the group went on has only a short grace
// in which to be on time again, and must otherwise use it to leave.
//
// It decides only when it hears a commit. A round ends only at a node that delivers it,
// so whatever this member gives up, another has delivered.
#pragma once

#include <utility>

#include "protocol/core/context.hpp"
#include "protocol/core/order/learner.hpp"
#include "protocol/core/policy/lines.hpp"

namespace kestrel::protocol::core {

class Arrears {
 public:
  Arrears(const Context& context, const Learner& learner, const Lines& lines)
      : context_(context), learner_(learner), lines_(lines) {
    voters_.fill(kLongAgo);
  }

  // Call for every frame of another node's, and every error in one.
  void on_frame() {
    const Nanos last = std::exchange(received_, context_.now);
    if (context_.now - last > context_.timing.longest_lull()) on_hearing_again(last);
  }
  void on_error() {
    if (++errors_ > context_.plan.omissions + context_.plan.crashes + 1) upset_ = context_.now;
  }
  // Call for those, and for its own frames too. Until `held`, hold-back explains a silence.
  void on_traffic(Nanos held) {
    const Nanos last = std::max(std::exchange(traffic_, context_.now), held);
    if (context_.now - last > 3 * context_.timing.frame) silent_until_ = context_.now;
  }
  void on_admitted() {
    lapse_ = lull_ = {};
    if (learner_.tip().id.round > 1) upset_ = context_.now;
  }
  // Some round has a new proposal.
  void on_proposal();
  // Call for every commit. One that keeps coming is a babbler's, and shows no group at work.
  bool is_fresh(RoundTag commit) { return !commits_.add(commit); }
  // Call when the learner has news of a round's end.
  void on_round();
  // It has delivered an urgent message on time.
  void on_punctual() { punctual_ = context_.now; }
  // That computer has spoken as a voter.
  void on_voter(Seat seat) { voters_[seat] = context_.now; }
  // Since when a majority has.
  [[nodiscard]] Nanos heard_a_majority() const;
  // When the last round was heard to end, whether or not the node could follow.
  [[nodiscard]] Nanos heard() const { return heard_; }
  // Since when it has been hearing frames without a break.
  [[nodiscard]] Nanos hearing_since() const {
    return context_.now - received_ > context_.timing.longest_lull() ? context_.now : deaf_until_;
  }
  // It has owed something ever `since`, which is kLongAgo if it never can deliver it.
  [[nodiscard]] bool too_long(Nanos since) const;
  // The open round has ended, and names more that it never heard than omissions explain. So it has been away,
  // and will be late. That is excused only if it has not been punctual since.
  [[nodiscard]] bool relapses() const;

 private:
  // A time in which it heard nothing of any round.
  struct Lapse {
    Nanos from = kLongAgo;
    Nanos until = kLongAgo;
    RoundNo missed = 0;    // rounds that turn out to have ended meanwhile
    bool deaf = false;     // it heard nothing else either
    bool cut_off = false;  // nobody acknowledged its frames
  };

  void on_hearing_again(Nanos last);
  [[nodiscard]] bool grace_runs_out() const;

  const Context& context_;
  const Learner& learner_;
  const Lines& lines_;
  std::array<Nanos, kMaxSeats> voters_{};
  Latest<RoundTag, 4> commits_;
  Lapse lapse_;
  Lapse lull_;  // the latest, which is a lapse if a round turns out to have ended in it
  Nanos received_ = kLongAgo;
  Nanos deaf_until_ = kLongAgo;
  Nanos proposed_ = kLongAgo;  // or ended
  Nanos resumed_ = kLongAgo;   // after a long time without commits
  Nanos drowned_ = kLongAgo;   // errors were past the bound on every bus
  Nanos heard_ = kLongAgo;
  Nanos punctual_ = kLongAgo;
  Nanos traffic_ = kLongAgo;
  Nanos silent_until_ = kLongAgo;  // for long enough to have missed some frames
  Nanos upset_ = kLongAgo;         // by errors past the bound, a standstill, or joining in mid-stream
  RoundId latest_;                 // that it knows to have ended
  int errors_ = 0;                 // since then
};

}  // namespace kestrel::protocol::core
