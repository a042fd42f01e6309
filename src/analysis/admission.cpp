#include "analysis/admission.hpp"

#include <fmt/format.h>

namespace kestrel::analysis {

std::optional<std::string> overload_text(double demand, double strain) {
  if (!overloads(demand) && overloads(strain)) {
    return fmt::format(
        "this vehicle releases too much at once: until their deadline, those messages and the protocol ask "
        "for "
        "{:.0f}% of one bus, so it may miss deadlines even without faults. Spread their offsets, or raise "
        "the "
        "deadline",
        100 * strain);
  }
  if (!overloads(demand)) return std::nullopt;
  return fmt::format(
      "this vehicle is too much for one bus: its messages, rounds and life-signs ask for {:.0f}% of it, so "
      "it may miss deadlines even without faults. Lower its load, release urgent streams together or, "
      "below 1 Mbit/s, raise removal_ms",
      100 * demand);
}

}  // namespace kestrel::analysis
