// An adapter sits at one place on each cable. Behind a cut through both, there is traffic that it does not
// see.
#pragma once

#include <map>

#include "record/reader.hpp"

namespace kestrel::trace {

// The adapter stays with the majority of the computers.
class Cuts {
 public:
  // Of the attempts between those times.
  Cuts(const record::Reader& run, Nanos from, Nanos to);

  [[nodiscard]] bool hide(const record::Attempt& attempt) const;

 private:
  std::map<Nanos, NodeSet> behind_;  // from each time on
  const vehicle::Vehicle& vehicle_;
};

}  // namespace kestrel::trace
