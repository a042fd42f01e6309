// What a run's folder says of how to run it again.
#pragma once

#include "sim/journal.hpp"
#include "sim/simulation.hpp"

namespace kestrel::sim {

// One start or resume.
struct RecordedPart {
  Job job;
  record::Provenance provenance;
  Nanos to{};             // the vehicle time at which its record ends
  bool finished = false;  // or else it was killed, or is still going
  bool inexact = false;   // something befell it that no job can say
  Outset outset{};
};

// Throws vehicle::InputError if the folder is not a run's, or lacks the faults that were injected.
std::vector<RecordedPart> recorded_parts(const std::filesystem::path& folder);
// Of a run that this release has started or resumed.
RecordedPart last_recorded_part(const std::filesystem::path& folder);

}  // namespace kestrel::sim
