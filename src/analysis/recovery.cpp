#include "analysis/recovery.hpp"

#include <algorithm>

#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/order/learner.hpp"

namespace kestrel::analysis {

namespace core = protocol::core;

Recovery::Recovery(const Rounds& rounds, Faults faults, Nanos frames)
    : rounds_(rounds), timing_(rounds.plan.timing), faults_(faults), frames_(frames) {}

Nanos Recovery::ask_and_answer() const { return rounds_.reply(0, true) + rounds_.gap + timing_.frame; }

// An error frame, one question and two frames. Either the sender repeats its frame, and whoever missed that
// asks all the same. Or the sender saw nothing, and the recall also fetches the frame that it had to wait
// for. A repeated accept, vote or commit costs less.
Nanos Recovery::omission() const {
  const Nanos recalled = rounds_.worst_frame(3) + 2 * (rounds_.gap + timing_.frame);
  // Off the ticks, the owner cannot tell when it has all the replies.
  const Nanos silence = rounds_.on_ticks ? Nanos{0} : timing_.turn;
  return timing_.error_frame + std::max(timing_.frame + ask_and_answer(), recalled) + silence;
}

// As an owner it costs three turns of silence, a promise with a vote from each of a majority, a call for its
// own message, and wide tags. If it comes back it also proposes too late, or asks for what it has missed.
Nanos Recovery::failed_node() const {
  const int majority = rounds_.plan.majority();
  const Nanos wider = rounds_.worst_frame(core::kWideTagBytes) - rounds_.worst_frame(core::kTagBytes);
  const Nanos election =
      timing_.first_turn + 3 * timing_.turn + majority * rounds_.reply(core::kLongPromiseBytes);
  return election + (majority - 1) * wider + rounds_.call() + ask_and_answer();
}

// A living owner never waits for it. But a message or the accept can end there a moment sooner, and computers
// then send it again on the good bus. And a suspicion waits until that bus is silent or proved faulty: it may
// still have the whole tick to carry, k errors with their repairs, and one more.
Nanos Recovery::other_bus() const {
  if (faults_.buses == Buses::one_out) return Nanos{0};
  const Nanos copies = rounds_.gap + timing_.frame + rounds_.reply(8);
  const Nanos spoiled = timing_.frame + timing_.error_frame;
  const Nanos suspicion =
      frames_ + faults_.omissions * (spoiled + ask_and_answer()) + spoiled + timing_.error_frame;
  return copies + (faults_.crashes > 0 ? suspicion : Nanos{0});
}

// An owner that was cut off can bind the others to half a tick. And a recall is repeated only for a message
// whose tick has come. Senders wait to see whether another round follows, and send again behind a slow frame.
Nanos Recovery::second_round() const {
  const bool needed = faults_.crashes > 0 || (faults_.omissions > 1 && !rounds_.on_ticks);
  return needed ? timing_.hold / 2 + timing_.reaction + timing_.frame + frames_ + rounds_.length() : Nanos{0};
}

// The accept, the commit and a few payloads of each round that computers still answer for.
Nanos Recovery::catching_up() const {
  const Nanos round = (1 + static_cast<int>(core::Batch::kMissingKept)) * ask_and_answer() +
                      rounds_.reply(core::kWideTagBytes);
  return static_cast<int>(core::Learner::kRoundsKept / 2) * round;
}

}  // namespace kestrel::analysis
