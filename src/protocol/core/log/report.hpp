// What a computer says of one range of its own disk, in a frame of an ask's kind: see copier.hpp.
#pragma once

#include "protocol/core/log/pages.hpp"

namespace kestrel::protocol::core {

struct Report {
  // The frame rounds its end: up if only the sender lacks it, and otherwise down.
  Range range;
  SeatSet without = 0;     // the sender, and those that its table shows to lack it too. Or else it holds it.
  std::uint16_t kept = 0;  // bytes of a broken page from there, which need not be sent again
  bool complains = false;  // it cannot read the page under way. The frame then has `kept` for `without`.

  // `salt`: so that no guardian takes it for a repeat.
  [[nodiscard]] can::Frame frame(const Plan& plan, std::uint32_t id, std::uint8_t salt) const;
  static Report read(const can::Frame& frame);
};

}  // namespace kestrel::protocol::core
