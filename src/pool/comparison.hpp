// Programs may depend on a file, a variable or a library that has not travelled. Nothing watches them for
// that, since a watch changes how they run. Their flights on the pool are compared with flights on the
// submitter.
#pragma once

#include "pool/job.hpp"

namespace kestrel::pool {

// On the submitter, before the job's files are read.
Rehearsal rehearse(const Fly& fly);
// On a worker. Throws Refused, with words that begin with kOtherRehearsal.
void reproduce(const Rehearsal& rehearsal, const Fly& fly);
inline constexpr std::string_view kOtherRehearsal = "its rehearsal differs from the submitter's";
// After such a refusal. Programs that read a slow clock agree with themselves only for a while. Returns
// whether the job's rehearsal now asks for less.
bool reconsider(Job& job, const Fly& rehearse_again);

// Why this machine can no longer fly the job as it was submitted. Empty if it can.
std::string change_since_submission(const Job& job);

struct Finding {
  enum class Kind : std::uint8_t { none, same, unknown, differs };

  Kind kind = Kind::none;
  std::string why{};        // if it is unknown, or differs
  bool fails_here = false;  // if it differs
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finding, kind, why, fails_here)

// One run, as the pool and the submitter have flown it.
struct Flights {
  Trace pooled;
  std::string machine;  // which flew that
  Trace own;
  // To tell other inputs from programs that do not repeat a run.
  Fly pooled_again;
  Fly own_again;
  Fly rehearse_again;
};

// The run differs if each side repeats itself and not the other, or if it fails here and has passed there.
Finding compare(const Job& job, const Flights& flights);

// For the verdict. `findings` are by the runs' names.
std::string comparison_text(const std::map<std::string, Finding>& findings);

}  // namespace kestrel::pool
