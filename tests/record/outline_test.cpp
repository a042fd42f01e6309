#include "record/outline.hpp"

#include <gtest/gtest.h>

namespace kestrel::record {
namespace {

TEST(Outline, HasJustTheDroppedVolumesAsGapsInWhateverOrderTheyGo) {
  const auto start_of = [](Volume volume) { return Nanos(std::chrono::seconds(volume)); };
  std::array<Volume, 6> order{0, 1, 2, 3, 4, 5};
  do {
    Outline outline;
    std::set<Volume> kept{0, 1, 2, 3, 4, 5, 6};
    for (const Volume going : order) {
      outline.drop({going, going + 1, start_of(going), start_of(going + 1)});
      kept.erase(going);
      for (const Volume volume : order) ASSERT_EQ(outline.kept_from(volume), *kept.lower_bound(volume));
      for (const Gap& gap : outline.gaps)
        ASSERT_EQ(std::pair(gap.from, gap.to), std::pair(start_of(gap.first), start_of(gap.end)));
    }
    ASSERT_EQ(outline.gaps.size(), 1);
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace kestrel::record
