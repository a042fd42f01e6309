// Times each chain of streams, from its first submit to the last delivery of the last answer. A message is
// answered by the next stream's first message that is submitted once that stream's sender has it.
#pragma once

#include <deque>
#include <map>

#include "verify/check_context.hpp"
#include "verify/slot.hpp"

namespace kestrel::verify {

class Chains {
 public:
  explicit Chains(CheckContext& context);

  void on_delivery(Nanos at, NodeSet nodes, record::Position position, StreamId stream) {
    if (!steps_of_[stream].empty()) [[unlikely]]
      note_delivery(at, nodes, position, stream);
  }
  // In the order of positions. `judged`: the message was held to its deadline.
  void settle(record::Position position, const Slot& slot, bool judged);
  // What was loaded is of that vehicle's chains. One that is new is timed from here on.
  void carry_over(const vehicle::Vehicle& earlier);

  KESTREL_SAVED_EXCEPT((context_, steps_of_), steps_);

 private:
  // What set a chain off, on its way along it.
  struct Cause {
    TimedMessage first;
    Nanos arrived{};  // at the sender of the next stream
    bool judged = true;

    KESTREL_SAVED(first, arrived, judged);
  };
  // One stream's place in one chain.
  struct Step {
    std::size_t chain = 0;
    std::size_t index = 0;
    std::map<record::Position, Nanos> passed_on{};  // when the next sender got this stream's messages
    std::deque<Cause> waiting{};                    // for this stream's answer

    KESTREL_SAVED(chain, index, passed_on, waiting);
  };

  void note_delivery(Nanos at, NodeSet nodes, record::Position position, StreamId stream);
  // The oldest cause that this message answers.
  std::optional<Cause> answered(Step& step, const Slot& slot);
  void finish(const Step& step, const Cause& cause, const Slot& slot);

  Link<CheckContext> context_;
  std::vector<Step> steps_;                         // chain by chain
  std::vector<std::vector<std::size_t>> steps_of_;  // by stream
};

}  // namespace kestrel::verify
