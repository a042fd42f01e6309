#include "analysis/recovery.hpp"

#include <algorithm>

#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::analysis {

namespace core = protocol::core;

Recovery::Recovery(const Rounds& rounds, Faults faults, Nanos frames)
    : rounds_(rounds), timing_(rounds.plan.timing), faults_(faults), frames_(frames) {}

// The sender repeats the frame. Whoever missed the first copy may not know that this was it, and recalls it;
// or the sender saw nothing, and it is recalled or asked for. The owner allows a turn for replies to a
// recall. A repeated accept, vote, promise or commit costs less.
Nanos Recovery::omission() const {
  const int times = std::clamp<int>(faults_.omissions, 1, core::Recall::kMostTimes);
  const Nanos question = std::max(rounds_.reply(0, true), rounds_.reply(2 * times));
  return timing_.error_frame + timing_.frame + question + rounds_.gap + timing_.frame + timing_.turn;
}

// A recall is repeated only for a message whose tick has come. Any other is then left out.
Nanos Recovery::missed_recall() const {
  return rounds_.on_ticks ? Nanos{0} : faults_.omissions / 2 * second_round();
}

// An accept that too few can vote for, its repeats, three turns of silence, and promises that report votes.
Nanos Recovery::lost_ballot() const {
  const int others = rounds_.plan.majority() - 1;
  return rounds_.length() + faults_.omissions * (timing_.turn + rounds_.reply(8)) + 3 * timing_.turn +
         others * rounds_.reply(8);
}

// Senders wait to see whether another round follows, and then send again behind a slow frame.
Nanos Recovery::second_round() const {
  return timing_.hold / 2 + timing_.reaction + 2 * timing_.frame + frames_ + rounds_.length();
}

// One that only stops costs an election. One that comes back in mid-round costs more: as an owner it may
// propose too late, or too little, and it asks for what it has missed.
Nanos Recovery::failed_node() const { return lost_ballot() + second_round(); }

// A silence is put off for as long as the good bus could need. Computers that hear the other bus differently
// can then lose a ballot over it, and an owner can propose before the good bus has brought it everything.
Nanos Recovery::other_bus() const {
  if (faults_.buses == Buses::one_out) return Nanos{0};
  const Nanos waiting = timing_.lag + 2 * timing_.frame + 2 * timing_.clock_error;
  const bool undisputed = rounds_.on_ticks && faults_.omissions + faults_.crashes == 0;
  return waiting + (undisputed ? Nanos{0} : lost_ballot() + second_round());
}

}  // namespace kestrel::analysis
