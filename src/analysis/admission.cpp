#include "analysis/admission.hpp"

#include <fmt/format.h>

#include <cmath>

namespace kestrel::analysis {

std::optional<std::string> overload_text(double demand, double strain, double protocol) {
  if (!overloads(demand) && !overloads(strain)) return std::nullopt;
  const auto all = std::lround(100 * (overloads(demand) ? demand : strain));
  const auto added = std::lround(100 * protocol);
  const std::string sum =
      added == 0
          ? ""
          : fmt::format(" ({}% for messages with their checks, and {}% for the rest)", all - added, added);
  if (!overloads(demand)) {
    return fmt::format(
        "this vehicle releases too much at once: until their deadline, those messages and the protocol ask "
        "for {}% of one bus{}, so it may miss deadlines even without faults. Spread their offsets, or raise "
        "the deadline",
        all, sum);
  }
  return fmt::format(
      "this vehicle is too much for one bus: its messages, rounds and life-signs ask for {}% of it{}, so "
      "it may miss deadlines even without faults. Lower its load, release urgent streams together or, "
      "below 1 Mbit/s, raise removal_ms",
      all, sum);
}

}  // namespace kestrel::analysis
