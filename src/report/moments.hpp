// Chooses the stretches of a run that the page shows frame by frame.
#pragma once

#include <optional>
#include <span>

#include "verify/verdict.hpp"

namespace kestrel::report {

struct Moment {
  std::string title;
  Nanos at{};
  Nanos from{};
  Nanos to{};
  std::optional<verify::TimedMessage> message{};
  std::string mark{};                // what happened at `at`, if the chart would not show that otherwise
  std::string undelivered{};         // if so, how the message ended
  std::vector<std::string> story{};  // what is known of it without looking at the frames
};

Moment moment_of(std::string title, const verify::TimedMessage& message);
// What led up to that instant.
Moment moment_before(std::string title, Nanos at, std::string mark = "");

// Broken promises, the first failure of a program and each class's slowest message come first; faults fill
// what is left, the rarest kinds first.
std::vector<Moment> choose_moments(const vehicle::Vehicle& vehicle, const verify::Verdict& verdict,
                                   std::span<const record::Fault> faults, std::size_t most);

}  // namespace kestrel::report
