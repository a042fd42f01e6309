// Proves a replay final, a stretch at a time, from what the computers say of their disks.
//
//   entries   are final once f+1 disks have synced them, as for `accept`
//   a hole    is final once every computer has left its era and lacks it, so that none can ever write it
//
// An accepted entry may be on an absent computer's disk alone, so a majority proves nothing about a hole.
#pragma once

#include "protocol/core/log/messages.hpp"

namespace kestrel::protocol::core {

class Survey {
 public:
  enum class Verdict : std::uint8_t {
    go_on,    // ask about final_to() afresh
    read,     // a computer has the entry that the replay lacks
    wait,     // for a sync or a refill
    give_up,  // the replay is provisional from final_to()
  };

  Survey(const Plan& plan, const Tip& tip, Position first) : plan_(plan), tip_(tip), final_to_(first) {}

  [[nodiscard]] Position final_to() const { return final_to_; }
  // One computer's word on final_to(). The application has had every entry from there up to `read_to`.
  std::optional<Verdict> on_answer(Seat seat, const Page& page, Position read_to);
  // Every computer that can be reached has answered.
  Verdict end_lap(Position read_to);

 private:
  struct Lap {
    Position proved_to = kEndOfLog;
    std::uint64_t lives = 0;  // a hash of the witnesses'
    SeatSet answered = 0;
    SeatSet witnesses = 0;
  };

  Verdict advance(Position position);

  const Plan& plan_;
  const Tip& tip_;
  Position final_to_;
  Lap lap_;
  Lap last_lap_;
  int waits_ = 0;
};

}  // namespace kestrel::protocol::core
