// What `kestrel step` and `kestrel continue` ask of a bus, as the text of a greeting.
#pragma once

#include <string>

#include "can/units.hpp"

namespace kestrel::link {

struct StepRequest {
  Nanos time = kNever;  // kNever lets the run go on
  bool from_now = false;
  std::string until{};  // a stream, whose next delivery ends the step sooner
  std::string node{};   // that must have made it, if any

  [[nodiscard]] std::string text() const;
  // A text that is none has a negative time.
  static StepRequest from(const std::string& text);
};

}  // namespace kestrel::link
