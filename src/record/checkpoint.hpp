// How things stood where a volume of the record begins, so that a reader need not have read what came before.
#pragma once

#include "record/events.hpp"
#include "record/run.hpp"

namespace kestrel::record {

struct Checkpoint {
  Nanos at{};
  Lives lives{};                         // as the history has last named them
  Lives begun{};                         // these also count a life that has had no line yet
  std::uint64_t digest = 0;              // of the history so far: see HistoryDigest
  std::optional<std::uint64_t> details;  // likewise
  NodeSet view = 0;                      // the latest
  std::vector<Fault> faults;             // those that last, and are in force
  // What verify::Checker and store::KnownEras have saved of themselves.
  std::vector<std::uint8_t> checker;
  std::vector<std::uint8_t> eras;
  // From a Reader: the one that was running. `checker` numbers its classes as that one does.
  const vehicle::Vehicle* vehicle = nullptr;

  KESTREL_SAVED_EXCEPT((checker, eras, vehicle), at, lives, begun, digest, details, view, faults);
};

}  // namespace kestrel::record
