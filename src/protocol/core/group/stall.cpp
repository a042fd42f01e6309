#include "protocol/core/group/stall.hpp"

namespace kestrel::protocol::core {
namespace {

// At the most, since a babbler can repeat what looks like progress.
constexpr int kStallsForACarry = 4;

// From one call to the next, with time to spare.
Nanos call_gap(const Timing& timing) { return timing.hello * 3 / 4; }

}  // namespace

bool Stall::doubt(Nanos now) {
  if (is_doubted()) return false;
  doubted_at_ = now;
  return true;
}

Stall::State Stall::state() const {
  if (questioned_at_ != kLongAgo || (standing_ != 0 && std::popcount(standing_) >= plan_.majority()))
    return State::carrying;
  return is_doubted() ? State::doubted : State::moving;
}

Nanos Stall::stuck_at(const Channel& channel) const {
  const Timing& timing = plan_.timing;
  const Nanos fair = std::max(channel.calm_at, channel.quorum_since + 2 * timing.hello);
  return std::max(moved_at_ + timing.stall, fair) - timing.hello / 2;
}

Nanos Stall::at_the_latest(Nanos stuck) const {
  const Timing& timing = plan_.timing;
  return std::max(stuck, doubted_at_) +
         (state() == State::carrying ? kStallsForACarry * timing.stall : call_gap(timing));
}

Nanos Stall::carry_by(Nanos stood_at) const {
  return std::min(questioned_at_ + 2 * plan_.timing.hello, stood_at + kStallsForACarry * plan_.timing.stall);
}

Nanos Stall::after_last_call(Nanos stuck) const {
  if (!is_doubted()) return kNever;
  return std::min(std::max(doubted_at_, called_at_) + call_gap(plan_.timing), at_the_latest(stuck));
}

// Timeouts run only while a majority can be heard, and a computer never gives up its vote to silence. Another
// member tells its application at once if it is cut off, and in the end if it hears others but no majority.
// A vehicle's only computer bears a burst alone, and rests for so long that the next may follow at once.
Stall::Timeouts Stall::once_heard(Timeouts timeouts, const Channel& channel, Stake stake) const {
  if (is_doubted()) timeouts.doubt = kNever;
  if (stake < Stake::membership) return timeouts;
  const Nanos lonely = channel.borne_alone ? kNever : moved_at_ + plan_.timing.lonely;
  const Nanos unheard =
      stake == Stake::vote ? kNever : std::min(channel.last_heard + plan_.timing.stall, lonely);
  for (Nanos* timeout : {&timeouts.doubt, &timeouts.give_up}) {
    if (*timeout > channel.quorum_until) *timeout = std::max(*timeout, unheard);
  }
  return timeouts;
}

Stall::Timeouts Stall::timeouts(const Channel& channel, Stake stake, bool may_yet_veto) const {
  const Nanos stuck = stuck_at(channel);
  Nanos give_up = stake == Stake::nothing ? doubted_at_ : after_last_call(stuck);
  if (may_yet_veto && give_up < stuck) give_up = stuck;
  return once_heard({stuck, give_up}, channel, stake);
}

Stall::Timeouts Stall::timeouts(const Channel& channel, const Voter& voter) const {
  const Nanos stuck = stuck_at(channel);
  // After a jam the first beat may have nothing new to confirm.
  const Nanos waited = voter.beats_pass ? std::max(stuck, channel.calm_at) : stuck;
  // A carry is then quicker than waiting. A burst that is too short to be a jam has held the others' vouches
  // up all the same.
  const Nanos in_vain = std::max(std::max(voter.in_vain_since, moved_at_), voter.last_burst);
  const Nanos outvoted = std::max(in_vain + plan_.timing.confirm, channel.calm_at);
  return once_heard({std::min(waited, outvoted), after_last_call(stuck)}, channel, Stake::vote);
}

// If the others are stuck too, they stand once their vouches have been in vain. Unless they have gone on
// without it, it waits for those that are silent.
Stall::Timeouts Stall::timeouts(const Channel& channel, const Stander& stander) const {
  const Timing& timing = plan_.timing;
  const Nanos stuck = stuck_at(channel);
  const Nanos quiet =
      std::max({stander.stood_at, stander.news_at, stander.cut_off_at}) + timing.confirm + timing.hello / 2;
  const bool left_behind = stander.hopeless || moved_at_ > stander.stood_at;
  const Nanos waited = left_behind ? quiet : std::max(quiet + timing.beat, stuck + call_gap(timing));
  // While the buses keep dying, the others take longer than one call to stand.
  const Nanos latest =
      stander.cut_off_at > stander.stood_at ? stander.stood_at + kStallsForACarry * timing.stall : kLongAgo;
  // The other members wait for one more call, after any that is still under way.
  const Nanos leased =
      stander.lease_ends == kNever ? kNever : stander.lease_ends - call_gap(timing) - timing.confirm / 2;
  return once_heard({stuck, std::min({waited, leased, std::max(latest, at_the_latest(stuck))})}, channel,
                    Stake::vote);
}

}  // namespace kestrel::protocol::core
