// The same protocol, linked with a can::fragile that warns of nothing. It shows that the real one is what
// keeps wrong data out when nobody can veto it.
#include <gmock/gmock.h>

#include "../rehearsal.hpp"
#include "can/fragility.hpp"

bool kestrel::can::fragile(const Frame& /*frame*/) { return false; }

namespace kestrel::campaign {
namespace {

bool delivers_wrong_data(const EscapeCase& escape_case) {
  for (const record::Attempt& attempt : distinct_frames(escape_case.job)) {
    if (attempt.purpose != can::Purpose::data) continue;
    for (const wire::Escape& escape : wire::escapes(attempt.frame)) {
      if (delivered_wrong_data(misread(without_veto(escape_case.job, attempt, ~escape_case.seen_by), attempt,
                                       escape.flips, escape_case.seen_by)
                                   .verdict))
        return true;
    }
  }
  return false;
}

TEST(WithoutFragile, TheCasesDeliverWrongData) {
  for (EscapeCase& escape_case : escape_cases()) {
    escape_case.job.scenario.duration = std::chrono::seconds(3);  // time for dozens of fragile frames
    // The frames' other checks catch most misreadings, and which they miss moves with the identifiers.
    bool wrong = false;
    for (int tries = 0; tries < 20 && !wrong; ++tries, ++escape_case.job.scenario.seed)
      wrong = delivers_wrong_data(escape_case);
    EXPECT_TRUE(wrong) << escape_case.job.vehicle.name;
  }
}

}  // namespace
}  // namespace kestrel::campaign
