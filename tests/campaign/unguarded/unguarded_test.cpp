// The same protocol, linked with a can::fragile that warns of nothing. It shows that the real one is what
// keeps wrong data out.
#include <gmock/gmock.h>

#include "../rehearsal.hpp"
#include "can/bits.hpp"
#include "can/fragility.hpp"

bool kestrel::can::fragile(const Frame& /*frame*/) { return false; }
bool kestrel::can::fragile_if_passive(const Frame& /*frame*/) { return false; }
bool kestrel::can::mistakable(const Frame& /*frame*/, bool /*passive*/, const Harm& /*harm*/) {
  return false;
}
bool kestrel::can::sturdy(const Frame& frame, int most_stuff_bits) {
  return wire_length(frame) + kIntermissionBits <=
         unstuffed_bits(frame.size(), frame.extended) + most_stuff_bits;
}

namespace kestrel::campaign {
namespace {

bool delivers_wrong_data(const EscapeCase& escape_case) {
  for (const record::Attempt& attempt : distinct_frames(escape_case.job)) {
    if (attempt.purpose != can::Purpose::data) continue;
    for (const wire::Escape& escape : wire::escapes(attempt.frame)) {
      if (delivered_wrong_data(misread(escape_case.job, attempt, escape.flips, escape_case.seen_by).verdict))
        return true;
    }
  }
  return false;
}

TEST(WithoutFragile, TheCasesDeliverWrongData) {
  for (EscapeCase& escape_case : escape_cases()) {
    escape_case.job.scenario.duration = std::chrono::seconds(3);  // time for dozens of fragile frames
    EXPECT_TRUE(delivers_wrong_data(escape_case)) << escape_case.job.vehicle.name;
  }
}

// The case's faults, with its flips aimed afresh, since the frames on the wire may change.
TEST(WithoutFragile, TheCaseOfTwoFlipsHitsOnceItIsAimed) {
  for (PassiveCase passive; passive.job.scenario.seed < 2000; passive.vary()) {
    for (const record::Attempt& attempt : passive.frames()) {
      const auto misleads = [&](std::span<const int> flips) {
        return delivered_wrong_data(misread(passive.job, attempt, flips, passive.job.vehicle.all_nodes()).verdict);
      };
      for (const wire::Escape& escape : wire::passive_escapes(attempt.frame)) {
        const std::span<const int> flips = escape.flips;
        if (flips.size() != 2 || !misleads(flips)) continue;
        EXPECT_FALSE(misleads(flips.first(1))) << "the harm must take both flips";
        EXPECT_FALSE(misleads(flips.last(1))) << "the harm must take both flips";
        return;
      }
    }
  }
  ADD_FAILURE() << "no pair delivered wrong data";
}

TEST(WithoutFragile, AnErrorPassiveSenderLetsMoreEscapesThrough) {
  for (PassiveCase passive; passive.job.scenario.seed < 2000; passive.vary()) {
    for (const record::Attempt& attempt : passive.frames()) {
      if (!wire::escapes(attempt.frame).empty()) continue;
      for (const wire::Escape& escape : wire::passive_escapes(attempt.frame)) {
        const NodeSet everyone = passive.job.vehicle.all_nodes();
        if (delivered_wrong_data(misread(passive.job, attempt, escape.flips, everyone).verdict)) return;
      }
    }
  }
  ADD_FAILURE() << "no pair delivered wrong data";
}

}  // namespace
}  // namespace kestrel::campaign
