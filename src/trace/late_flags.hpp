// Prints decoded lines, with null for each `late` that the capture's times cannot settle. A wrong time may
// show only when the listener next sets its clock, so lines are held back for that long.
#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "trace/decode.hpp"

namespace kestrel::trace {

class LateFlags {
 public:
  LateFlags(Nanos bit_time, DecodeSink& out);

  void print(Nanos now, std::string lines);
  // Until the listener's clock has been set anew. `cause` is a literal, and `line` the capture's.
  void doubt(Nanos now, std::string_view cause, std::size_t line);
  // Likewise, and since it was last set.
  void doubt_recent(Nanos now, std::string_view cause, std::size_t line);
  // Only those in `lines`, which are yet to be printed.
  void doubt_these(Nanos now, std::string& lines, std::string_view cause, std::size_t line);
  void flush() { print_before(kNever); }

  [[nodiscard]] std::size_t unknown() const { return unknown_; }
  // For the first of those.
  [[nodiscard]] std::string_view cause() const { return cause_; }
  [[nodiscard]] std::size_t line() const { return line_; }

 private:
  struct Held {
    Nanos at{};
    std::string lines;
  };

  void note_cause(Nanos now, std::string_view cause, std::size_t line);
  void print_before(Nanos time);
  void blank(std::string& lines);

  Nanos span_;
  DecodeSink& out_;
  std::deque<Held> held_;
  Nanos doubted_until_ = kLongAgo;
  std::size_t unknown_ = 0;
  std::string_view cause_;
  std::size_t line_ = 0;
};

}  // namespace kestrel::trace
