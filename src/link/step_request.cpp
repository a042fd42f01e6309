#include "link/step_request.hpp"

#include <fmt/format.h>

#include <charconv>
#include <sstream>

namespace kestrel::link {

std::string StepRequest::text() const {
  return fmt::format("{}{}\n{}\n{}", from_now ? "+" : "", time.count(), until, node);
}

StepRequest StepRequest::from(const std::string& text) {
  StepRequest request;
  std::istringstream lines(text);
  std::string when;
  for (std::string* line : {&when, &request.until, &request.node}) std::getline(lines, *line);
  request.from_now = when.starts_with('+');
  std::int64_t count = -1;
  std::from_chars(when.data() + (request.from_now ? 1 : 0), when.data() + when.size(), count);
  request.time = std::min(Nanos{count}, kNever);
  return request;
}

}  // namespace kestrel::link
