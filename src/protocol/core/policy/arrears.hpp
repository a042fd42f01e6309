// Whether a member that owes its application deliveries should give up. One that has lately been stalled or
// cut off may, and does so as soon as a round ends without it: it would be late, and its repairs would make
// others late. Any other member stays, and fetches what it lacks from a log.
//
// It decides only on news of a round's end. A round ends only at a node that delivers it, so whatever this
// member gives up, another has delivered.
#pragma once

#include <utility>

#include "protocol/core/context.hpp"
#include "protocol/core/order/learner.hpp"
#include "protocol/core/policy/lines.hpp"

namespace kestrel::protocol::core {

class Arrears {
 public:
  Arrears(const Context& context, const Learner& learner, const Pool& pool, const Lines& lines)
      : context_(context), learner_(learner), pool_(pool), lines_(lines) {
    voters_.fill(kLongAgo);
  }

  // Call for every frame of another node's, and every error in one.
  void on_frame() {
    const Nanos last = std::exchange(received_, context_.now);
    if (context_.now - last > context_.timing.longest_lull() || context_.stale() || lines_.away())
      on_return(last);
  }
  void on_error(BusId bus) {
    if (++errors_ > 2 * few_errors()) burst_[bus] = context_.now;
  }
  void on_babble(BusId bus) { burst_[bus] = context_.now; }
  void on_admitted() { back_at_ = kLongAgo; }
  // Call for those, and for its own frames too. Until `held`, hold-back explains a silence.
  void on_traffic(Nanos held) {
    const Nanos last = std::max(std::exchange(traffic_, context_.now), held);
    if (context_.now - last > 3 * context_.timing.frame) silent_until_ = context_.now;
  }
  // Call for every commit. Returns false for one that keeps coming: that is a babbler's, and shows no group
  // at work.
  bool on_commit(int round, RoundTag tag);
  // A payload has come ahead of an accept, unasked. So the computers know that its bus lacks messages.
  void on_escort() { escorted_ = context_.now; }
  // Call when the learner has news of a round's end.
  void on_round();
  // That computer has spoken as a voter, or said that it is none.
  void on_voter(Seat seat, bool votes = true) { voters_[seat] = votes ? context_.now : kLongAgo; }
  // Since when a majority has.
  [[nodiscard]] Nanos heard_a_majority() const;
  // When the last round was heard to end, whether or not the node could follow.
  [[nodiscard]] Nanos heard() const { return heard_; }
  // Since when it has been hearing frames without a break.
  [[nodiscard]] Nanos hearing_since() const {
    return context_.now - received_ > context_.timing.longest_lull() ? context_.now : deaf_until_;
  }
  // When it last came back from a stall or a cut, as far as it can tell.
  [[nodiscard]] Nanos back_at() const { return back_at_; }
  // That was so lately that it may still leave.
  [[nodiscard]] bool in_grace() const { return context_.now - back_at() <= context_.timing.catch_up * 4 / 3; }
  // The open round has ended, and names more that it never heard than omissions explain.
  [[nodiscard]] bool was_away() const;
  // At that commit it has owed something ever `since`, which is kLongAgo if it never can deliver it.
  [[nodiscard]] bool too_long(Nanos since, RoundTag commit, Nanos progress = kLongAgo) const;

 private:
  void on_return(Nanos last_frame);
  // The omissions, and a frame that each end of a cut destroys.
  [[nodiscard]] int few_errors() const { return kBusCount * (context_.plan.omissions + 2); }
  // A bus that has not died has lately had a babbler, or more errors than come from a cut.
  [[nodiscard]] bool in_burst() const;
  [[nodiscard]] bool lately_drowned() const { return context_.now - drowned_ <= context_.timing.exclusion; }
  // For longer than one cut explains.
  [[nodiscard]] bool troubled() const {
    return lately_drowned() && drowned_ - drowned_since_ > context_.timing.window;
  }
  // A jam since then, or shortly before, may explain whatever it has missed.
  [[nodiscard]] bool jammed(Nanos since) const {
    return lines_.last_jam() + context_.timing.catch_up >= since;
  }

  const Context& context_;
  const Learner& learner_;
  const Pool& pool_;
  const Lines& lines_;
  std::array<Nanos, kMaxSeats> voters_{};
  Latest<RoundTag, 4> commits_;
  Nanos back_at_ = kLongAgo;
  Nanos received_ = kLongAgo;
  Nanos deaf_until_ = kLongAgo;
  Nanos traffic_ = kLongAgo;
  Nanos silent_until_ = kLongAgo;  // for long enough to have missed some frames
  Nanos resumed_ = kLongAgo;       // after a long time without commits
  Nanos drowned_ = kLongAgo;       // errors were past the bound on every bus
  Nanos drowned_since_ = kLongAgo;
  std::array<Nanos, kBusCount> burst_{kLongAgo, kLongAgo};
  Nanos escorted_ = kLongAgo;
  Nanos heard_ = kLongAgo;
  Nanos committed_ = kLongAgo;  // the last commit on a bus,
  int round_ = 0;               // its number,
  int errors_ = 0;              // and the errors since
};

}  // namespace kestrel::protocol::core
