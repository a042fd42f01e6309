// Whether synchronised clocks kept the error bound that they gave. Late flags rest on it.
#pragma once

#include <fmt/format.h>

#include "verify/check_context.hpp"

namespace kestrel::verify {

inline void check_clocks(const record::RunEnd& end, CheckContext& context) {
  const auto counter = [&](const char* name) {
    const auto found = end.counters.find(name);
    return Nanos{found == end.counters.end() ? 0 : found->second};
  };
  const Nanos spread = counter("clock_spread_ns");
  const Nanos bound = counter("clock_bound_ns");
  context.verdict.max_clock_error = std::max(context.verdict.max_clock_error, spread);
  if (spread <= bound) return;
  context.breach(Promise::no_silent_failure, "clock-error", counter("clock_spread_at_ns"), [&] {
    return CheckContext::Description{
        fmt::format("two nodes' clocks were {:.1f} us apart, and claimed {:.1f} us", spread.count() / 1e3,
                    bound.count() / 1e3)};
  });
}

}  // namespace kestrel::verify
