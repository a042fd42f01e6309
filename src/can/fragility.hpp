// CRC-15 catches any five wrong bits of a frame's content, but not every two wrong bits on the wire: one can
// hide a stuff bit and the other fake one, which shifts everything between them.
#pragma once

#include "can/frame.hpp"

namespace kestrel::can {

// Whether some two wire bits, inverted at a receiver, could make it accept a different frame. Never wrongly
// false, given a sender that is error-active. True for under 2% of random frames.
bool fragile(const Frame& frame);

}  // namespace kestrel::can
