// The same protocol, linked with a can::fragile that warns of nothing. It shows that the real one is what
// keeps wrong data out when nobody can veto it.
#include <gmock/gmock.h>

#include "../rehearsal.hpp"
#include "can/fragility.hpp"

bool kestrel::can::fragile(const Frame& /*frame*/) { return false; }

namespace kestrel::campaign {
namespace {

bool delivers_wrong_data(const EscapeCase& escape_case, NodeSet also_stalled) {
  for (const record::Attempt& attempt : distinct_frames(escape_case.job)) {
    if (attempt.purpose != can::Purpose::data) continue;
    for (const wire::Escape& escape : wire::escapes(attempt.frame)) {
      const auto is_wrong = [&](const sim::Job& job) {
        return delivered_wrong_data(misread(job, attempt, escape.flips, escape_case.seen_by).verdict);
      };
      if (!is_wrong(without_veto(escape_case.job, attempt, also_stalled))) continue;
      EXPECT_FALSE(is_wrong(escape_case.job)) << "the sender vetoes it";
      return true;
    }
  }
  return false;
}

TEST(WithoutFragile, TheCasesDeliverWrongData) {
  for (EscapeCase& escape_case : escape_cases()) {
    escape_case.job.scenario.duration = std::chrono::seconds(3);  // time for dozens of fragile frames
    // On Kestrel-9, stalling only the sender has not been seen to be enough.
    const NodeSet also_stalled = escape_case.job.vehicle.name == "kestrel-9" ? ~escape_case.seen_by : 0;
    // The frames' other checks catch most misreadings, and which they miss moves with the identifiers.
    bool wrong = false;
    for (int tries = 0; tries < 20 && !wrong; ++tries, ++escape_case.job.scenario.seed)
      wrong = delivers_wrong_data(escape_case, also_stalled);
    EXPECT_TRUE(wrong) << escape_case.job.vehicle.name;
  }
}

}  // namespace
}  // namespace kestrel::campaign
