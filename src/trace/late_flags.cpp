#include "trace/late_flags.hpp"

#include <fmt/format.h>

#include "protocol/core/group/clock.hpp"

namespace kestrel::trace {

// A clock is set by two readings that agree, and one may be lost.
LateFlags::LateFlags(Nanos bit_time, DecodeSink& out)
    : span_(2 * protocol::core::kClockLease * bit_time), out_(out) {}

void LateFlags::print(Nanos now, std::string lines) {
  if (now <= doubted_until_) blank(lines);
  held_.push_back({now, std::move(lines)});
  print_before(now - span_);
}

void LateFlags::note_cause(Nanos now, std::string_view cause, std::size_t line) {
  if (unknown_ == 0 && now > doubted_until_) {
    cause_ = cause;
    line_ = line;
  }
}

void LateFlags::doubt(Nanos now, std::string_view cause, std::size_t line) {
  note_cause(now, cause, line);
  doubted_until_ = now + span_;
}

void LateFlags::doubt_recent(Nanos now, std::string_view cause, std::size_t line) {
  doubt(now, cause, line);
  for (Held& held : held_) blank(held.lines);
  flush();
}

void LateFlags::doubt_these(Nanos now, std::string& lines, std::string_view cause, std::size_t line) {
  note_cause(now, cause, line);
  blank(lines);
}

void LateFlags::print_before(Nanos time) {
  for (; !held_.empty() && held_.front().at < time; held_.pop_front()) out_.on_lines(held_.front().lines);
}

// The flag ends its line, and JSON has no line break within a string.
void LateFlags::blank(std::string& lines) {
  for (const std::string_view flag : {"\"late\":false}\n", "\"late\":true}\n"}) {
    for (std::size_t at = 0; (at = lines.find(flag, at)) != std::string::npos; ++unknown_)
      lines.replace(at, flag.size(), "\"late\":null}\n");
  }
}

}  // namespace kestrel::trace
