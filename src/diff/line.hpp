// One line of a history, or the same line at several nodes. Its numbers are those of its own vehicle.
#pragma once

#include <chrono>
#include <string>
#include <variant>

#include "record/events.hpp"

namespace kestrel::diff {

// A history's times are no finer than this.
using Micros = std::chrono::microseconds;

struct Logged {
  record::Position position = 0;
  record::HistoryEntry entry;
};

// A frame or fault on a segment, as the history prints it.
struct OnSegment {
  std::string text;
};

struct Line {
  Micros at{};
  NodeSet nodes = 0;           // none for a fault, or on a segment
  std::uint32_t new_life = 0;  // only on the first line of a node's life after its first
  std::variant<record::Event, Logged, record::Fault, OnSegment> what;
};

}  // namespace kestrel::diff
