// The messages that a user asks about, as "imu.rate#12", or as "imu.rate" for that stream's slowest.
#pragma once

#include <span>

#include "record/reader.hpp"
#include "report/moments.hpp"

namespace kestrel::report {

struct Named {
  StreamId stream = 0;
  std::optional<std::uint64_t> n;
};

// Both throw vehicle::InputError if there is no such message.
std::vector<Named> parse_named(std::span<const std::string> names, const vehicle::Vehicle& vehicle);
// One for each life in which it was submitted. The checker must have watched them.
std::vector<Moment> named_moments(std::span<const Named> named, const record::Reader& reader,
                                  const verify::Verdict& verdict);

}  // namespace kestrel::report
