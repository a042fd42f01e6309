// "I did not send that." A data frame has too few spare bits to prove that it is fresh, so its sender watches
// its own streams. A denial has an ask's identifier, and so outranks the accept that would name the message.
#pragma once

#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::protocol::core {

struct Denial {
  static constexpr std::uint8_t kAsker = 15;
  static_assert(kAsker > kMaxSeats);

  CellNo cell = 0;
  Word masked = 0;
  bool again = false;

  [[nodiscard]] can::Frame frame(const Plan& plan) const {
    const auto fields = static_cast<std::uint32_t>(encode(Ask{Ask::For::cell, cell, kAsker, again}));
    return make_frame(plan, {Kind::ask, 0, fields, true}, masked, sizeof(Word));
  }
  static std::optional<Denial> read(const Plan& plan, const Header& header, const can::Frame& frame) {
    const auto ask = decode<Ask>(header.fields);
    if (header.kind != Kind::ask || ask.asker != kAsker || ask.subject >= plan.rank_of_cell.size())
      return std::nullopt;
    return Denial{ask.subject, word_of(frame.data), ask.again};
  }
};

}  // namespace kestrel::protocol::core
