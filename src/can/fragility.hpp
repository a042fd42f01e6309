// CRC-15 catches any five wrong bits of a frame's content, but not every two wrong bits on the wire: one can
// hide a stuff bit and the other fake one, which shifts everything between them.
#pragma once

#include "can/frame.hpp"

namespace kestrel::can {

// Whether some two wire bits, inverted at a receiver, could make it accept a different frame. Never wrongly
// false, given a sender that is error-active. True for under 2% of random frames.
bool fragile(const Frame& frame);
// The same, whatever the sender's error state. It takes far longer, and is true for 7% of random frames.
bool fragile_if_passive(const Frame& frame);
// Neither fragile, nor stuffed with more than so many bits.
bool sturdy(const Frame& frame, int most_stuff_bits);

// Says which frames must not be made of another. It is shown only their headers, and for an active sender
// also some that turn out not to pass the CRC.
class Harm {
 public:
  [[nodiscard]] virtual bool done_by(const Frame& misread) const = 0;

 protected:
  ~Harm() = default;
};
// Whether two flips, of which one is in the first 11 identifier bits or before, could make it such a frame.
// Never wrongly false. `passive`: its sender may be error-passive.
bool mistakable(const Frame& frame, bool passive, const Harm& harm);

}  // namespace kestrel::can
