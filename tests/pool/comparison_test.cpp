#include "pool/comparison.hpp"

#include <gtest/gtest.h>

namespace kestrel::pool {
namespace {

const Trace kPasses{1, {}};
const Trace kPassesOtherwise{2, {}};
const Trace kFails{3, {"program/assertion"}, "it broke"};

Finding::Kind finding_of(const Trace& own, const Trace& own_again, const Trace& rehearsed) {
  Job job;
  job.folders = {std::filesystem::current_path()};
  job.rehearsal = {kPasses, true, true};
  return compare(job, {kPasses, "worker", own, [] { return kPasses; }, [&] { return own_again; },
                       [&] { return rehearsed; }})
      .kind;
}

TEST(Comparison, ARunThatFailsOnlyOnTheSubmitterNeverPasses) {
  EXPECT_EQ(finding_of(kFails, kFails, kFails), Finding::Kind::differs);
  EXPECT_EQ(finding_of(kPassesOtherwise, kPassesOtherwise, kFails), Finding::Kind::differs);
  EXPECT_EQ(finding_of(kPassesOtherwise, kFails, kPasses), Finding::Kind::differs);
}

TEST(Comparison, ARunThatOnlyDoesNotRepeatIsNotCompared) {
  EXPECT_EQ(finding_of(kPassesOtherwise, kPasses, kPasses), Finding::Kind::unknown);
}

}  // namespace
}  // namespace kestrel::pool
