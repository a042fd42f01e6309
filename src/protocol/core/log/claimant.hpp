// Makes data give way to a refill, but only when scarce entries are starved or would be saved too late.
//
// Their pages are owed half of the time that the plan leaves spare. Idle time counts as theirs, since holding
// data back would not fill it. Once they are further behind than a rejoin explains, a computer *claims* the
// bus from the slowest data, and if they fall as far behind again, from all that is not protected.
//
// A holder also claims it if disks are going faster than they are refilled. It expects each further holder to
// go as soon after the last disk as that went after the one before.
//
// A claim ends with the alarm or lapses by itself, so any computer that still sees scarce entries renews it.
#pragma once

#include "protocol/core/log/holdings.hpp"
#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {

class Claimant {
 public:
  Claimant(Context& context, Transmitter& transmitter) : context_(context), transmitter_(transmitter) {}

  // The pages have had that much of the bus, or could have had.
  void on_served(Nanos time);
  // Another disk is blank. `first`: no other is still being refilled.
  void on_loss(bool first);
  // A page has passed.
  void on_copied(Range range);
  void fall_silent();
  // `scarce`: the entries with fewest copies, if that is too few. Returns when to call again.
  Nanos poll(const Need* scarce);

 private:
  // Since the first of the disks that are being refilled was lost.
  struct Losses {
    Nanos last_at = kNever;
    Nanos gap = kNever;  // before that one
    Nanos copies_from = kNever;
    std::int64_t copied = 0;  // entries
  };

  // What must yield for those entries to be copied before their holders have gone.
  [[nodiscard]] Yield to_keep_up(const Need& need) const;
  [[nodiscard]] Nanos bits(int count) const { return count * context_.timing.bit; }

  Context& context_;
  Transmitter& transmitter_;
  Losses losses_;
  Nanos paid_until_ = kNever;
  Yield seen_ = Yield::none;
};

}  // namespace kestrel::protocol::core
