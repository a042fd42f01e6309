#include "protocol/core/policy/arrears.hpp"

namespace kestrel::protocol::core {

// Its events have waited, nobody has acknowledged it, or it has heard nothing. A jam can do the last two.
void Arrears::on_return(Nanos last_frame) {
  const bool deaf = context_.now - last_frame > context_.timing.longest_lull();
  if (deaf) deaf_until_ = context_.now;
  if (context_.stale() || (lines_.away() && !in_burst()) || (deaf && !jammed(last_frame)))
    back_at_ = context_.now;
}

// A node that reaches a majority hears something of every round, if only errors, or its bus is busy.
bool Arrears::on_commit(int round, RoundTag tag) {
  if (commits_.add(tag)) return false;
  const int step = (round - round_ + kRoundsNamed) % kRoundsNamed;
  const bool lull = context_.now - committed_ > context_.timing.longest_lull();
  const bool answer = step >= kRoundsNamed - Learner::kRoundsKept / 2 && !lull;
  if (answer || learner_.ended_before(round, tag)) return true;
  const bool skips = step > 2 || (step == 2 && !learner_.page(round + kRoundsNamed - 1).accept);
  const bool calm =
      errors_ <= few_errors() && !jammed(committed_) && !in_burst() && silent_until_ > committed_;
  const bool unheard = lines_.away(context_.now - committed_) && !in_burst();
  // The group may have stood still since it came back, so the rounds that it missed date its return.
  const Nanos back = std::min(context_.now, committed_ + (step + 1) * context_.timing.round_period);
  if (skips && (calm || unheard) && learner_.tip().id.round > 0) back_at_ = std::max(back_at_, back);
  committed_ = context_.now;
  round_ = round;
  errors_ = 0;
  return true;
}

bool Arrears::in_burst() const {
  const auto lately = [&](BusId bus) {
    return has_bus(lines_.alive(), bus) && context_.now - burst_[bus] < context_.timing.exclusion;
  };
  return lately(0) || lately(1);
}

void Arrears::on_round() {
  if (lines_.drowned()) {
    if (!lately_drowned()) drowned_since_ = context_.now;
    drowned_ = context_.now;
  }
  if (context_.now - std::exchange(heard_, context_.now) > context_.timing.catch_up) resumed_ = context_.now;
}

Nanos Arrears::heard_a_majority() const {
  auto times = voters_;
  for (int i = 1; i < context_.plan.majority(); ++i) *std::ranges::max_element(times) = kLongAgo;
  return std::ranges::max(times);
}

// After a short cut in which it had nothing to send, this round is all that tells it. Every frame of the bus
// that joins the correct nodes reaches them, or is an error there, so the missing ones fell into a silence.
bool Arrears::was_away() const {
  constexpr int kRepairedInTime = 2;
  const Batch& batch = learner_.batch();
  if (!learner_.decided() || !is_short(*learner_.open_page().commit) ||
      learner_.grasp() != Learner::Grasp::incomplete || learner_.discarded() ||
      std::cmp_less_equal(batch.missing_count(), std::max(context_.plan.omissions, kRepairedInTime)))
    return false;
  const Timing& timing = context_.timing;
  const bool own_errors = lines_.lately_alone() && !troubled();
  const bool calm =
      !in_burst() && (!lately_drowned() || own_errors) && context_.now - escorted_ > timing.longest_hold;
  // That silence may be longer ago than a grace, if the round names messages that have waited so long.
  const auto old = [&](CellNo cell) {
    return pool_[cell].waiting() && context_.now - pool_[cell].arrived() > timing.catch_up;
  };
  return in_grace() ||
         (calm && std::ranges::none_of(batch.cells(), old) && context_.now - silent_until_ < timing.catch_up);
}

// Without a fault of its own it gives up only on what is not coming, although the group is at work.
bool Arrears::too_long(Nanos since, RoundTag commit, Nanos progress) const {
  if (since == kLongAgo) return true;
  // The errors of its own cut count for a window.
  const bool deadlines_hold = drowned_ <= back_at_ + context_.timing.window;
  // Where faults keep coming others are leaving too, so a repair first gets its time.
  const Nanos patience = troubled() ? context_.timing.catch_up - context_.timing.longest_lull() : Nanos{0};
  if (in_grace() && is_short(commit) && deadlines_hold) return since <= context_.now - patience;
  // What does come gets nearly the 500 ms in which deadlines must hold again.
  const Nanos hindered = std::max({since, resumed_, lines_.last_jam(), drowned_});
  const Nanos exclusion = context_.timing.exclusion;
  return std::clamp(progress, hindered, hindered + 5 * exclusion) < context_.now - 4 * exclusion;
}

}  // namespace kestrel::protocol::core
