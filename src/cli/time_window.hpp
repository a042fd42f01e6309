// --from-ms and --to-ms, for the commands that read part of a run.
#pragma once

#include <cmath>
#include <optional>

#include "can/units.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {

struct TimeWindow {
  double from_ms = 0;
  std::optional<double> to_ms;

  // Both throw vehicle::InputError.
  [[nodiscard]] Nanos from() const { return checked(from_ms); }
  [[nodiscard]] Nanos to() const {
    const Nanos end = to_ms ? checked(*to_ms) : kNever;
    if (end <= from()) throw vehicle::InputError("--to-ms must be later than --from-ms");
    return end;
  }

 private:
  static Nanos checked(double ms) {
    if (!(ms >= 0 && ms <= 1e12)) throw vehicle::InputError("--from-ms and --to-ms must be from 0 to 1e12");
    return Nanos{std::llround(ms * 1e6)};
  }
};

}  // namespace kestrel::cli
