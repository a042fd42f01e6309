// Fills the holes in a long message before a round names it. Such a message can take many rounds to cross a
// busy bus, so a node that has since started, or been deaf, lacks its first parts. If it found that out from
// the accept, everything after it would wait, urgent messages too.
//
// So a node that has the last part asks the sender for each run of parts that it lacks. Computers set those
// parts aside until they have come again, and name the message only when there has been time to ask.
#pragma once

#include "protocol/core/order/outbox.hpp"

namespace kestrel::protocol::core {

class Mender {
 public:
  Mender(Context& context, Pool& pool, const VehicleClock& clock, Outbox& outbox, Transmitter& transmitter)
      : context_(context), pool_(pool), clock_(clock), outbox_(outbox), transmitter_(transmitter) {}

  // A part that it lacked has come, of a channel that the plan mends.
  void on_part(CellNo cell);
  void on_mend(const Mend& mend);

 private:
  [[nodiscard]] bool in_time(CellNo cell) const;

  Context& context_;
  Pool& pool_;
  const VehicleClock& clock_;
  Outbox& outbox_;
  Transmitter& transmitter_;
};

}  // namespace kestrel::protocol::core
